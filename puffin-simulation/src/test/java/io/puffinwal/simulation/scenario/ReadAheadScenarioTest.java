package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** The records that no subscriber has received yet stay within the read-ahead limits. */
@Tag("slow")
class ReadAheadScenarioTest extends DirectClientScenario {
  private static final int RECORD_BYTES = 400_000;
  private static final int STREAM_COUNT = 400;

  /** The documented bound: the client's limit, and four pages in the I/O thread's reserve slots. */
  private static final long MAX_RECORD_COUNT =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16) / RECORD_BYTES + 4;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private LogWriter writer;

  private static final class CountingSubscriber implements Flow.Subscriber<List<LogRecord>> {
    final List<Long> sequences = new ArrayList<>();
    Flow.Subscription subscription;

    @Override
    public void onSubscribe(Flow.Subscription newSubscription) {
      subscription = newSubscription;
    }

    @Override
    public void onNext(List<LogRecord> page) {
      page.forEach(record -> sequences.add(record.sequence()));
    }

    @Override
    public void onError(Throwable failure) {
      sequences.add(-1L);
    }

    @Override
    public void onComplete() {}
  }

  @RepeatedTest(1)
  void pagesInTheQueueOfACallbackExecutorCountAsReadAhead() {
    PuffinClient client = startReader(builder -> builder.setCallbackExecutor(tasks::add));
    waitForResult(writer.appendRecord(new byte[RECORD_BYTES]));
    List<CountingSubscriber> subscribers = subscribeToLog(client, STREAM_COUNT);
    runTasks();
    subscribers.forEach(subscriber -> subscriber.subscription.request(Long.MAX_VALUE));
    runTasks();
    runMillis(20_000);

    // Each queued page is one task of its reader.
    assertThat((long) tasks.size()).isBetween(1L, MAX_RECORD_COUNT);
    waitUntil(
        () -> {
          runTasks();
          return subscribers.stream().noneMatch(subscriber -> subscriber.sequences.isEmpty());
        });
    assertThat(subscribers).allMatch(subscriber -> subscriber.sequences.equals(List.of(0L)));
  }

  @RepeatedTest(1)
  void pushesWithoutDemandCountAsReadAhead() {
    PuffinClient client = startReader(UnaryOperator.identity());
    List<CountingSubscriber> subscribers = subscribeToLog(client, STREAM_COUNT);
    waitForResult(writer.appendRecord(new byte[RECORD_BYTES]));
    runMillis(20_000);

    assertThat(client.getMetrics().readRecordCount()).isBetween(1L, MAX_RECORD_COUNT);
    subscribers.forEach(subscriber -> subscriber.subscription.request(Long.MAX_VALUE));
    waitForResult(writer.appendRecord(new byte[1]));
    waitUntil(() -> subscribers.stream().allMatch(each -> each.sequences.equals(List.of(0L, 1L))));
  }

  @RepeatedTest(1)
  void capsTheCreditOfATail() {
    PuffinClient client = startReader(builder -> builder.setReadAheadBytes(Integer.MAX_VALUE));
    subscribeToLog(client, 1);
    for (int count = 0; count < 10; count++) {
      waitForResult(writer.appendRecord(new byte[RECORD_BYTES]));
    }
    runMillis(1_000);

    assertThat(client.getMetrics().readRecordCount()).isBetween(1L, (1L << 20) / RECORD_BYTES + 1);
  }

  @RepeatedTest(1)
  void partialBatchesCountTowardsTheBufferOfAConsumer() {
    int readAheadBytes = 16 << 10;
    PuffinClient client = startReader(builder -> builder.setReadAheadBytes(readAheadBytes));
    PuffinClient owner = connectClient();
    List<LogWriter> writers =
        IntStream.range(0, 100)
            .mapToObj(log -> waitForResult(owner.openWriter("big/" + log)))
            .toList();
    LogConsumer consumer = waitForResult(client.openConsumer("stalled", "big/"));
    runMillis(5_000);

    writers.stream()
        .map(each -> each.appendBatch(Collections.nCopies(100, new byte[1000])))
        .toList()
        .forEach(this::waitForResult);
    runMillis(5_000);

    // The buffer has 16 times the read-ahead, and pages in flight can double that.
    assertThat(client.getMetrics().readRecordCount() * 1000).isLessThan(2L * 16 * readAheadBytes);
    int recordCount = 0;
    while (recordCount < 100 * 100) {
      List<LogPage> pages = waitForResult(consumer.pollPages(Duration.ofSeconds(5)));
      assertThat(pages).isNotEmpty().allMatch(page -> page.records().size() == 100);
      recordCount += 100 * pages.size();
    }
  }

  private PuffinClient startReader(UnaryOperator<PuffinClientBuilder> configure) {
    startCluster(createLargeSettings(1));
    writer = waitForResult(connectClient().openWriter("log"));
    SimulatedProcess process = startClient().getProcess();
    return connectClient(process, network.createEndpoint(process), configure);
  }

  private List<CountingSubscriber> subscribeToLog(PuffinClient client, int streamCount) {
    List<CountingSubscriber> subscribers =
        IntStream.range(0, streamCount).mapToObj(_ -> new CountingSubscriber()).toList();
    subscribers.forEach(each -> client.openReader("log").tailRecords(0).subscribe(each));
    runMillis(2_000);
    return subscribers;
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
