package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.GetStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class StreamFairnessTest {
  private static final int TAIL_COUNT = 15_000;

  @Test
  void sendsAReadAheadOfTheQueriesOfEarlierTails() throws Exception {
    try (StubCluster cluster = new StubCluster();
        PuffinClient client =
            cluster
                .createBuilder()
                .setIoThreadCount(1)
                .setOperationTimeout(Duration.ofDays(1))
                .build()) {
      AtomicInteger tailRequestCount = new AtomicInteger();
      CompletableFuture<Integer> precedingRequestCount = new CompletableFuture<>();
      cluster.setRequestListener(
          request -> {
            if (request instanceof GetStatus query) {
              if (query.id().name().toString().equals("read")) {
                precedingRequestCount.complete(tailRequestCount.get());
              }
              tailRequestCount.incrementAndGet();
            }
          });
      // On the readers' I/O thread, so that all calls are queued before any starts.
      Runnable startCalls =
          () -> {
            for (int index = 0; index < TAIL_COUNT; index++) {
              client
                  .openReader("tail" + index)
                  .tailRecords(0)
                  .subscribe(new EndRecordingSubscriber(() -> {}));
            }
            var unused = client.openReader("read").readRecords(0, 1, 1);
          };
      client.openReader("first").tailRecords(0).subscribe(new EndRecordingSubscriber(startCalls));

      assertThat(precedingRequestCount.get()).isLessThan(TAIL_COUNT / 10);
    }
  }
}
