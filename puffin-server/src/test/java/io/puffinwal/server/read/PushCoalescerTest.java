package io.puffinwal.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.read.PushCoalescer.PushBuffer;
import io.puffinwal.server.read.PushCoalescer.SessionQueue;
import io.puffinwal.server.session.Session;
import io.puffinwal.testing.ManualLoop;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PushCoalescerTest {
  private static final QuorumLogId ID = new QuorumLogId(LogName.of("log"), 0, 1, 0);
  private static final Duration DELAY = Subscribe.MAX_COALESCING_DELAY;
  private static final int MEMORY_BYTES = 4 << 20;

  private record Push(long requestId, RecordBatch records, long sendNanos) {}

  private final ManualLoop loop = new ManualLoop(new Random(1));
  private final AsyncSemaphore memory = new AsyncSemaphore(loop, MEMORY_BYTES);
  private PushCoalescer coalescer = new PushCoalescer(loop, memory);
  private final List<Push> pushes = new ArrayList<>();
  private final SessionQueue queue = createQueue();
  private Runnable onPush = () -> {};

  @Test
  void sendsOneMessagePerLogAtTheOldestDeadline() {
    PushBuffer first = queue.createBuffer(1);
    PushBuffer second = queue.createBuffer(3);
    addRecord(first, 7, 100);
    loop.runFor(DELAY.minusMillis(10));
    addRecord(second, 0, 100);
    addRecord(first, 8, 200);
    assertThat(pushes).isEmpty();

    loop.runFor(Duration.ofMillis(10));

    assertThat(pushes).map(Push::requestId).containsExactly(1L, 3L);
    RecordBatch records = pushes.getFirst().records();
    assertThat(records).hasToString("records[7,9)");
    assertThat(records.isIntact(ID)).isTrue();
    assertThat(memory.getUsedWeight()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"67108864, 1024", "1048576, 256"})
  void boundsEachFlushAndTheBufferedBytesOfASession(int memoryBytes, int maxBufferedCount) {
    coalescer = new PushCoalescer(loop, new AsyncSemaphore(loop, memoryBytes));
    SessionQueue busyQueue = createQueue();
    List<PushBuffer> buffers = new ArrayList<>();
    for (int requestId = 0; requestId < 400; requestId++) {
      buffers.add(busyQueue.createBuffer(requestId));
    }
    for (int index = 0; index < 4000; index++) {
      addRecord(buffers.get(index % 400), index / 400, 1000);
      assertThat(index + 1 - countPushedRecords()).isLessThan(maxBufferedCount);
      loop.runFor(Duration.ofNanos(100_000));
    }
    loop.runFor(DELAY.multipliedBy(2));

    assertThat(countPushedRecords()).isEqualTo(4000);
    assertThat(pushes).allMatch(push -> push.records().isIntact(ID));
    assertThat(
            pushes.stream()
                .collect(
                    Collectors.groupingBy(
                        Push::sendNanos,
                        Collectors.summingInt(push -> push.records().getSizeBytes())))
                .values())
        .hasSizeLessThan(70)
        .allMatch(byteCount -> byteCount < 80 << 10);
  }

  @Test
  void flushesAHotLogBeforeItsDeadline() {
    PushBuffer buffer = queue.createBuffer(1);
    addRecord(buffer, 0, 40_000);
    addRecord(buffer, 1, 40_000);

    assertThat(countPushedRecords()).isEqualTo(2);
    assertThat(buffer.tryAddRecords(createRecord(2, 64 << 10))).isFalse();
  }

  @Test
  void buffersAtMostAQuarterOfTheMemory() {
    int bufferedCount = 0;
    while (createQueue().createBuffer(1).tryAddRecords(createRecord(0, 10_000))) {
      assertThat(memory.getUsedWeight()).isBetween(++bufferedCount * 10_000L, MEMORY_BYTES / 4L);
    }
    loop.runFor(DELAY);

    assertThat(pushes).hasSize(bufferedCount).hasSizeGreaterThan(100);
    assertThat(memory.getUsedWeight()).isZero();
  }

  @Test
  void buffersNothingWhileOthersHoldTheMemory() {
    memory.forcePermit(SchedulingGroup.APPEND, MEMORY_BYTES);

    assertThat(queue.createBuffer(1).tryAddRecords(createRecord(0, 1))).isFalse();
  }

  @Test
  void releasesTheMemoryOfASessionThatAPushCloses() {
    List<PushBuffer> buffers = List.of(queue.createBuffer(1), queue.createBuffer(3));
    buffers.forEach(buffer -> addRecord(buffer, 0, 100));
    onPush = () -> buffers.forEach(PushBuffer::discardRecords);

    loop.runFor(DELAY.multipliedBy(2));

    assertThat(pushes).hasSize(1);
    assertThat(memory.getUsedWeight()).isZero();
  }

  private int countPushedRecords() {
    return pushes.stream().mapToInt(push -> push.records().count()).sum();
  }

  private SessionQueue createQueue() {
    return coalescer.createQueue(
        (Session)
            Proxy.newProxyInstance(
                Session.class.getClassLoader(),
                new Class<?>[] {Session.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("respond")) {
                    RecordBatch records = ((Records) arguments[1]).records().copy();
                    pushes.add(new Push((long) arguments[0], records, loop.getNanoTime()));
                    onPush.run();
                  }
                  return null;
                }));
  }

  private static void addRecord(PushBuffer buffer, long index, int payloadBytes) {
    assertThat(buffer.tryAddRecords(createRecord(index, payloadBytes))).isTrue();
  }

  private static RecordBatch createRecord(long index, int payloadBytes) {
    return RecordBatch.create(ID, index, List.of(new byte[payloadBytes]));
  }
}
