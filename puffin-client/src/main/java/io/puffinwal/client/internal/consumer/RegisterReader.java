package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.client.internal.quorum.TailQuery;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.RegisterValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * R26: reads registers from a quorum. A result reflects every update that was acknowledged before
 * the read started, and possibly unacknowledged ones. Not thread-safe.
 */
record RegisterReader(ClusterView cluster, ReadService reads) {
  /**
   * Returns the value in {@code state}. An undecodable one has no id and no cursors, so it retains
   * every record until an open or a drop overwrites it.
   */
  static RegisterValue decodeValue(ReplicaState state) {
    try {
      return state.entry().length == 0
          ? RegisterValue.EMPTY
          : RegisterValue.decode(state.getEntryBatch().copyPayloads().get(0));
    } catch (MalformedDataException e) {
      return RegisterValue.EMPTY;
    }
  }

  /** Finds all registered consumers. A lagging voter may add one that has just been dropped. */
  void listCandidates(Scope scope, Consumer<List<Registration>> onListed) {
    List<Registration> candidates = new ArrayList<>();
    reads.listMetadataLogs(
        scope,
        ConsumerName.REGISTRY_PREFIX,
        (register, state) -> {
          ConsumerName name = ConsumerName.parseRegister(register);
          if (name != null && !(isEmpty(state) && state.commit().equals(state.position()))) {
            candidates.add(new Registration(name, decodeValue(state).consumerId()));
          }
        },
        () -> onListed.accept(candidates));
  }

  /** Finds the consumers that match {@code filter} and are not provably dropped, sorted by name. */
  void findConsumers(
      Scope scope, Predicate<ConsumerName> filter, Consumer<List<Registration>> onFound) {
    listCandidates(
        scope,
        candidates -> {
          List<ConsumerName> names =
              candidates.stream().map(Registration::name).filter(filter).toList();
          List<Registration> found = new ArrayList<>();
          var countdown =
              new Countdown(
                  names.size(),
                  () -> {
                    found.sort(Comparator.comparing(registration -> registration.name().name()));
                    onFound.accept(found);
                  });
          for (ConsumerName name : names) {
            new TailQuery(
                    cluster,
                    scope,
                    createRequest(name.getRegistrationName()),
                    tail -> {
                      if (!tail.isExact() && !tail.isBlocked()) {
                        return false;
                      }
                      if (!(isEmpty(tail.state()) && tail.isExact())) {
                        found.add(new Registration(name, decodeValue(tail.state()).consumerId()));
                      }
                      countdown.finishStep();
                      return true;
                    })
                .start();
          }
        });
  }

  void readValue(Scope scope, LogName register, Consumer<RegisterValue> onValue) {
    new StatusCall(
            cluster,
            scope,
            createRequest(register),
            votes -> onValue.accept(decodeValue(StatusCall.selectDonor(votes))))
        .start();
  }

  void readCursors(
      Scope scope, Registration consumer, int shardIndex, Consumer<Map<LogName, Long>> onCursors) {
    readValue(
        scope,
        consumer.name().getShardName(shardIndex),
        value -> onCursors.accept(value.getCursors(consumer.consumerId())));
  }

  private static boolean isEmpty(ReplicaState state) {
    return state.entry().length == 0 || MetadataEntryCodec.isDeletionRecord(state.entry());
  }

  private GetStatus createRequest(LogName register) {
    return new GetStatus(
        cluster.getState().getMetadataLogId(register), cluster.getState().tombstoneGeneration());
  }
}
