package io.puffinwal.client.internal.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.RecordIterator;
import io.puffinwal.client.TruncatedException;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.SubmissionPublisher;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ReplayIteratorTest {
  private final SubmissionPublisher<List<LogRecord>> replay =
      new SubmissionPublisher<>(Runnable::run, 16);
  private final RecordIterator records = ReplayIterator.startReplay("log", replay);

  @Test
  void requestsEachPageOnlyWhenItIsNeeded() {
    submitPage(0, 2);
    submitPage(2, 3);

    assertThat(records.next().sequence()).isZero();
    assertThat(records.next().sequence()).isOne();
    assertThat(replay.estimateMaximumLag()).isOne();
    replay.close();
    assertThat(records.next().sequence()).isEqualTo(2);
    assertThat(records.hasNext()).isFalse();
    assertThatThrownBy(records::next).isInstanceOf(NoSuchElementException.class);
  }

  @Test
  void throwsAFailureAtEveryCallAfterTheReceivedRecords() {
    var failure = new TruncatedException("log", 2, 5);
    submitPage(0, 2);
    records.next();
    replay.closeExceptionally(failure);

    assertThat(records.next().sequence()).isOne();
    assertThatThrownBy(records::hasNext).isSameAs(failure);
    assertThatThrownBy(records::hasNext).isSameAs(failure);
  }

  @Test
  void closeFailsABlockedCallAndCancelsTheReplay() {
    var result = CompletableFuture.supplyAsync(records::hasNext, task -> new Thread(task).start());
    while (replay.estimateMinimumDemand() == 0) {
      assertThat(result).isNotDone();
    }
    records.close();

    assertThatThrownBy(result::join).hasCauseInstanceOf(ClosedException.class);
    assertThat(replay.hasSubscribers()).isFalse();
  }

  @Test
  void interruptClosesTheIterator() {
    Thread.currentThread().interrupt();

    assertThatThrownBy(records::hasNext).isInstanceOf(ClosedException.class);
    assertThat(Thread.interrupted()).isTrue();
    assertThatThrownBy(records::hasNext).hasMessageContaining("interrupted");
    assertThat(replay.hasSubscribers()).isFalse();
  }

  private void submitPage(long startSequence, long endSequence) {
    replay.submit(
        LongStream.range(startSequence, endSequence)
            .mapToObj(sequence -> new LogRecord(sequence, 1, new byte[1]))
            .toList());
  }
}
