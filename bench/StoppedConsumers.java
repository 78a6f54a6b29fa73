// Measures append latency while stopped consumers hold every log's truncated records.
// See bench/run-scenario consumers --stopped.
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import org.HdrHistogram.SynchronizedHistogram;

static final String PREFIX = "ledger/";
static final long TRUNCATION_INTERVAL_SECONDS = 10;
static final long WARM_UP_SECONDS = 15;

void main(String[] args) {
  int logCount = Integer.parseInt(args[1]);
  var builder = PuffinClient.createBuilder(System.getenv("PUFFIN_ENDPOINTS")).setZone("a");
  try (var client = builder.setOperationTimeout(Duration.ofMinutes(1)).build()) {
    var opens = IntStream.range(0, logCount).mapToObj(index -> client.openWriter(PREFIX + index));
    List<LogWriter> writers = opens.toList().stream().map(CompletableFuture::join).toList();
    if (args[0].equals("register")) {
      registerConsumers(client, writers, Integer.parseInt(args[2]));
    } else {
      writeLogs(writers, Long.parseLong(args[2]), Long.parseLong(args[3]));
    }
  }
}

/** Gives each consumer a cursor in every log. */
void registerConsumers(PuffinClient client, List<LogWriter> writers, int consumerCount) {
  var appends = writers.stream().map(writer -> writer.appendRecord(new byte[100]));
  appends.toList().forEach(CompletableFuture::join);
  for (int index = 0; index < consumerCount; index++) {
    try (var consumer = client.openConsumer("stopped-" + index, PREFIX).join()) {
      List<LogPage> pages = new ArrayList<>();
      while (pages.size() < writers.size()) {
        pages.addAll(consumer.pollPages(Duration.ofMinutes(1)).join());
      }
      consumer.commitPages(pages).join();
    }
  }
}

/** Latencies count from each append's scheduled time. */
void writeLogs(List<LogWriter> writers, long rate, long seconds) {
  var latencies = new SynchronizedHistogram(3);
  var random = new SplittableRandom(1);
  List<CompletableFuture<?>> results = new ArrayList<>();
  long recordsPerTruncation = Math.max(1, rate * TRUNCATION_INTERVAL_SECONDS / writers.size());
  long startNanos = System.nanoTime();
  for (long count = 0; count < rate * (WARM_UP_SECONDS + seconds); count++) {
    long scheduledNanos = startNanos + count * 1_000_000_000L / rate;
    while (System.nanoTime() < scheduledNanos) {
      LockSupport.parkNanos(100_000);
    }
    var append = writers.get(random.nextInt(writers.size())).appendRecord(new byte[100]);
    Runnable recordLatency = () -> latencies.recordValue(System.nanoTime() - scheduledNanos);
    results.add(count < rate * WARM_UP_SECONDS ? append : append.thenRun(recordLatency));
    if (count % recordsPerTruncation == 0) {
      LogWriter writer = writers.get((int) (count / recordsPerTruncation % writers.size()));
      results.add(writer.truncateLog(writer.getCommittedEndSequence()));
    }
  }
  results.forEach(CompletableFuture::join);
  IO.println(
      "append: p50Ms=%.1f p99Ms=%.1f maxMs=%.1f"
          .formatted(
              latencies.getValueAtPercentile(50) / 1e6,
              latencies.getValueAtPercentile(99) / 1e6,
              latencies.getMaxValue() / 1e6));
}
