package io.puffinwal.backup.store;

import static io.puffinwal.backup.store.UploadLimiter.INITIAL_LIMIT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.store.UploadLimiter.Permit;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

  private FutureTask<Permit> startWaitingUpload(long sizeBytes) throws InterruptedException {
    var upload = new FutureTask<>(() -> limiter.acquirePermit(sizeBytes));
    Thread thread = Thread.ofPlatform().daemon().start(upload);
    while (thread.getState() != Thread.State.WAITING) {
      assertThat(upload).isNotDone();
      Thread.sleep(1);
    }
    return upload;
  }
}
