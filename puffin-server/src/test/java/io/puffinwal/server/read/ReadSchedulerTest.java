package io.puffinwal.server.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.ReadCost;
import io.puffinwal.testing.ManualLoop;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Overloads a simulated disk that serves 50,000 requests per second in arrival order. */
class ReadSchedulerTest {
  private static final long DISK_REQUEST_NANOS = 20_000;
  private static final ReadCost SCATTERED = new ReadCost(25_600, 256);
  private static final ReadCost CACHED = new ReadCost(1 << 20, 0);

  private final ManualLoop loop = new ManualLoop(new Random(1));
  private final AsyncSemaphore buffers = new AsyncSemaphore(loop, 128 << 20);
  private final ReadScheduler scheduler = new ReadScheduler(loop, buffers);
  private long diskIdleNanos;

  @Test
  void servesEachOfFortyColdReplays() {
    List<Reader> replays = startReaders(40, SchedulingGroup.BULK, SCATTERED);
    loop.runFor(Duration.ofSeconds(1));

    assertThat(replays).allSatisfy(replay -> assertThat(replay.completedCount).isBetween(4, 5));
  }

  @Test
  void chargesSessionsByTheirDiskRequests() {
    Reader scattered = new Reader(SchedulingGroup.BULK, SCATTERED, 8);
    Reader sequential = new Reader(SchedulingGroup.BULK, new ReadCost(25_600, 16), 128);
    loop.runFor(Duration.ofSeconds(2));

    assertThat(sequential.completedCount)
        .isCloseTo(16 * scattered.completedCount, withinPercentage(15));
  }

  @Test
  void repairsWhileEightyTailsCatchUpAndFortyLogsReplay() {
    List<Reader> tails = startReaders(80, SchedulingGroup.TAIL, SCATTERED);
    List<Reader> replays = startReaders(40, SchedulingGroup.BULK, SCATTERED);
    List<Reader> repairs = startReaders(1, SchedulingGroup.MAINTENANCE, SCATTERED);
    loop.runFor(Duration.ofSeconds(2));

    int otherCount = countReads(tails) + countReads(replays);
    assertThat(countReads(repairs)).isGreaterThan(otherCount / 6);
    assertThat(countReads(tails)).isGreaterThan(countReads(replays) * 3 / 2);
  }

  @Test
  void servesCachedRecordsWhileTheDiskHangs() {
    diskIdleNanos = Duration.ofHours(1).toNanos();
    Reader reader = startReaders(40, SchedulingGroup.BULK, new ReadCost(2 << 20, 1)).getFirst();
    loop.runFor(Duration.ofMillis(1));

    reader.submitRead(CACHED, () -> {});
    loop.runFor(Duration.ZERO);

    assertThat(reader.completedCount).isOne();
  }

  @Test
  void startsNoAbandonedRead() {
    List<Reader> replays = startReaders(40, SchedulingGroup.BULK, SCATTERED);
    loop.runFor(Duration.ofMillis(1));

    replays.forEach(replay -> replay.scope.close());
    loop.runFor(Duration.ofSeconds(1));

    assertThat(countReads(replays)).isBetween(1, 4);
    assertThat(buffers.getUsedWeight()).isZero();
  }

  private List<Reader> startReaders(int count, SchedulingGroup group, ReadCost cost) {
    return Stream.generate(() -> new Reader(group, cost, 8)).limit(count).toList();
  }

  private static int countReads(List<Reader> readers) {
    return readers.stream().mapToInt(reader -> reader.completedCount).sum();
  }

  private static Session createWritableSession() {
    return (Session)
        Proxy.newProxyInstance(
            Session.class.getClassLoader(),
            new Class<?>[] {Session.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "isWritable" -> true;
                  case "hashCode" -> System.identityHashCode(proxy);
                  case "equals" -> false;
                  default -> null;
                });
  }

  /** A session that keeps a fixed number of reads outstanding. */
  private final class Reader {
    private final Session session = createWritableSession();
    private final RequestScope scope = new RequestScope();
    private final SchedulingGroup group;
    private int completedCount;

    Reader(SchedulingGroup group, ReadCost cost, int outstandingCount) {
      this.group = group;
      for (int count = 0; count < outstandingCount; count++) {
        repeatRead(cost);
      }
    }

    private void repeatRead(ReadCost cost) {
      submitRead(cost, () -> repeatRead(cost));
    }

    void submitRead(ReadCost cost, Runnable onResponse) {
      scheduler.submitRead(
          session,
          group,
          cost,
          scope,
          onComplete ->
              loop.schedule(
                  occupyDisk(cost.diskRequestCount()),
                  () -> {
                    completedCount++;
                    onComplete.run();
                    onResponse.run();
                  }));
    }

    /** Returns the time until the requests have completed. */
    private long occupyDisk(int requestCount) {
      diskIdleNanos =
          Math.max(diskIdleNanos, loop.getNanoTime()) + requestCount * DISK_REQUEST_NANOS;
      return requestCount == 0 ? 0 : diskIdleNanos - loop.getNanoTime();
    }
  }
}
