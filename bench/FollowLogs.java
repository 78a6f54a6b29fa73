import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

// The clients of consumers.py.
//   write LOG_COUNT RECORD_BYTES RATE SECONDS SKEW START_DELAY_SECONDS
//   follow LOG_COUNT RECORD_BYTES PAUSE_SECONDS
// The follower verifies and commits every record. An empty record ends a log.
// A record starts with its scheduled System.nanoTime(), so both must run on one machine.

static final String PREFIX = "ledger/";
static final String CONSUMER = "warehouse";
static final int PATTERN_COUNT = 1 << 20;
static final int TRUNCATION_INTERVAL_SECONDS = 10;
static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(15);
final byte[] patterns = new byte[PATTERN_COUNT + (2 << 20)];
int recordBytes;

void main(String[] args) throws InterruptedException {
  new Random(1).nextBytes(patterns);
  int logCount = Integer.parseInt(args[1]);
  recordBytes = Integer.parseInt(args[2]);
  var builder = PuffinClient.createBuilder(System.getenv("PUFFIN_ENDPOINTS")).setZone("a");
  try (var client = builder.build()) {
    if (args[0].equals("write")) {
      long rate = Long.parseLong(args[3]);
      var opens = IntStream.range(0, logCount).mapToObj(index -> client.openWriter(PREFIX + index));
      List<LogWriter> writers = opens.toList().stream().map(CompletableFuture::join).toList();
      TimeUnit.SECONDS.sleep(Long.parseLong(args[6]));
      writeLogs(writers, rate, Long.parseLong(args[4]), Double.parseDouble(args[5]));
    } else {
      followLogs(client, logCount, Long.parseLong(args[3]));
      measureOperations(client, logCount);
    }
  }
}

int getPatternOffset(int logIndex, long sequence) {
  return (int) ((logIndex * 1_000_003L + sequence) * 0x9e3779b97f4a7c15L >>> 44);
}

void writeLogs(List<LogWriter> writers, long rate, long seconds, double skew) {
  int logCount = writers.size();
  long[] sequences = new long[logCount];
  var random = new SplittableRandom(1);
  var payload = ByteBuffer.allocate(recordBytes);
  List<CompletableFuture<?>> results = new ArrayList<>();
  long recordsPerTruncation = Math.max(1, rate * TRUNCATION_INTERVAL_SECONDS / logCount);
  long startNanos = System.nanoTime();
  for (long count = 0; count < rate * seconds; count++) {
    long scheduledNanos = startNanos + count * 1_000_000_000L / rate;
    while (System.nanoTime() < scheduledNanos) {
      LockSupport.parkNanos(100_000);
    }
    int index = (int) (logCount * Math.pow(random.nextDouble(), skew));
    payload.put(0, patterns, getPatternOffset(index, sequences[index]++), recordBytes);
    appendRecord(writers.get(index), payload.putLong(0, scheduledNanos).array());
    if (count % recordsPerTruncation == 0) {
      LogWriter writer = writers.get(results.size() % logCount);
      long end = sequences[results.size() % logCount];
      results.add(writer.waitForCommit().thenCompose(_ -> writer.truncateLog(end)));
    }
  }
  for (LogWriter writer : writers) {
    appendRecord(writer, new byte[0]);
    results.add(writer.waitForCommit());
  }
  results.forEach(CompletableFuture::join);
  IO.println("writtenCount=%d seconds=%.1f".formatted(rate * seconds, getSeconds(startNanos)));
}

void appendRecord(LogWriter writer, byte[] payload) {
  // A failed append stops the writer, which waitForCommit reports.
  AppendCallback callback = (_, _) -> {};
  while (true) {
    try {
      writer.appendRecord(payload, 0, payload.length, callback);
      return;
    } catch (BackpressureException e) {
      writer.waitForCapacity(payload.length).join();
    }
  }
}

/** The pause, and the latencies from an append's scheduled time to its poll, follow the warm-up. */
void followLogs(PuffinClient client, int logCount, long pauseSeconds) throws InterruptedException {
  long[] sequences = new long[logCount];
  var latencies = new Histogram(3);
  var commitLatencies = new SynchronizedHistogram(3);
  List<CompletableFuture<Void>> commits = new ArrayList<>();
  long startNanos = Long.MAX_VALUE;
  try (var consumer = measureCall("register", () -> client.openConsumer(CONSUMER, PREFIX))) {
    for (int endedCount = 0; endedCount < logCount; ) {
      List<LogPage> pages = consumer.pollPages(Duration.ofSeconds(30)).join();
      checkState(!pages.isEmpty(), "No record for 30 s: endedLogCount=" + endedCount);
      long pollNanos = System.nanoTime();
      for (LogPage page : pages) {
        int index = Integer.parseInt(page.logName(), PREFIX.length(), page.logName().length(), 10);
        for (LogRecord record : page.records()) {
          verifyRecord(index, sequences[index]++, record);
          if (record.payload().length == 0) {
            endedCount++;
            continue;
          }
          long scheduledNanos = ByteBuffer.wrap(record.payload()).getLong();
          startNanos = Math.min(startNanos, scheduledNanos);
          if (scheduledNanos - startNanos >= WARM_UP_NANOS) {
            latencies.recordValue(pollNanos - scheduledNanos);
          }
        }
      }
      Runnable recordLatency = () -> commitLatencies.recordValue(System.nanoTime() - pollNanos);
      commits.add(consumer.commitPages(pages).thenRun(recordLatency));
      if (pauseSeconds > 0 && latencies.getTotalCount() > 0) {
        TimeUnit.SECONDS.sleep(pauseSeconds);
        pauseSeconds = 0;
      }
    }
    long count = Arrays.stream(sequences).sum() - logCount;
    double seconds = getSeconds(startNanos);
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    commits.forEach(CompletableFuture::join);
    IO.println(
        "verifiedCount=%d seconds=%.1f recordsPerSecond=%.0f cpuSeconds=%d"
            .formatted(count, seconds, count / seconds, cpuTime.toSeconds()));
    printLatencies("delivery", latencies);
    printLatencies("commitPages", commitLatencies);
  }
}

void verifyRecord(int logIndex, long expectedSequence, LogRecord record) {
  byte[] payload = record.payload();
  int offset = getPatternOffset(logIndex, expectedSequence);
  if (record.sequence() != expectedSequence
      || (payload.length > 0
          && !Arrays.equals(
              payload, 8, payload.length, patterns, offset + 8, offset + recordBytes))) {
    throw new IllegalStateException(
        "Wrong record: logIndex=%d expectedSequence=%d record=%s"
            .formatted(logIndex, expectedSequence, record));
  }
}

void measureOperations(PuffinClient client, int logCount) {
  measureCall("listConsumers", client::listConsumers);
  measureCall("listLogCursors", () -> client.listLogCursors(PREFIX + 0));
  var cursors = measureCall("listConsumerCursors", () -> client.listConsumerCursors(CONSUMER));
  long currentCount = cursors.stream().filter(cursor -> cursor.getLagRecordCount() == 0).count();
  checkState(currentCount == logCount, "Some cursors are behind: currentCount=" + currentCount);
  measureCall("reopen", () -> client.openConsumer(CONSUMER, PREFIX)).close();
}

<T> T measureCall(String name, Supplier<CompletableFuture<T>> call) {
  long startNanos = System.nanoTime();
  T result = call.get().join();
  IO.println("%s: seconds=%.3f".formatted(name, getSeconds(startNanos)));
  return result;
}

void printLatencies(String name, Histogram nanos) {
  IO.println(
      "%s: p50Ms=%.1f p99Ms=%.1f maxMs=%.1f"
          .formatted(
              name,
              nanos.getValueAtPercentile(50) / 1e6,
              nanos.getValueAtPercentile(99) / 1e6,
              nanos.getMaxValue() / 1e6));
}

double getSeconds(long startNanos) {
  return (System.nanoTime() - startNanos) / 1e9;
}

void checkState(boolean condition, String message) {
  if (!condition) {
    throw new IllegalStateException(message);
  }
}
