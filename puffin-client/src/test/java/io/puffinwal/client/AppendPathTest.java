package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The parts of the append path that the simulator does not run: threads, buffers and sockets. */
final class AppendPathTest {
  @AutoClose private final StubCluster cluster = new StubCluster();
  @AutoClose private final PuffinClient client = cluster.createBuilder().build();

  AppendPathTest() throws Exception {}

  @Test
  void sendsEveryPayloadIntactAndCompletesInOrderUnderConcurrencyAndRefusals() {
    List<LogWriter> writers =
        IntStream.range(0, 20).mapToObj(index -> client.openWriter("log" + index).join()).toList();
    Map<String, Integer> expectedHashes = new ConcurrentHashMap<>();
    Map<String, Integer> receivedHashes = new ConcurrentHashMap<>();
    Queue<String> violations = new ConcurrentLinkedQueue<>();
    cluster.setAppendRule(
        append -> {
          long index = append.records().firstIndex();
          for (byte[] payload : copyPayloads(append)) {
            int hash = Arrays.hashCode(payload);
            Integer previous = receivedHashes.put(append.id().name() + "/" + index++, hash);
            if (previous != null && previous != hash) {
              violations.add("Two payloads at one index: " + append);
            }
          }
          if (!append.records().isIntact(append.id())) {
            violations.add("Wrong checksum: " + append);
          }
          return ThreadLocalRandom.current().nextInt(2000) == 0 ? Result.GAP : Result.OK;
        });
    AtomicLongArray expectedSequences = new AtomicLongArray(writers.size());

    List<CompletableFuture<Void>> threads = new ArrayList<>();
    for (int seed = 0; seed < 4; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Runnable appendRecords =
          () -> {
            for (int count = 0; count < 5000; count++) {
              int logIndex = random.nextInt(writers.size());
              LogWriter writer = writers.get(logIndex);
              boolean isLarge = logIndex < 3 && random.nextInt(100) == 0;
              byte[] payload = new byte[random.nextInt(isLarge ? 1 << 20 : 3000)];
              random.nextBytes(payload);
              AppendCallback callback =
                  (sequence, failure) -> {
                    if (failure != null
                        || sequence != expectedSequences.getAndIncrement(logIndex)) {
                      violations.add("Wrong outcome: " + logIndex + "/" + sequence + " " + failure);
                    }
                  };
              long sequence = writer.appendRecord(payload, 0, payload.length, callback);
              expectedHashes.put(writer.getName() + "/" + sequence, Arrays.hashCode(payload));
              if (random.nextInt(30) == 0) {
                writer.waitForCommit().join();
              }
            }
          };
      threads.add(CompletableFuture.runAsync(appendRecords, task -> new Thread(task).start()));
    }
    threads.forEach(CompletableFuture::join);
    writers.forEach(writer -> writer.waitForCommit().join());

    assertThat(violations).isEmpty();
    assertThat(receivedHashes).hasSize(20_000).isEqualTo(expectedHashes);
    assertThat(client.getMetrics().committedAppendCount()).isEqualTo(20_000);
    assertThat(client.getMetrics().pendingBytes()).isZero();
  }

  @Test
  void commitsOtherLogsWhileOneIsRefusedAndThenResendsItsRecord() {
    LogWriter refused = client.openWriter("refused").join();
    LogWriter healthy = client.openWriter("healthy").join();
    cluster.setAppendRule(
        append -> append.id().name().toString().equals("refused") ? Result.FULL : Result.OK);
    CompletableFuture<Long> pending = refused.appendRecord(new byte[] {1, 2, 3});
    for (int sequence = 0; sequence < 200; sequence++) {
      assertThat(healthy.appendRecord(new byte[1000]).join()).isEqualTo(sequence);
    }
    assertThat(pending).isNotDone();

    CompletableFuture<byte[]> resentPayload = new CompletableFuture<>();
    cluster.setAppendRule(
        append -> {
          if (append.id().name().toString().equals("refused")) {
            copyPayloads(append).forEach(resentPayload::complete);
          }
          return append.records().count() == 0 ? Result.GAP : Result.OK;
        });

    assertThat(pending.join()).isZero();
    assertThat(resentPayload.join()).containsExactly(1, 2, 3);
  }

  @Test
  void stopsWithAnUnknownOutcomeIfANodeStoresAnotherRecordAtItsIndex() {
    LogWriter writer = client.openWriter("log").join();
    cluster.setAppendRule(append -> Result.CONFLICT);

    assertThatThrownBy(writer.appendRecord(new byte[1])::join)
        .hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThat(writer.waitForTermination().join()).hasMessageContaining("clone");
  }

  @Test
  void doesNotCountAFormerMembersAcknowledgementForItsSuccessor() {
    LogWriter first = client.openWriter("first", 7).join();
    LogWriter second = client.openWriter("second").join();
    CompletableFuture<Void> firstReceived = new CompletableFuture<>();
    cluster.setResponseFilter(
        response -> {
          String node = Thread.currentThread().getName();
          if (node.equals("stub-a")
              && response instanceof AppendResponse ack
              && ack.promisedEpoch() == 7) {
            firstReceived.complete(null);
            return new AppendResponse(Result.OK, 0, 0, 7, ack.acknowledged(), false);
          }
          return node.equals("stub-c") ? null : response;
        });

    CompletableFuture<Long> withOneVote = first.appendRecord(new byte[1]);
    firstReceived.join();

    assertThat(second.appendRecord(new byte[1]).join()).isZero();
    assertThat(withOneVote).isNotDone();
  }

  @Test
  void commitsSmallAppendsWhileLargeRecordsFillTheirConnections() {
    cluster.stallConnections(TrafficClass.BULK_APPEND);
    LogWriter bulk = client.openWriter("bulk").join();
    LogWriter small = client.openWriter("small").join();

    for (int sequence = 0; sequence < 20; sequence++) {
      var unused = bulk.appendRecord(new byte[LogWriter.MAX_PAYLOAD_BYTES]);
      assertThat(small.appendRecord(new byte[1000]).join()).isEqualTo(sequence);
    }

    assertThat(bulk.getCommittedEndSequence()).isZero();
  }

  @Test
  void allocatesNoPayloadOrQueueNodeInTheCaller() {
    LogWriter writer = client.openWriter("log").join();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    byte[] payload = new byte[1000];
    AppendCallback callback = (sequence, failure) -> {};
    long[] allocatedBytes = new long[1000];
    for (int index = 0; index < allocatedBytes.length; index++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      writer.appendRecord(payload, 0, payload.length, callback);
      allocatedBytes[index] = threads.getCurrentThreadAllocatedBytes() - startBytes;
      writer.waitForCommit().join();
    }

    // Until the method is compiled, it allocates the checksum's state.
    Arrays.sort(allocatedBytes);
    assertThat(allocatedBytes[allocatedBytes.length / 2]).isLessThanOrEqualTo(16);
  }

  private static List<byte[]> copyPayloads(Append append) {
    List<byte[]> payloads = new ArrayList<>();
    append
        .records()
        .copyRecords(
            append.id().getTimestampBytes(),
            (index, payload, timestampMillis, batchIndex, batchSize) -> payloads.add(payload));
    return payloads;
  }
}
