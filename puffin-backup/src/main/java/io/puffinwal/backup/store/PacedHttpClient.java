package io.puffinwal.backup.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Passes each large upload through an {@link UploadLimiter}, and aborts it when its body stops
 * advancing, which a socket's timeout does not cover. Its duration has no limit. Thread-safe.
 */
final class PacedHttpClient implements SdkHttpClient {
  /** A smaller body fits a socket's buffer, and must not wait behind the large ones. */
  private static final int MIN_PACED_BYTES = 16 << 10;

  private final SdkHttpClient delegate;
  private final long stallTimeoutNanos;
  private final UploadLimiter regularLimiter = new UploadLimiter();

  /** Bodies above the initial limit, such as merged runs, must not block the regular uploads. */
  private final UploadLimiter oversizedLimiter = new UploadLimiter();

  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("puffin-backup-stall-timer").factory());

  PacedHttpClient(SdkHttpClient delegate, Duration stallTimeout) {
    this.delegate = delegate;
    stallTimeoutNanos = stallTimeout.toNanos();
    timer.setRemoveOnCancelPolicy(true);
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    long sizeBytes =
        request.httpRequest().firstMatchingHeader("Content-Length").map(Long::parseLong).orElse(0L);
    return sizeBytes < MIN_PACED_BYTES
        ? delegate.prepareRequest(request)
        : new PacedUpload(request, sizeBytes);
  }

  @Override
  public String clientName() {
    return delegate.clientName();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    delegate.close();
  }

  private final class PacedUpload implements ExecutableHttpRequest {
    private final ExecutableHttpRequest upload;
    private final long sizeBytes;
    private volatile long progressNanos;

    PacedUpload(HttpExecuteRequest request, long sizeBytes) {
      this.sizeBytes = sizeBytes;
      ContentStreamProvider body = request.contentStreamProvider().orElseThrow();
      upload =
          delegate.prepareRequest(
              HttpExecuteRequest.builder()
                  .request(request.httpRequest())
                  .metricCollector(request.metricCollector().orElse(null))
                  .contentStreamProvider(() -> trackProgress(body.newStream()))
                  .build());
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      UploadLimiter limiter =
          sizeBytes > UploadLimiter.INITIAL_LIMIT_BYTES ? oversizedLimiter : regularLimiter;
      UploadLimiter.Permit permit;
      try {
        permit = limiter.acquirePermit(sizeBytes);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
      long startNanos = System.nanoTime();
      boolean hasResponse = false;
      try {
        HttpExecuteResponse response = sendUpload();
        hasResponse = true;
        return response;
      } finally {
        limiter.releasePermit(
            permit, Duration.ofNanos(System.nanoTime() - startNanos), hasResponse);
      }
    }

    @Override
    public void abort() {
      upload.abort();
    }

    private HttpExecuteResponse sendUpload() throws IOException {
      progressNanos = System.nanoTime();
      long periodNanos = stallTimeoutNanos / 4;
      Future<?> check =
          timer.scheduleWithFixedDelay(
              this::abortIfStalled, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
      try {
        return upload.call();
      } finally {
        check.cancel(/* mayInterruptIfRunning= */ false);
      }
    }

    private void abortIfStalled() {
      if (System.nanoTime() - progressNanos >= stallTimeoutNanos) {
        upload.abort();
      }
    }

    private InputStream trackProgress(InputStream body) {
      return new FilterInputStream(body) {
        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          progressNanos = System.nanoTime();
          return super.read(bytes, offset, length);
        }
      };
    }
  }
}
