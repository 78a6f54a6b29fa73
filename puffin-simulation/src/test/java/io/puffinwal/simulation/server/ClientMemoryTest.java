package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clients whose memory is a copy of another's, or changes by itself. */
class ClientMemoryTest {
  private static final byte[] PAYLOAD = "first payment".getBytes(StandardCharsets.UTF_8);

  private final ScriptedCluster cluster =
      ScriptedCluster.startWithoutOracle(1, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE);
  private final List<ByteBuf> frameBuffers = new ArrayList<>();

  @Test
  void storesRecordsOfClonesThatDrawTheSameRandomNumbers() {
    PuffinClient first = startClone("first", 1);
    PuffinClient second = startClone("second", 1);
    byte[] payload = {1, 2, 3};
    String otherName =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "other" + index)
            .filter(name -> getPartition(name) == getPartition("ledger"))
            .findFirst()
            .orElseThrow();
    waitForValue(waitForValue(first.openWriter("ledger")).appendRecord(PAYLOAD));
    waitForValue(waitForValue(second.openWriter(otherName)).appendRecord(payload));

    assertThat(readPayloads(first, "ledger")).containsExactly(PAYLOAD);
    assertThat(readPayloads(first, otherName)).containsExactly(payload);
  }

  private static int getPartition(String logName) {
    return QuorumLogId.ofMetadataLog(LogName.of(logName), ScriptedCluster.PARTITION_COUNT)
        .partition();
  }

  @Test
  void neverStoresRecordThatChangedAfterItsChecksum() {
    PuffinClient client = startClone("writer", 1);
    LogWriter writer = waitForValue(client.openWriter("ledger"));
    waitForValue(writer.appendRecord(new byte[] {1}));

    CompletableFuture<Long> append = writer.appendRecord(PAYLOAD);
    assertThat(frameBuffers.stream().filter(ClientMemoryTest::tryCorruptPayload)).hasSize(1);
    cluster.waitUntil(append::isDone, Duration.ofSeconds(10));

    assertThatThrownBy(append::join).hasCauseInstanceOf(OutcomeUnknownException.class);
    // R2: an opener with the writer's random numbers would have its owner id, and count as a retry.
    PuffinClient successor = startClone("successor", 2);
    assertThat(waitForValue(successor.openWriter("ledger")).getSettledEndSequence()).isEqualTo(1);
  }

  private static boolean tryCorruptPayload(ByteBuf buffer) {
    int offset =
        buffer.refCnt() == 0
            ? -1
            : ByteBufUtil.indexOf(
                Unpooled.wrappedBuffer(PAYLOAD), buffer.slice(0, buffer.capacity()));
    if (offset >= 0) {
      buffer.setByte(offset, 0);
    }
    return offset >= 0;
  }

  /** Starts a client that draws the same random numbers as any other with {@code seed}. */
  private PuffinClient startClone(String hostName, long seed) {
    SimulatedProcess process = cluster.createProcess(hostName);
    Network network = cluster.createNetwork(process);
    SplittableRandom random = new SplittableRandom(seed);
    EventLoop loop =
        (EventLoop)
            Proxy.newProxyInstance(
                EventLoop.class.getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, method, arguments) ->
                    method.getName().equals("getRandom")
                        ? random
                        : method.invoke(process, arguments));
    return PuffinClient.createBuilder(String.join(",", cluster.listEndpoints()))
        .setPlacementPolicy(PlacementPolicy.HASH)
        .build(
            loop,
            new Network() {
              @Override
              public ByteBuf allocateBuffer(int capacityBytes) {
                frameBuffers.add(network.allocateBuffer(capacityBytes));
                return frameBuffers.getLast();
              }

              @Override
              public Connection connect(
                  String address, TrafficClass trafficClass, ConnectionListener listener) {
                return network.connect(address, trafficClass, listener);
              }
            });
  }

  private List<byte[]> readPayloads(PuffinClient client, String logName) {
    return waitForValue(client.openReader(logName).readRecords(0, 10, 1024)).stream()
        .map(LogRecord::payload)
        .toList();
  }

  private <T> T waitForValue(CompletableFuture<T> future) {
    cluster.waitUntil(future::isDone, Duration.ofSeconds(30));
    return future.join();
  }
}
