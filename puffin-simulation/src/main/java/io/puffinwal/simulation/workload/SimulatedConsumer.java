package io.puffinwal.simulation.workload;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.simulation.oracle.ConsumerHistory;
import io.puffinwal.simulation.runtime.RandomSource;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** A running consumer whose results the oracle checks. */
public final class SimulatedConsumer {
  private final SimulatedClient client;
  private final LogConsumer consumer;
  private final ConsumerHistory.Instance history;
  private boolean isStopped;

  SimulatedConsumer(
      SimulatedClient client, LogConsumer consumer, ConsumerHistory.Instance history) {
    this.client = client;
    this.consumer = consumer;
    this.history = history;
  }

  public ConsumerHistory.Instance getHistory() {
    return history;
  }

  public boolean isStopped() {
    return isStopped;
  }

  public Operation<List<LogPage>> pollPages() {
    return pollPages(pages -> {});
  }

  /**
   * Polls until the consumer stops, with random delays, and commits each result with a probability
   * of {@code commitChance}.
   */
  public void pollContinuously(double maxDelayMillis, double commitChance) {
    RandomSource random = client.scheduler.getRandom();
    Operation<?> poll =
        pollPages(
            pages -> {
              if (!pages.isEmpty() && random.drawChance(commitChance)) {
                commitPages(pages);
              }
              client
                  .getProcess()
                  .schedule(
                      random.drawNanos(0.05, maxDelayMillis),
                      () -> pollContinuously(maxDelayMillis, commitChance));
            });
    // Like a tail, the series of polls has no end that a progress check could wait for.
    client.listPendingOperations().remove(poll);
  }

  public Operation<Integer> commitPages(List<LogPage> pages) {
    pages.forEach(history::addCommitRequest);
    return client.trackCall(
        "commit " + this,
        consumer.commitPages(pages),
        result -> {
          pages.forEach(history::proveCommit);
          return pages.size();
        },
        this::checkFailure);
  }

  public void close() {
    client.scheduler.writeTrace(client.getProcess(), "closes", this);
    isStopped = true;
    consumer.close();
  }

  private Operation<List<LogPage>> pollPages(Consumer<List<LogPage>> onPages) {
    return client.trackCall(
        "poll " + this,
        consumer.pollPages(Duration.ofSeconds(5)),
        pages -> {
          pages.forEach(history::checkPage);
          onPages.accept(pages);
          return pages;
        },
        this::checkFailure);
  }

  private boolean checkFailure(Throwable failure) {
    boolean isExpected =
        history.checkDropped(failure) || (isStopped && failure instanceof ClosedException);
    isStopped |= isExpected;
    return isExpected;
  }

  @Override
  public String toString() {
    return "consumer " + consumer.getInfo().name();
  }
}
