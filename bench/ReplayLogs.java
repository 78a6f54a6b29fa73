import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;

// The client of reads.py.
//   write LOG_COUNT RECORD_BYTES RECORD_COUNT SKEW    interleaves records; a SKEW of 1 is uniform
//   resume LOG_COUNT RECORD_BYTES SKEW                fills the nodes, and truncates the largest log
//   replay|tail LOG_COUNT RECORD_BYTES CLIENT_COUNT   reads all logs at once from zone a

static final int PATTERN_COUNT = 1 << 20;
final byte[] patterns = new byte[PATTERN_COUNT + (2 << 20)];
final LongAccumulator maxPageWaitNanos = new LongAccumulator(Math::max, 0);
int recordBytes;

void main(String[] args) {
  new Random(1).nextBytes(patterns);
  int logCount = Integer.parseInt(args[1]);
  recordBytes = Integer.parseInt(args[2]);
  if (args[0].equals("write")) {
    writeLogs(logCount, Long.parseLong(args[3]), Double.parseDouble(args[4]));
  } else if (args[0].equals("resume")) {
    measureResume(logCount, Double.parseDouble(args[3]));
  } else {
    readLogs(logCount, Integer.parseInt(args[3]), args[0].equals("tail"));
  }
}

PuffinClient createClient() {
  return PuffinClient.createBuilder(System.getenv("PUFFIN_ENDPOINTS")).setZone("a").build();
}

int getPatternOffset(int logIndex, long sequence) {
  return (int) ((logIndex * 1_000_003L + sequence) * 0x9e3779b97f4a7c15L >>> 44);
}

List<LogWriter> openWriters(PuffinClient client, int logCount) {
  var opens = IntStream.range(0, logCount).mapToObj(index -> client.openWriter("old/" + index));
  return opens.toList().stream().map(CompletableFuture::join).toList();
}

/** The time runs from the call of the truncation to the commit of a new append to another log. */
void measureResume(int logCount, double skew) {
  try (var client = createClient()) {
    List<LogWriter> writers = openWriters(client, logCount);
    var largestEnd = new AtomicLong();
    var random = new SplittableRandom(1);
    long acceptedNanos = System.nanoTime();
    while (System.nanoTime() - acceptedNanos < TimeUnit.SECONDS.toNanos(5)) {
      int index = (int) (logCount * Math.pow(random.nextDouble(), skew));
      try {
        var commit = writers.get(index).appendRecord(Arrays.copyOf(patterns, recordBytes));
        if (index == 0) {
          commit.thenAccept(largestEnd::set);
        }
        acceptedNanos = System.nanoTime();
      } catch (BackpressureException e) {
        LockSupport.parkNanos(100_000);
      }
    }
    if (writers.stream().noneMatch(LogWriter::isStorageFull)) {
      throw new IllegalStateException("Appends stopped although no node is full");
    }
    long startNanos = System.nanoTime();
    writers.getFirst().truncateLog(largestEnd.get()).join();
    while (true) {
      try {
        writers.getLast().appendRecord(new byte[recordBytes]).join();
        break;
      } catch (BackpressureException e) {
        LockSupport.parkNanos(1_000_000);
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long megabytes = largestEnd.get() * recordBytes / 1_000_000;
    IO.println("{\"truncatedMegabytes\": %d, \"seconds\": %s}".formatted(megabytes, seconds));
  }
}

void writeLogs(int logCount, long recordCount, double skew) {
  try (var client = createClient()) {
    List<LogWriter> writers = openWriters(client, logCount);
    long[] sequences = new long[logCount];
    var random = new SplittableRandom(1);
    for (long writtenCount = 0; writtenCount < recordCount; ) {
      int index = (int) (logCount * Math.pow(random.nextDouble(), skew));
      try {
        int offset = getPatternOffset(index, sequences[index]);
        writers.get(index).appendRecord(patterns, offset, recordBytes, (_, _) -> {});
        sequences[index]++;
        writtenCount++;
      } catch (BackpressureException e) {
        writers.get(index).waitForCapacity(recordBytes).orTimeout(30, TimeUnit.SECONDS).join();
      }
      // A long queue would group the records by log.
      while (writtenCount % 256 == 0 && client.getMetrics().pendingBytes() > 2 << 20) {
        LockSupport.parkNanos(100_000);
      }
    }
    writers.stream().map(LogWriter::waitForCommit).toList().forEach(CompletableFuture::join);
  }
}

void readLogs(int logCount, int clientCount, boolean isTailing) {
  List<PuffinClient> clients = Stream.generate(this::createClient).limit(clientCount).toList();
  var readers =
      IntStream.range(0, logCount)
          .mapToObj(index -> clients.get(index % clientCount).openReader("old/" + index))
          .toList();
  var ranges = readers.stream().map(reader -> reader.getRange()).toList();
  long[] ends = ranges.stream().mapToLong(range -> range.join().endSequenceExclusive()).toArray();
  List<CompletableFuture<Void>> results = new ArrayList<>();
  double startTime = System.currentTimeMillis() / 1e3;
  long startNanos = System.nanoTime();
  for (int index = 0; index < logCount; index++) {
    if (ends[index] > 0) {
      results.add(new CompletableFuture<>());
      var reader = readers.get(index);
      (isTailing ? reader.tailRecords(0) : reader.replayRecords(0, ends[index]))
          .subscribe(new VerifyingSubscriber(index, ends[index], results.getLast()));
    }
  }
  results.forEach(CompletableFuture::join);
  double seconds = (System.nanoTime() - startNanos) / 1e9;
  long recordCount = LongStream.of(ends).sum();
  IO.println(
      "{\"recordCount\": %d, \"startTime\": %s, \"seconds\": %s, \"maxPageWaitSeconds\": %s}"
          .formatted(recordCount, startTime, seconds, maxPageWaitNanos.get() / 1_000_000 / 1e3));
  clients.forEach(PuffinClient::close);
}

class VerifyingSubscriber implements Flow.Subscriber<List<LogRecord>> {
  private final int logIndex;
  private final long endSequence;
  private final CompletableFuture<Void> result;
  private long nextSequence;
  private long lastPageNanos = System.nanoTime();

  VerifyingSubscriber(int logIndex, long endSequence, CompletableFuture<Void> result) {
    this.logIndex = logIndex;
    this.endSequence = endSequence;
    this.result = result;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(List<LogRecord> records) {
    long nowNanos = System.nanoTime();
    maxPageWaitNanos.accumulate(nowNanos - lastPageNanos);
    lastPageNanos = nowNanos;
    for (LogRecord record : records) {
      int offset = getPatternOffset(logIndex, nextSequence++);
      byte[] payload = record.payload();
      if (!Arrays.equals(payload, 0, payload.length, patterns, offset, offset + recordBytes)) {
        throw new IllegalStateException("Wrong payload: logIndex=" + logIndex + " " + record);
      }
    }
    if (nextSequence == endSequence) {
      result.complete(null);
    }
  }

  @Override
  public void onError(Throwable cause) {
    result.completeExceptionally(cause);
  }

  @Override
  public void onComplete() {
    if (!result.isDone()) {
      onError(new IllegalStateException("The replay ended early: logIndex=" + logIndex));
    }
  }
}
