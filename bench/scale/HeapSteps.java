import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/** The client of count_heap.py. It prints each step's name, and continues after a byte on stdin. */
final class HeapSteps {
  private static final int MAX_PENDING_CALLS = 512;
  private static final int ACTIVE_LOG_COUNT = 100;
  private static final int RECORDS_PER_SECOND = 10_000;
  private static final Duration LOAD_DURATION = Duration.ofSeconds(30);

  public static void main(String[] arguments) throws Exception {
    // The client's threads would keep the process alive after a failure.
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, cause) -> {
              cause.printStackTrace();
              System.exit(1);
            });
    int logCount = new Options(arguments).getInt("logs", 100_000);
    PuffinClient client =
        PuffinClient.createBuilder(System.getenv("PUFFIN_ENDPOINTS"))
            .setZone("a")
            .setOperationTimeout(Duration.ofMinutes(2))
            .build();
    LogWriter[] activeWriters = openWriters(client, "active/", ACTIVE_LOG_COUNT);
    appendLoad(activeWriters);
    finishStep("warm-up");
    appendLoad(activeWriters);
    finishStep("load-without-idle-logs");
    LogWriter[] writers = openWriters(client, "ledger/", logCount);
    finishStep("opened");
    appendOneRecord(writers);
    finishStep("one-record");
    Thread.sleep(Duration.ofSeconds(35));
    finishStep("first-renewal");
    Thread.sleep(Duration.ofSeconds(30));
    finishStep("idle");
    appendLoad(activeWriters);
    finishStep("load-with-idle-logs");
    // The first takeover leaves a closed segment with a record. The third leaves a tombstone.
    appendOneRecord(openWriters(client, "ledger/", logCount));
    finishStep("closed-segment");
    openWriters(client, "ledger/", logCount);
    finishStep("empty-takeover");
    openWriters(client, "ledger/", logCount);
    finishStep("tombstone");
    runCalls(logCount / 4, index -> startTail(client, "ledger/" + index));
    finishStep("quarter-tailed");
    System.exit(0);
  }

  private static void finishStep(String name) throws IOException, InterruptedException {
    Thread.sleep(Duration.ofSeconds(2));
    System.out.println(name);
    System.in.read();
  }

  private static void runCalls(int callCount, IntFunction<CompletableFuture<?>> startCall) {
    Queue<CompletableFuture<?>> pendingCalls = new ArrayDeque<>();
    for (int index = 0; index < callCount; index++) {
      pendingCalls.add(startCall.apply(index));
      if (pendingCalls.size() == MAX_PENDING_CALLS) {
        pendingCalls.remove().join();
      }
    }
    pendingCalls.forEach(CompletableFuture::join);
  }

  private static LogWriter[] openWriters(PuffinClient client, String prefix, int logCount) {
    LogWriter[] writers = new LogWriter[logCount];
    runCalls(
        logCount,
        index -> client.openWriter(prefix + index).thenAccept(writer -> writers[index] = writer));
    return writers;
  }

  private static void appendOneRecord(LogWriter[] writers) {
    runCalls(writers.length, index -> writers[index].appendRecord(new byte[100]));
  }

  private static void appendLoad(LogWriter[] writers) {
    byte[] payload = new byte[1024];
    long startNanos = System.nanoTime();
    for (long count = 0; count < RECORDS_PER_SECOND * LOAD_DURATION.toSeconds(); count++) {
      LockSupport.parkNanos(
          startNanos + count * 1_000_000_000 / RECORDS_PER_SECOND - System.nanoTime());
      LogWriter writer = writers[(int) (count % writers.length)];
      writer.appendRecord(payload, 0, payload.length, (_, _) -> {});
      // 101 is coprime to the log count, so each log is truncated about once a second.
      if (count % 101 == 0) {
        writer.truncateLog(writer.getCommittedEndSequence());
      }
    }
  }

  /** The result completes with the first record. */
  private static CompletableFuture<Void> startTail(PuffinClient client, String name) {
    var firstPage = new CompletableFuture<Void>();
    client
        .openReader(name)
        .tailRecords(0)
        .subscribe(
            new Flow.Subscriber<>() {
              @Override
              public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(Long.MAX_VALUE);
              }

              @Override
              public void onNext(List<LogRecord> records) {
                firstPage.complete(null);
              }

              @Override
              public void onError(Throwable cause) {
                firstPage.completeExceptionally(cause);
              }

              @Override
              public void onComplete() {}
            });
    return firstPage;
  }
}
