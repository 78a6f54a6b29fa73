package io.puffinwal.backup.store;

import static io.puffinwal.backup.store.UploadLimiter.INITIAL_LIMIT_BYTES;
import static io.puffinwal.backup.store.UploadLimiter.MAX_MIN_CONCURRENCY;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.store.UploadLimiter.Permit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class UploadLimiterTest {
  private final UploadLimiter limiter = new UploadLimiter();

  @Test
  void uploadAboveTheLimitRunsAloneAndRaisesItIfItIsFast() throws Exception {
    Permit first = limiter.acquirePermit(2 * INITIAL_LIMIT_BYTES);
    FutureTask<Permit> second = startWaitingUpload(1);

    limiter.releasePermit(first, Duration.ofSeconds(1), /* hasResponse= */ true);

    assertThat(second.get().limitBytes()).isEqualTo(3 * INITIAL_LIMIT_BYTES);
  }

  @Test
  void limitGrowsNeitherOnASlowLinkNorWhileNoUploadWaits() throws Exception {
    limiter.releasePermit(limiter.acquirePermit(1000), Duration.ZERO, /* hasResponse= */ true);
    Permit first = limiter.acquirePermit(INITIAL_LIMIT_BYTES);
    FutureTask<Permit> second = startWaitingUpload(1);

    limiter.releasePermit(first, Duration.ofSeconds(10), /* hasResponse= */ true);

    assertThat(second.get().limitBytes()).isEqualTo(INITIAL_LIMIT_BYTES);
  }

  @Test
  void concurrentTimeoutsHalveTheLimitOnceAndASlowUploadAgain() throws Exception {
    Permit first = limiter.acquirePermit(1000);
    Permit second = limiter.acquirePermit(1000);

    limiter.releasePermit(first, Duration.ofSeconds(10), /* hasResponse= */ false);
    limiter.releasePermit(second, Duration.ofSeconds(10), /* hasResponse= */ false);
    assertThat(limiter.getLimitBytes()).isEqualTo(INITIAL_LIMIT_BYTES / 2);
    limiter.releasePermit(
        limiter.acquirePermit(1000), Duration.ofMinutes(1), /* hasResponse= */ true);

    assertThat(limiter.getLimitBytes()).isEqualTo(INITIAL_LIMIT_BYTES / 4);
  }

  @Test
  void connectionResetsDoNotReduceTheLimit() throws Exception {
    limiter.releasePermit(
        limiter.acquirePermit(1000), Duration.ofMillis(10), /* hasResponse= */ false);

    assertThat(limiter.getLimitBytes()).isEqualTo(INITIAL_LIMIT_BYTES);
  }

  @Test
  void slowUploadsRestoreConcurrencyAfterTimeouts() throws Exception {
    for (int index = 0; index < 10; index++) {
      limiter.releasePermit(
          limiter.acquirePermit(1000), Duration.ofSeconds(10), /* hasResponse= */ false);
    }

    assertThat(runSlowBacklog()).hasSizeGreaterThanOrEqualTo(MAX_MIN_CONCURRENCY);
  }

  @Test
  void concurrentTimeoutsHalveTheMinConcurrencyOnce() throws Exception {
    for (Permit permit : runSlowBacklog()) {
      limiter.releasePermit(permit, Duration.ofSeconds(10), /* hasResponse= */ false);
    }

    assertThat(limiter.acquirePermit(1).minConcurrency())
        .isLessThanOrEqualTo(MAX_MIN_CONCURRENCY / 2)
        .isGreaterThan(1);
  }

  @Test
  @ExpectedToFail(
      value = "KI-530: the limiter does not measure the link's throughput",
      withExceptions = AssertionError.class)
  void concurrencyKeepsGrowingWhileItDoesNotProlongTheUploads() throws Exception {
    assertThat(runSlowBacklog()).hasSizeGreaterThan(MAX_MIN_CONCURRENCY);
  }

  /** Starts 64 uploads, completes the oldest whenever one waits, and returns those in flight. */
  private Queue<Permit> runSlowBacklog() throws Exception {
    Queue<Permit> permits = new ArrayDeque<>();
    for (int index = 0; index < 64; index++) {
      FutureTask<Permit> upload = startUpload(INITIAL_LIMIT_BYTES);
      if (!upload.isDone()) {
        limiter.releasePermit(permits.remove(), Duration.ofSeconds(40), /* hasResponse= */ true);
      }
      permits.add(upload.get());
    }
    return permits;
  }

  private FutureTask<Permit> startWaitingUpload(long sizeBytes) throws InterruptedException {
    FutureTask<Permit> upload = startUpload(sizeBytes);
    assertThat(upload).isNotDone();
    return upload;
  }

  /** Returns when the upload has its permit or waits for it. */
  private FutureTask<Permit> startUpload(long sizeBytes) throws InterruptedException {
    var upload = new FutureTask<>(() -> limiter.acquirePermit(sizeBytes));
    Thread thread = Thread.ofPlatform().daemon().start(upload);
    while (thread.getState() != Thread.State.WAITING && !upload.isDone()) {
      Thread.sleep(1);
    }
    return upload;
  }
}
