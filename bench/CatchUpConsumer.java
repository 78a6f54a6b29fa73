import io.puffinwal.client.AppendLatencyBucket;
import io.puffinwal.client.AppendStage;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.ConsumerGroup;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

// The clients of catch_up.py and backup.py.
//   write LOG_COUNT RATE SKEW hold|release
//     Appends until its input ends. With hold, it first registers the consumer. Each input line
//     names the phase that has ended, whose append latency it prints, with the mean stages of the
//     slowest 1%.
//   follow LOG_COUNT
//     Receives and commits records as a second consumer, until it is stopped.
//   read LOG_COUNT single|group
//     Verifies and commits records until all logs are less than a second behind.
// A record starts with its scheduled System.nanoTime(), so both must run on one machine.

static final String PREFIX = "ledger/";
static final String CONSUMER = "warehouse";
static final int RECORD_BYTES = 1000;
static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
static final int TRUNCATION_INTERVAL_SECONDS = 10;
final byte[] patterns = new byte[(1 << 20) + RECORD_BYTES];
volatile boolean isStopped;

void main(String[] args) {
  new Random(1).nextBytes(patterns);
  int logCount = Integer.parseInt(args[1]);
  var builder = PuffinClient.createBuilder(System.getenv("PUFFIN_ENDPOINTS")).setZone("a");
  try (var client = builder.build()) {
    if (args[0].equals("write")) {
      if (args[4].equals("hold")) {
        client.openConsumer(CONSUMER, PREFIX).join().close();
      }
      var opens = IntStream.range(0, logCount).mapToObj(index -> client.openWriter(PREFIX + index));
      List<LogWriter> writers = opens.toList().stream().map(CompletableFuture::join).toList();
      IO.println("openedLogCount=" + logCount);
      writeLogs(client, writers, Long.parseLong(args[2]), Double.parseDouble(args[3]));
    } else if (args[0].equals("follow")) {
      try (var consumer = client.openConsumer("follower", PREFIX).join()) {
        while (true) {
          consumer.commitPages(consumer.pollPages(Duration.ofSeconds(1)).join());
        }
      }
    } else if (args[2].equals("group")) {
      try (var group = ConsumerGroup.createBuilder(client, CONSUMER, PREFIX).joinGroup().join()) {
        readLogs(group::pollEvents, group::commitEvents, logCount);
      }
    } else {
      try (var consumer = client.openConsumer(CONSUMER, PREFIX).join()) {
        readLogs(consumer::pollPages, consumer::commitPages, logCount);
      }
    }
  }
}

int getPatternOffset(int logIndex, long sequence) {
  return (int) ((logIndex * 1_000_003L + sequence) * 0x9e3779b97f4a7c15L >>> 44);
}

void writeLogs(PuffinClient client, List<LogWriter> writers, long rate, double skew) {
  var latencies = new Recorder(3);
  Thread.ofPlatform().start(() -> printPhases(client, latencies));
  long[] sequences = new long[writers.size()];
  var random = new SplittableRandom(1);
  var payload = ByteBuffer.allocate(RECORD_BYTES);
  long recordsPerTruncation = Math.max(1, rate * TRUNCATION_INTERVAL_SECONDS / writers.size());
  long startNanos = System.nanoTime();
  for (long count = 0; !isStopped; count++) {
    long scheduledNanos = startNanos + count * SECOND_NANOS / rate;
    while (System.nanoTime() < scheduledNanos) {
      LockSupport.parkNanos(100_000);
    }
    int index = (int) (writers.size() * Math.pow(random.nextDouble(), skew));
    payload.put(0, patterns, getPatternOffset(index, sequences[index]++), RECORD_BYTES);
    appendRecord(writers.get(index), payload.putLong(0, scheduledNanos), latencies);
    if (count % recordsPerTruncation == 0) {
      int truncatedIndex = (int) (count / recordsPerTruncation % writers.size());
      LogWriter writer = writers.get(truncatedIndex);
      long endSequence = sequences[truncatedIndex];
      writer.waitForCommit().thenCompose(_ -> writer.truncateLog(endSequence));
    }
  }
  // A failed append stops its writer, which this reports.
  writers.stream().map(LogWriter::waitForCommit).toList().forEach(CompletableFuture::join);
}

void appendRecord(LogWriter writer, ByteBuffer payload, Recorder latencies) {
  long scheduledNanos = payload.getLong(0);
  while (true) {
    try {
      writer.appendRecord(
          payload.array(),
          0,
          RECORD_BYTES,
          (_, _) -> latencies.recordValue(System.nanoTime() - scheduledNanos));
      return;
    } catch (BackpressureException e) {
      writer.waitForCapacity(RECORD_BYTES).join();
    }
  }
}

void printPhases(PuffinClient client, Recorder latencies) {
  List<AppendLatencyBucket> startBuckets = client.getAppendLatencyBuckets();
  for (String phase = IO.readln(); phase != null; phase = IO.readln()) {
    Histogram nanos = latencies.getIntervalHistogram();
    List<AppendLatencyBucket> endBuckets = client.getAppendLatencyBuckets();
    IO.println(
        "appends %s: count=%d p50Ms=%.2f p99Ms=%.2f maxMs=%.1f slowStagesMs=%s"
            .formatted(
                phase,
                nanos.getTotalCount(),
                nanos.getValueAtPercentile(50) / 1e6,
                nanos.getValueAtPercentile(99) / 1e6,
                nanos.getMaxValue() / 1e6,
                formatSlowStages(startBuckets, endBuckets, nanos.getTotalCount() / 100)));
    startBuckets = endBuckets;
  }
  isStopped = true;
}

/** Averages the highest buckets that together have gained at least minAppendCount appends. */
String formatSlowStages(
    List<AppendLatencyBucket> start, List<AppendLatencyBucket> end, long minAppendCount) {
  long appendCount = 0;
  Map<AppendStage, Long> microsByStage = new EnumMap<>(AppendStage.class);
  for (int index = end.size() - 1; index >= 0 && appendCount <= minAppendCount; index--) {
    appendCount += end.get(index).appendCount() - start.get(index).appendCount();
    for (AppendStage stage : AppendStage.values()) {
      long micros =
          end.get(index).totalMicrosByStage().get(stage)
              - start.get(index).totalMicrosByStage().get(stage);
      microsByStage.merge(stage, micros, Long::sum);
    }
  }
  double divisor = 1e3 * appendCount;
  return microsByStage.values().stream()
      .map(micros -> "%.1f".formatted(micros / divisor))
      .collect(Collectors.joining("/"));
}

/** The time starts with the first event, so it excludes the start of the JVM and of a group. */
<E extends ConsumerEvent> void readLogs(
    Function<Duration, CompletableFuture<List<E>>> poll, Consumer<List<E>> commit, int logCount) {
  long[] sequences = new long[logCount];
  var currentLogs = new BitSet();
  List<Long> countsBySecond = new ArrayList<>();
  List<E> events = poll.apply(Duration.ofMinutes(1)).join();
  IO.println("firstEventCount=" + events.size());
  Duration startCpuTime = getCpuTime();
  long startNanos = System.nanoTime();
  for (; currentLogs.cardinality() < logCount; events = poll.apply(Duration.ofSeconds(1)).join()) {
    long pollNanos = System.nanoTime();
    while (countsBySecond.size() <= (pollNanos - startNanos) / SECOND_NANOS) {
      countsBySecond.add(0L);
    }
    for (E event : events) {
      if (event instanceof LogPage page) {
        int index = Integer.parseInt(page.logName(), PREFIX.length(), page.logName().length(), 10);
        page.records().forEach(record -> verifyRecord(index, sequences[index]++, record));
        countsBySecond.addLast(countsBySecond.removeLast() + page.records().size());
        long scheduledNanos = ByteBuffer.wrap(page.records().getLast().payload()).getLong();
        if (pollNanos - scheduledNanos < SECOND_NANOS) {
          currentLogs.set(index);
        }
      }
    }
    commit.accept(events);
  }
  double seconds = (System.nanoTime() - startNanos) / 1e9;
  long recordCount = Arrays.stream(sequences).sum();
  IO.println(
      "megabytesBySecond="
          + countsBySecond.stream().map(count -> count * RECORD_BYTES / 1_000_000).toList());
  IO.println(
      "catch-up: verifiedCount=%d seconds=%.1f megabytesPerSecond=%.0f cpuSeconds=%.1f"
          .formatted(
              recordCount,
              seconds,
              recordCount * RECORD_BYTES / 1e6 / seconds,
              getCpuTime().minus(startCpuTime).toMillis() / 1e3));
}

Duration getCpuTime() {
  return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
}

void verifyRecord(int logIndex, long expectedSequence, LogRecord record) {
  int offset = getPatternOffset(logIndex, expectedSequence);
  byte[] payload = record.payload();
  if (record.sequence() != expectedSequence
      || !Arrays.equals(payload, 8, payload.length, patterns, offset + 8, offset + RECORD_BYTES)) {
    throw new IllegalStateException(
        "Wrong record: logIndex=%d expectedSequence=%d record=%s"
            .formatted(logIndex, expectedSequence, record));
  }
}
