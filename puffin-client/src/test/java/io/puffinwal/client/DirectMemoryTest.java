package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.PooledByteBufAllocator;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class DirectMemoryTest {
  private static final int MAX_PENDING_BYTES = 4 << 20;
  private static final int PARTITION_COUNT = 1024;
  private static final int LOG_COUNT = 2000;
  private static final int RECORDS_PER_LOG = 14;

  /** The stub nodes and the send queues use the same allocator as the frames. */
  private static final int CONNECTION_BYTES = 3 << 20;

  @ParameterizedTest
  @EnumSource(PlacementPolicy.class)
  void boundsDirectMemoryWhileNoNodeAcknowledges(PlacementPolicy policy) throws Exception {
    try (StubCluster cluster = new StubCluster(PARTITION_COUNT);
        PuffinClient client =
            cluster
                .createBuilder()
                .setPlacementPolicy(policy)
                .setMaxPendingBytes(MAX_PENDING_BYTES)
                .build()) {
      List<CompletableFuture<LogWriter>> opens =
          IntStream.range(0, LOG_COUNT)
              .mapToObj(index -> client.openWriter("log" + index))
              .toList();
      List<LogWriter> writers = opens.stream().map(CompletableFuture::join).toList();
      Set<String> receivedRecords = ConcurrentHashMap.newKeySet();
      Set<QuorumLogId> movableSegmentIds = ConcurrentHashMap.newKeySet();
      Semaphore receivedCount = new Semaphore(0);
      cluster.setRequestListener(
          request -> {
            if (request instanceof Append append && !append.id().isMetadataLog()) {
              long endIndex = append.records().getEndIndex();
              if (isMovable(policy, append.id())) {
                movableSegmentIds.add(append.id());
                endIndex = 1;
              }
              for (long index = append.records().firstIndex(); index < endIndex; index++) {
                receivedCount.release(receivedRecords.add(append.id() + "/" + index) ? 1 : 0);
              }
            }
          });
      cluster.setResponseFilter(response -> response instanceof AppendResponse ? null : response);
      long initialBytes = PooledByteBufAllocator.DEFAULT.pinnedDirectMemory();
      long peakBytes = initialBytes;

      for (int sequence = 0; sequence < RECORDS_PER_LOG; sequence++) {
        for (LogWriter writer : writers) {
          var unused = writer.appendRecord(new byte[10]);
        }
        int expectedCount = sequence == 0 ? LOG_COUNT : LOG_COUNT - movableSegmentIds.size();
        do {
          peakBytes = Math.max(peakBytes, PooledByteBufAllocator.DEFAULT.pinnedDirectMemory());
        } while (!receivedCount.tryAcquire(expectedCount, 1, TimeUnit.MILLISECONDS));
      }
      cluster.setResponseFilter(response -> response);
      writers.forEach(writer -> writer.waitForCommit().join());

      assertThat(peakBytes - initialBytes).isLessThan(MAX_PENDING_BYTES + CONNECTION_BYTES);
      assertThat(writers).allMatch(writer -> writer.getCommittedEndSequence() == RECORDS_PER_LOG);
    }
  }

  /**
   * A log that opens while a ping is overdue gets the partition of its metadata log. It leaves that
   * after its first record, and sends no further record until those in flight have committed.
   */
  private static boolean isMovable(PlacementPolicy policy, QuorumLogId segmentId) {
    return policy == PlacementPolicy.AFFINITY
        && segmentId.partition()
            == QuorumLogId.ofMetadataLog(segmentId.name(), PARTITION_COUNT).partition();
  }
}
