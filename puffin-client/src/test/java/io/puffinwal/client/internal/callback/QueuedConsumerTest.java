package io.puffinwal.client.internal.callback;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class QueuedConsumerTest {
  private static final List<LogPage> PAGES =
      List.of(new LogPage("log", List.of(new LogRecord(0, 1, new byte[1]))));

  private final List<CompletableFuture<List<LogPage>>> polls = new ArrayList<>();
  private final CallbackExecutor executor = new CallbackExecutor(task -> {});
  private final LogConsumer consumer =
      new QueuedConsumer(new StubConsumer(), new CallbackQueue(executor));

  @Test
  void nextPollReceivesTheQueuedPagesOfACancelledPollOnce() {
    var cancelledPoll = consumer.pollPages(Duration.ZERO);
    polls.get(0).complete(PAGES);
    cancelledPoll.cancel(true);

    var nextPoll = consumer.pollPages(Duration.ZERO);
    var overlappingPoll = consumer.pollPages(Duration.ZERO);
    executor.finishTasks(Duration.ZERO);

    assertThat(nextPoll).isCompletedWithValue(PAGES);
    assertThat(overlappingPoll).isCompletedExceptionally();
    assertThat(consumer.pollPages(Duration.ZERO)).isNotDone();
    assertThat(polls).hasSize(2);
  }

  @Test
  void nextPollEndsTheSourceOfACancelledPoll() {
    consumer.pollPages(Duration.ZERO).cancel(true);

    assertThat(consumer.pollPages(Duration.ZERO)).isNotDone();
    assertThat(polls).map(CompletableFuture::isDone).containsExactly(true, false);
  }

  private final class StubConsumer implements LogConsumer {
    @Override
    public ConsumerInfo getInfo() {
      return new ConsumerInfo("consumer", "");
    }

    @Override
    public CompletableFuture<List<LogPage>> pollPages(Duration maxWait) {
      CompletableFuture<List<LogPage>> poll = new CompletableFuture<>();
      polls.add(poll);
      return poll;
    }

    @Override
    public CompletableFuture<Void> commitPages(List<LogPage> pages) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
