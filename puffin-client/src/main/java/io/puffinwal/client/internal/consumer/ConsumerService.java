package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.LoopGate;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.reader.LogQuery;
import io.puffinwal.client.internal.reader.LogView;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.metadatalog.RegisterValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Runs the client's calls that open, describe and drop consumers. Not thread-safe. */
public final class ConsumerService {
  private final ClusterView cluster;
  private final LoopGate gate;
  private final ReadService reads;
  private final RegisterReader reader;

  public ConsumerService(ClusterView cluster, LoopGate gate, ReadService reads) {
    this.cluster = cluster;
    this.gate = gate;
    this.reads = reads;
    reader = new RegisterReader(cluster, reads);
  }

  public void openConsumer(ConsumerName name, CompletableFuture<LogConsumer> future) {
    Scope scope = startOperation("openConsumer", name.logPrefix() + "*", future);
    reader.findConsumers(
        scope,
        other -> other.name().equals(name.name()),
        found -> {
          if (!found.isEmpty() && found.stream().noneMatch(other -> other.name().equals(name))) {
            scope.fail(
                new RequestRefusedException(
                    "Consumer is registered with another prefix: consumer=%s logPrefix=%s registeredLogPrefix=%s. Drop it, or use another name."
                        .formatted(
                            name.name(), name.logPrefix(), found.get(0).name().logPrefix())));
            return;
          }
          new RegisterUpdate(
                  cluster,
                  scope,
                  name.getRegistrationName(),
                  (value, epoch) ->
                      value.consumerId() == 0 ? new RegisterValue(epoch, Map.of()) : value,
                  (value, epoch) ->
                      new ConsumerHandle(reader, gate, new Registration(name, value.consumerId()))
                          .start(scope, future))
              .startAbove(0);
        });
  }

  public void listConsumers(CompletableFuture<List<ConsumerInfo>> future) {
    Scope scope = startOperation("listConsumers", "*", future);
    reader.findConsumers(
        scope,
        name -> true,
        found -> {
          scope.end();
          future.complete(
              found.stream()
                  .map(
                      consumer ->
                          new ConsumerInfo(consumer.name().name(), consumer.name().logPrefix()))
                  .toList());
        });
  }

  public void dropConsumer(String name, CompletableFuture<Void> future) {
    Scope scope = startOperation("dropConsumer", "*", future);
    visitRegistrations(
        scope,
        name,
        (consumer, onDone) ->
            new RegisterUpdate(
                    cluster,
                    scope,
                    consumer.name().getRegistrationName(),
                    (value, epoch) -> RegisterValue.EMPTY,
                    (value, epoch) -> clearShards(scope, consumer.name(), epoch, onDone))
                .startAbove(0),
        () -> {
          scope.end();
          future.complete(null);
        });
  }

  public void listConsumerCursors(String name, CompletableFuture<List<ConsumerCursor>> future) {
    Scope scope = startOperation("listConsumerCursors", "*", future);
    List<ConsumerCursor> results = new ArrayList<>();
    visitRegistrations(
        scope,
        name,
        (consumer, onDone) -> {
          Map<LogName, Long> cursors = new HashMap<>();
          var countdown =
              new Countdown(
                  ConsumerName.SHARD_COUNT,
                  () -> queryLogs(scope, consumer, cursors, results, onDone));
          for (int index = 0; index < ConsumerName.SHARD_COUNT; index++) {
            reader.readCursors(
                scope,
                consumer,
                index,
                shard -> {
                  cursors.putAll(shard);
                  countdown.finishStep();
                });
          }
        },
        () -> completeCursors(scope, results, future));
  }

  public void listLogCursors(LogName log, CompletableFuture<List<ConsumerCursor>> future) {
    Scope scope = startOperation("listLogCursors", log, future);
    reader.findConsumers(
        scope,
        name -> name.followsLog(log),
        found -> {
          Map<Registration, Map<LogName, Long>> shards = new LinkedHashMap<>();
          var countdown = new Countdown(found.size(), () -> queryLog(scope, log, shards, future));
          for (Registration consumer : found) {
            reader.readCursors(
                scope,
                consumer,
                ConsumerName.getShardIndex(log),
                cursors -> {
                  shards.put(consumer, cursors);
                  countdown.finishStep();
                });
          }
        });
  }

  /**
   * Follows the read of the cursors, so the retained sequence covers one that a deletion removed.
   */
  private void queryLog(
      Scope scope,
      LogName log,
      Map<Registration, Map<LogName, Long>> shards,
      CompletableFuture<List<ConsumerCursor>> future) {
    reads.queryLog(
        scope,
        log,
        LogQuery.Goal.END,
        view -> {
          if (view.isDeleted()) {
            scope.fail(new LogNotFoundException(log.toString()));
            return;
          }
          List<ConsumerCursor> results = new ArrayList<>();
          shards.forEach(
              (consumer, cursors) -> results.add(createCursor(consumer, log, cursors, view)));
          completeCursors(scope, results, future);
        });
  }

  /** Racing first opens with different prefixes can register {@code name} more than once. */
  private void visitRegistrations(
      Scope scope, String name, BiConsumer<Registration, Runnable> visitor, Runnable onDone) {
    reader.findConsumers(
        scope,
        other -> other.name().equals(name),
        found -> {
          if (found.isEmpty()) {
            scope.fail(new ConsumerNotFoundException(name));
          } else {
            var countdown = new Countdown(found.size(), onDone);
            found.forEach(consumer -> visitor.accept(consumer, countdown::finishStep));
          }
        });
  }

  /** Keeps the cursors of a registration that has followed the drop at {@code dropEpoch}. */
  private void clearShards(Scope scope, ConsumerName name, long dropEpoch, Runnable onDone) {
    var countdown = new Countdown(ConsumerName.SHARD_COUNT, onDone);
    for (int index = 0; index < ConsumerName.SHARD_COUNT; index++) {
      new RegisterUpdate(
              cluster,
              scope,
              name.getShardName(index),
              (value, epoch) -> value.consumerId() > dropEpoch ? value : RegisterValue.EMPTY,
              (value, epoch) -> countdown.finishStep())
          .startAbove(0);
    }
  }

  private void queryLogs(
      Scope scope,
      Registration consumer,
      Map<LogName, Long> cursors,
      List<ConsumerCursor> results,
      Runnable onDone) {
    reads.listLogNames(
        scope,
        consumer.name().logPrefix(),
        logs -> {
          var countdown = new Countdown(logs.size(), onDone);
          for (LogName log : logs) {
            reads.queryLog(
                scope,
                log,
                LogQuery.Goal.END,
                view -> {
                  cluster.getOperations().restartTimeout(scope);
                  if (!view.isDeleted()) {
                    results.add(createCursor(consumer, log, cursors, view));
                  }
                  countdown.finishStep();
                });
          }
        });
  }

  private static ConsumerCursor createCursor(
      Registration consumer, LogName log, Map<LogName, Long> cursors, LogView view) {
    return new ConsumerCursor(
        consumer.name().name(),
        log.toString(),
        Math.max(cursors.getOrDefault(log, 0L), view.entry().retainedSequence()),
        view.entry().truncationPoint(),
        view.endSequence());
  }

  private static void completeCursors(
      Scope scope, List<ConsumerCursor> results, CompletableFuture<List<ConsumerCursor>> future) {
    scope.end();
    results.sort(
        Comparator.comparing(ConsumerCursor::logName).thenComparing(ConsumerCursor::consumerName));
    future.complete(List.copyOf(results));
  }

  private Scope startOperation(String action, Object subject, CompletableFuture<?> future) {
    return cluster.getOperations().startOperation(action, subject, future::completeExceptionally);
  }
}
