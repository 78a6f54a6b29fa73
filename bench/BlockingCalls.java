import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import org.HdrHistogram.ConcurrentHistogram;

// Times the client's blocking calls, callback executor and ownership checks from virtual threads,
// in closed loop, against the cluster at $PUFFIN_ENDPOINTS. Prints one line per phase.
//   LOG_COUNT [PID...]    the last phase pauses the nodes PID..., which must be a majority

static final int THREAD_COUNT = 4000;
static final int RECORD_BYTES = 200;
static final int REPLAYED_RECORD_COUNT = 2_000_000;
static final Duration PHASE_DURATION = Duration.ofSeconds(2);
static final Duration TIMEOUT = Duration.ofMinutes(1);
final byte[] payload = new byte[RECORD_BYTES];
final String prefix = UUID.randomUUID() + "/";
int logCount;

void main(String[] args) throws Exception {
  logCount = Integer.parseInt(args[0]);
  new Random(1).nextBytes(payload);
  try (var client = createBuilder().build()) {
    var firstOwners = openWriters(client, logCount);
    measureThreads("fill", THREAD_COUNT, thread -> {
      for (int index = thread; index < REPLAYED_RECORD_COUNT; index += THREAD_COUNT) {
        appendBlocking(firstOwners.get(index % logCount));
      }
    });
    var writers = openWriters(client, logCount);
    measureThreads("verify, fenced", logCount, index -> checkState(
        firstOwners.get(index).verifyOwnership().handle((_, failure) -> failure != null).join()));
    for (int count = 0; count < 3; count++) {
      measureThreads("replay, publisher", logCount, index -> readRecords(writers.get(index).replayRecords(0), REPLAYED_RECORD_COUNT / logCount).join());
      measureThreads("replay, iterator", logCount, index -> iterateRecords(writers.get(index)));
    }
    for (int threadCount : List.of(THREAD_COUNT, 1)) {
      measureCalls("append, future", writers, threadCount, this::appendWithFuture);
      measureCalls("append, timed get", writers, threadCount, this::appendWithTimedGet);
      measureCalls("append, blocking", writers, threadCount, this::appendBlocking);
      measureCalls("verify", writers, threadCount, writer -> writer.verifyOwnership().join());
    }
  }
  try (var pool = Executors.newFixedThreadPool(2);
      var client = createBuilder().setCallbackExecutor(pool).build()) {
    var writers = openWriters(client, logCount);
    measureCalls("append, executor", writers, THREAD_COUNT, this::appendWithFuture);
    measureCalls("append, executor", writers, 1, this::appendWithFuture);
  }
  try (var client = createBuilder().setMaxPendingAppendsPerLog(64).build()) {
    var writers = openWriters(client, 1);
    measureCalls("one full log, future", writers, THREAD_COUNT, this::appendWithFuture);
    measureCalls("one full log, blocking", writers, THREAD_COUNT, this::appendBlocking);
  }
  if (args.length > 1) {
    measureTailStart(List.of(args).subList(1, args.length));
  }
  try (var client = createBuilder().setMaxPendingBytes(4 << 20).build()) {
    byte[] largePayload = new byte[8 << 10];
    measureCalls("full memory, blocking", openWriters(client, logCount), THREAD_COUNT, writer -> writer.appendRecordBlocking(largePayload, TIMEOUT));
  }
}

PuffinClientBuilder createBuilder() {
  return PuffinClient.createBuilder(System.getenv("PUFFIN_ENDPOINTS")).setZone("a");
}

List<LogWriter> openWriters(PuffinClient client, int count) {
  var opens = IntStream.range(0, count).mapToObj(index -> client.openWriter(prefix + index));
  return opens.toList().stream().map(CompletableFuture::join).toList();
}

void appendBlocking(LogWriter writer) {
  writer.appendRecordBlocking(payload, TIMEOUT);
}

void appendWithFuture(LogWriter writer) {
  while (true) {
    try {
      writer.appendRecord(payload).join();
      return;
    } catch (BackpressureException e) {
      writer.waitForCapacity(payload.length).join();
    }
  }
}

void appendWithTimedGet(LogWriter writer) {
  try {
    writer.appendRecord(payload).get(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  } catch (InterruptedException | ExecutionException | TimeoutException e) {
    throw new IllegalStateException(e);
  }
}

void iterateRecords(LogWriter writer) {
  long sequence = 0;
  try (var records = writer.iterateRecords(0)) {
    while (records.hasNext()) {
      checkRecord(records.next(), sequence++);
    }
  }
  checkState(sequence == REPLAYED_RECORD_COUNT / logCount);
}

CompletableFuture<Void> readRecords(Flow.Publisher<List<LogRecord>> stream, long recordCount) {
  var finished = new CompletableFuture<Void>();
  stream.subscribe(
      new Flow.Subscriber<>() {
        long receivedCount;

        public void onSubscribe(Flow.Subscription subscription) {
          finished.thenRun(subscription::cancel);
          subscription.request(Long.MAX_VALUE);
        }

        public void onNext(List<LogRecord> page) {
          page.forEach(record -> checkRecord(record, receivedCount++));
          if (receivedCount >= recordCount) {
            finished.complete(null);
          }
        }

        public void onError(Throwable cause) {
          finished.completeExceptionally(cause);
        }

        public void onComplete() {
          if (!finished.isDone()) {
            onError(new IllegalStateException("Stream ended early: receivedCount=" + receivedCount));
          }
        }
      });
  return finished;
}

/** Starts the tails in an outage that exceeds the operation timeout, and times from its end. */
void measureTailStart(List<String> nodePids) throws Exception {
  try (var client = createBuilder().build()) {
    var tails = new ArrayList<CompletableFuture<Void>>();
    sendSignal("-STOP", nodePids);
    try {
      for (int index = 0; index < logCount; index++) {
        tails.add(readRecords(client.openReader(prefix + index).tailRecords(0), 1));
      }
      Thread.sleep(Duration.ofSeconds(12));
    } finally {
      sendSignal("-CONT", nodePids);
    }
    measureThreads("first page after an outage", logCount, index -> tails.get(index).join());
  }
}

void sendSignal(String signal, List<String> pids) throws Exception {
  for (String pid : pids) {
    checkState(new ProcessBuilder("kill", signal, pid).start().waitFor() == 0);
  }
}

/** A call's log has the index logCount x uniform^2. Calls that end in the first second are warm-up. */
void measureCalls(String phase, List<LogWriter> writers, int threadCount, Consumer<LogWriter> call) {
  var latencyMicros = new ConcurrentHistogram(TIMEOUT.toNanos() / 1000, 2);
  long startNanos = System.nanoTime() + 1_000_000_000;
  long endNanos = startNanos + PHASE_DURATION.toNanos();
  joinThreads(threadCount, _ -> {
    for (long callNanos; (callNanos = System.nanoTime()) < endNanos; ) {
      double uniform = ThreadLocalRandom.current().nextDouble();
      call.accept(writers.get((int) (writers.size() * uniform * uniform)));
      long nowNanos = System.nanoTime();
      if (nowNanos >= startNanos) {
        latencyMicros.recordValue((nowNanos - callNanos) / 1000);
      }
    }
  });
  IO.println("%s: threadCount=%d callsPerSecond=%.0f p50Ms=%.2f p99Ms=%.2f maxMs=%.1f".formatted(
      phase, threadCount, latencyMicros.getTotalCount() * 1e9 / (System.nanoTime() - startNanos),
      latencyMicros.getValueAtPercentile(50) / 1e3, latencyMicros.getValueAtPercentile(99) / 1e3,
      latencyMicros.getMaxValue() / 1e3));
}

void measureThreads(String phase, int threadCount, IntConsumer body) {
  long startNanos = System.nanoTime();
  joinThreads(threadCount, body);
  IO.println("%s: seconds=%.3f".formatted(phase, (System.nanoTime() - startNanos) / 1e9));
}

void joinThreads(int threadCount, IntConsumer body) {
  IntStream.range(0, threadCount)
      .mapToObj(index -> CompletableFuture.runAsync(() -> body.accept(index), Thread::startVirtualThread))
      .toList()
      .forEach(CompletableFuture::join);
}

void checkRecord(LogRecord record, long expectedSequence) {
  checkState(record.sequence() == expectedSequence && Arrays.equals(record.payload(), payload));
}

void checkState(boolean isExpected) {
  if (!isExpected) {
    throw new IllegalStateException("Unexpected result: logCount=" + logCount);
  }
}
