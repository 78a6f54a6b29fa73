package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StoreCursors;
import io.puffinwal.protocol.message.StoreCursorsResponse;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.Network;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.disk.MemoryDisk;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A scripted cluster that loses acknowledged writes by a false statement to trust-disks. */
abstract class LossFixture extends RebuildFixture {
  /** The consumer's id before the loss. */
  long consumerId;

  long openAndAppend(String name, String payload) {
    return runClient(
        client ->
            client.openWriter(name).thenCompose(log -> log.appendRecord(payload.getBytes(UTF_8))));
  }

  /** {@code interceptor} replaces each request, or returns null to drop it. */
  PuffinClient createInterceptedClient(Function<Message, @Nullable Message> interceptor) {
    return createInterceptedClient(UnaryOperator.identity(), interceptor);
  }

  PuffinClient createInterceptedClient(
      UnaryOperator<PuffinClientBuilder> configureBuilder,
      Function<Message, @Nullable Message> interceptor) {
    SimulatedProcess process = cluster.createProcess("operator");
    Network network = cluster.createNetwork(process);
    return configureBuilder
        .apply(PuffinClient.createBuilder(String.join(",", cluster.listEndpoints())))
        .build(
            process,
            (address, trafficClass, listener) ->
                interceptRequests(network.connect(address, trafficClass, listener), interceptor));
  }

  private static Connection interceptRequests(
      Connection connection, Function<Message, @Nullable Message> interceptor) {
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, method, arguments) -> {
              if (method.getName().equals("send") && arguments[1] instanceof Message request) {
                Message replacement = interceptor.apply(request);
                if (replacement == null) {
                  return null;
                }
                arguments[1] = replacement;
              }
              return method.invoke(connection, arguments);
            });
  }

  RecordingSubscriber startTail(String name, long startSequence) {
    var subscriber = new RecordingSubscriber();
    createClient().openReader(name).tailRecords(startSequence).subscribe(subscriber);
    cluster.runFor(SETTLING_DURATION);
    return subscriber;
  }

  static final class RecordingSubscriber implements Flow.Subscriber<List<LogRecord>> {
    final List<String> payloads = new ArrayList<>();
    final CompletableFuture<Boolean> end = new CompletableFuture<>();

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(List<LogRecord> records) {
      records.forEach(record -> payloads.add(new String(record.payload(), UTF_8)));
    }

    @Override
    public void onError(Throwable cause) {
      end.completeExceptionally(cause);
    }

    @Override
    public void onComplete() {
      end.complete(true);
    }
  }

  /** The statement about the restored disk is false, so {@code partition} loses the writes. */
  void loseWrites(int partition, Runnable runWrites) {
    loseWrites(partition, () -> {}, runWrites);
  }

  /** {@code beforeSnapshot} runs while the metadata store is down and all nodes are up. */
  void loseWrites(int partition, Runnable beforeSnapshot, Runnable runWrites) {
    List<String> holderIds =
        cluster.getState().getMembership(partition).members().stream().map(Member::nodeId).toList();
    cluster.runFor(SETTLING_DURATION);
    Runnable endOutage = cluster.metadata.addOutage(_ -> true);
    beforeSnapshot.run();
    cluster.killNode(holderIds.get(1));
    MemoryDisk.Snapshot snapshot = cluster.getNode(holderIds.get(0)).getDisk().createSnapshot();
    runWrites.run();
    consumerId = cluster.getState().consumers().listByName("warehouse").getFirst().getId();
    killNodes(holderIds);
    cluster.getNode(holderIds.get(0)).getDisk().restoreSnapshot(snapshot);
    endOutage.run();
    startNodes(holderIds.subList(0, 2));
    trustDisks(new TrustDisks(holderIds.subList(0, 2), holderIds.subList(2, 3), List.of(), false));
  }

  /** Loses {@code runTakeover}. The paused earlier writer then appends records 1 and 2. */
  void loseTakeoverAndResumeWriter(String name, Runnable runTakeover) {
    SimulatedProcess process = cluster.createProcess("writer");
    LogWriter writer = waitForResult(createClient(process, 64).openWriter(name));
    loseWrites(0, process::pause, runTakeover);
    process.resume();
    cluster.runFor(SETTLING_DURATION);
    waitForResult(writer.appendRecord("replacement".getBytes(UTF_8)));
    waitForResult(writer.appendRecord("next".getBytes(UTF_8)));
    writer.close();
  }

  /** Delivers the delayed commit of a stopped instance to the voters in {@code zoneIndexes}. */
  void storeCursor(String name, long sequence, long epoch, IntStream zoneIndexes) {
    var request =
        new StoreCursors(
            0,
            consumerId,
            List.of(
                new StoreCursors.Cursor(
                    LogName.of(name), sequence, epoch, /* historyNumber= */ 0)));
    zoneIndexes.forEach(
        zoneIndex -> {
          var client =
              new RawClient(
                  cluster.getNode(getVoterId(zoneIndex)), "", cluster.getState().featureLevel());
          client.sendRequest(2, request);
          cluster.runFor(Duration.ofMillis(100));
          if (!(client.getLastResponse() instanceof StoreCursorsResponse response
              && (response.result() == Result.OK || response.result() == Result.DELETED))) {
            throw new IllegalStateException("Cursor was refused: " + client.getLastResponse());
          }
        });
  }

  String getVoterId(int zoneIndex) {
    return cluster.getState().getMembership(0).members().get(zoneIndex).nodeId();
  }
}
