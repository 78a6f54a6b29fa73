package io.puffinwal.client.internal.append;

import static io.puffinwal.client.internal.append.PendingAppend.NO_CALLBACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PendingAppendPoolTest {
  private final PendingAppendPool pool = new PendingAppendPool(new MemoryBudget(256 << 20));

  @Test
  void everyEntryHoldsItsPayloadAndWastesAtMostAnEighth() {
    IntStream.concat(
            IntStream.range(0, 5000),
            IntStream.of(LogWriter.MAX_PAYLOAD_BYTES - 1, LogWriter.MAX_PAYLOAD_BYTES))
        .forEach(
            payloadBytes -> {
              PendingAppend entry = pool.acquireEntry(7, payloadBytes, NO_CALLBACK);
              assertThat(entry.payloadBytes).isEqualTo(payloadBytes);
              assertThat(entry.payload.length)
                  .isBetween(payloadBytes, payloadBytes + Math.max(7, payloadBytes / 8));
              releaseEntry(entry);
            });
  }

  @Test
  void reusesAnEntryUntilAnIdleTick() {
    PendingAppend entry = pool.acquireEntry(0, 1000, NO_CALLBACK);
    releaseEntry(entry);
    pool.trimMemory();
    assertThat(pool.acquireEntry(1, 1024, NO_CALLBACK)).isSameAs(entry);

    releaseEntry(entry);
    pool.trimMemory();
    pool.trimMemory();
    assertThat(pool.acquireEntry(2, 1024, NO_CALLBACK)).isNotSameAs(entry);
  }

  private void releaseEntry(PendingAppend entry) {
    PendingAppendList entries = new PendingAppendList();
    entries.addLast(entry);
    pool.releaseEntries(entries);
  }
}
