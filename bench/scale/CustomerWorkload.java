import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.ForwardingSettings;
import io.puffinwal.client.internal.core.ClientCore;
import io.puffinwal.protocol.message.Hello;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shape of workloads/customer.yaml, for real and for simulated clients. */
final class CustomerWorkload {
  /** The clock, the transports and the result output of a run. */
  interface Environment {
    long getNanoTime();

    void sleepFor(Duration duration);

    /** Returns the writer transport and the reader transport of a new client. */
    List<ClientCore.Transport> createTransports(
        int zoneIndex, String writerRole, String readerRole);

    List<String> listEndpoints();

    void reportPhase(Map<String, Object> result);
  }

  private static final class Log {
    final String name;
    final Queue<Long> visitedEnds = new ArrayDeque<>();
    int ownerIndex;
    long truncationPoint;
    @Nullable LogWriter writer;

    Log(String name) {
      this.name = name;
    }
  }

  private static final String LOG_PREFIX = "ledger/";
  private static final int TRUNCATION_INTERVAL_SECONDS = 10;
  private static final int MAX_CONCURRENT_OPENS = 256;
  private static final Duration STEP = Duration.ofMillis(2);

  private final Options options;
  private final Environment environment;
  private final ClientCounters counters;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<PuffinClient> clients = new ArrayList<>();
  private final List<Log> logs = new ArrayList<>();
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private final Map<String, LongAdder> eventCounts = new ConcurrentHashMap<>();
  private final Queue<Long> takeoverNanos = new ConcurrentLinkedQueue<>();
  private final byte[] payload;
  private final int clientCount;
  private double[] cumulativeWeights = {};
  private int pendingCallCount;
  private int nextVisitedIndex;
  private long phaseStartNanos;
  private long previousRollCount;

  CustomerWorkload(Options options, Environment environment, ClientCounters counters) {
    this.options = options;
    this.environment = environment;
    this.counters = counters;
    clientCount = options.getInt("clients", 9);
    payload = new byte[options.getInt("payloadBytes", 1024)];
    phaseStartNanos = environment.getNanoTime();
  }

  void runPhases() {
    runPhase("start", 5, false);
    runPhase("no-clients", options.getInt("bareSeconds", 10), false);
    openLogs();
    finishPhase("open");
    startReaders();
    runPhase("warm-up", options.getInt("warmUpSeconds", 30), true);
    runPhase("load", options.getInt("loadSeconds", 30), true);
    runPhase("drain", 5, false);
    runPhase("idle", options.getInt("idleSeconds", 30), false);
  }

  void runPhase(String name, int seconds, boolean hasLoad) {
    double appendRate = clientCount * options.getDouble("ratePerClient", 100);
    double takeoverRate = clientCount * options.getDouble("takeoversPerClient", 0.2);
    double visitRate = (double) logs.size() / TRUNCATION_INTERVAL_SECONDS;
    long startNanos = environment.getNanoTime();
    long appendCount = 0;
    long takeoverCount = 0;
    long visitCount = 0;
    for (double elapsed = 0;
        elapsed < seconds;
        elapsed = (environment.getNanoTime() - startNanos) / 1e9) {
      for (; hasLoad && appendCount < elapsed * appendRate; appendCount++) {
        appendRecord();
      }
      for (; hasLoad && takeoverCount < elapsed * takeoverRate; takeoverCount++) {
        Log log = logs.get(random.nextInt(logs.size()));
        takeOverLog(log, drawOtherClientIndex(log));
      }
      for (; hasLoad && visitCount < elapsed * visitRate; visitCount++) {
        truncateLog(logs.get(nextVisitedIndex++ % logs.size()));
      }
      runStep();
    }
    finishPhase(name);
  }

  /** The clients of the other zones open all logs of that zone's clients at once. */
  void takeOverZone(int zoneIndex) {
    for (Log log : logs) {
      if (log.ownerIndex % 3 == zoneIndex) {
        int ownerIndex =
            3 * random.nextInt(clientCount / 3) + (zoneIndex + random.nextInt(1, 3)) % 3;
        takeOverLog(log, ownerIndex);
      }
    }
  }

  private void runStep() {
    environment.sleepFor(STEP);
    for (Runnable task; (task = completions.poll()) != null; ) {
      task.run();
    }
  }

  private void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      runStep();
    }
  }

  private void finishPhase(String name) {
    long nowNanos = environment.getNanoTime();
    Map<String, Long> events = new TreeMap<>();
    eventCounts.forEach((event, count) -> events.put(event, count.sumThenReset()));
    long rollCount = clients.stream().mapToLong(client -> client.getMetrics().rollCount()).sum();
    events.put("rolls", rollCount - previousRollCount);
    previousRollCount = rollCount;
    Map<String, Object> result = new TreeMap<>(counters.takeSnapshot());
    result.put("phase", name);
    result.put("seconds", (nowNanos - phaseStartNanos) / 1e9);
    result.put("clientCount", clientCount);
    result.put("logCount", logs.size());
    result.put("payloadBytes", payload.length);
    result.put("events", events);
    result.put("takeoverMillis", takeTakeoverPercentiles());
    environment.reportPhase(result);
    phaseStartNanos = nowNanos;
  }

  /** Returns the median, the 99th percentile and the maximum since the previous call. */
  private List<Double> takeTakeoverPercentiles() {
    List<Long> sorted = takeoverNanos.stream().sorted().toList();
    takeoverNanos.clear();
    return sorted.isEmpty()
        ? List.of()
        : Stream.of(0.5, 0.99, 1.0)
            .map(fraction -> sorted.get((int) (fraction * (sorted.size() - 1))) / 1e6)
            .toList();
  }

  private void countEvents(String event, long count) {
    eventCounts.computeIfAbsent(event, _ -> new LongAdder()).add(count);
  }

  private PuffinClient createClient(int zoneIndex, String writerRole, String readerRole) {
    String zone = options.getBoolean("setZone", true) ? Character.toString('a' + zoneIndex) : "";
    ForwardingSettings defaults = ForwardingSettings.DEFAULT;
    var forwarding =
        new ForwardingSettings(
            options.getInt("maxDirectNodesPerZone", defaults.maxDirectNodesPerZone()),
            options.getInt("homeNodes", defaults.homeNodeCount()),
            defaults.idleTimeout());
    var settings =
        new ClientSettings(
            environment.listEndpoints(),
            Hello.ANY_CLUSTER,
            zone,
            /* isZoneMissing= */ false,
            Duration.ofSeconds(60),
            Duration.ofDays(1),
            512,
            Map.of(),
            Map.of(),
            Map.of(),
            64,
            4096,
            64 << 20,
            4 << 20,
            64 << 20,
            256 << 10,
            PlacementPolicy.AFFINITY,
            forwarding);
    List<ClientCore.Transport> transports =
        environment.createTransports(zoneIndex, writerRole, readerRole);
    return new ClientCore(transports.subList(0, 1), transports.subList(1, 2), 1, settings);
  }

  private void openLogs() {
    for (int index = 0; index < clientCount; index++) {
      clients.add(createClient(index % 3, "writer", "reader"));
    }
    int logCount = clientCount * options.getInt("logsPerClient", 400);
    for (int index = 0; index < logCount; index++) {
      Log log = new Log(LOG_PREFIX + index);
      log.ownerIndex = index % clientCount;
      logs.add(log);
      waitUntil(() -> pendingCallCount < MAX_CONCURRENT_OPENS);
      trackCall(
          "opens", clients.get(log.ownerIndex).openWriter(log.name), writer -> log.writer = writer);
    }
    waitUntil(() -> pendingCallCount == 0);
    // Every client has the same Zipf distribution, so that the load per client is constant.
    cumulativeWeights = new double[(int) (logCount * options.getDouble("activeFraction", 1))];
    for (int index = 0; index < cumulativeWeights.length; index++) {
      cumulativeWeights[index] =
          Math.pow(1 + index / clientCount, -0.8) + (index == 0 ? 0 : cumulativeWeights[index - 1]);
    }
  }

  private void startReaders() {
    double tailedFraction = options.getDouble("tailedFraction", 0.25);
    for (Log log : logs) {
      if (random.nextDouble() < tailedFraction) {
        countEvents("tails", 1);
        PuffinClient client = clients.get(drawOtherClientIndex(log));
        consumeRecords("tailedRecords", client.openReader(log.name).tailRecords(0));
        if (random.nextInt(16) == 0) {
          runStep();
        }
      }
    }
    if (options.getBoolean("consumer", true)) {
      trackCall(
          "consumerOpens",
          createClient(0, "consumer", "consumer").openConsumer("warehouse", LOG_PREFIX),
          this::pollConsumer);
      waitUntil(() -> pendingCallCount == 0);
    }
  }

  private void pollConsumer(LogConsumer consumer) {
    consumer
        .pollPages(Duration.ofSeconds(1))
        .whenComplete(
            (pages, failure) -> {
              if (failure != null) {
                countEvents("pollsFailed", 1);
                return;
              }
              pages.forEach(page -> countEvents("consumedRecords", page.records().size()));
              completions.add(
                  () -> {
                    consumer.commitPages(pages);
                    pollConsumer(consumer);
                  });
            });
  }

  private int drawOtherClientIndex(Log log) {
    return (log.ownerIndex + 1 + random.nextInt(clientCount - 1)) % clientCount;
  }

  private void appendRecord() {
    int index =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
    LogWriter writer = logs.get(index < 0 ? -index - 1 : index).writer;
    try {
      if (writer != null) {
        writer.appendRecord(
            payload,
            0,
            payload.length,
            (_, failure) -> countEvents(failure == null ? "records" : "failedRecords", 1));
      }
    } catch (PuffinException refusal) {
      countEvents("refusedRecords", 1);
    }
  }

  private void truncateLog(Log log) {
    if (log.writer == null) {
      return;
    }
    log.visitedEnds.add(log.writer.getCommittedEndSequence());
    if (log.visitedEnds.size()
        > options.getInt("retentionSeconds", 10) / TRUNCATION_INTERVAL_SECONDS) {
      long sequence = log.visitedEnds.remove();
      if (sequence > log.truncationPoint) {
        log.truncationPoint = sequence;
        trackCall("truncations", log.writer.truncateLog(sequence), _ -> {});
      }
    }
  }

  private void takeOverLog(Log log, int ownerIndex) {
    LogWriter oldWriter = log.writer;
    if (oldWriter == null) {
      return;
    }
    log.writer = null;
    if (random.nextBoolean()) {
      oldWriter.close();
    }
    log.ownerIndex = ownerIndex;
    long startNanos = environment.getNanoTime();
    trackCall(
        "takeovers",
        clients
            .get(log.ownerIndex)
            .openWriter(log.name)
            .whenComplete((_, _) -> takeoverNanos.add(environment.getNanoTime() - startNanos)),
        writer -> {
          oldWriter.close();
          consumeRecords("replayedRecords", writer.replayRecords(writer.getStartSequence()))
              .whenComplete((_, _) -> completions.add(() -> log.writer = writer));
        });
  }

  private <T> void trackCall(String event, CompletableFuture<T> future, Consumer<T> onSuccess) {
    pendingCallCount++;
    future.whenComplete(
        (value, failure) ->
            completions.add(
                () -> {
                  pendingCallCount--;
                  countEvents(failure == null ? event : event + "Failed", 1);
                  if (failure == null) {
                    onSuccess.accept(value);
                  }
                }));
  }

  private CompletableFuture<Void> consumeRecords(
      String event, Flow.Publisher<List<LogRecord>> publisher) {
    var completion = new CompletableFuture<Void>();
    publisher.subscribe(
        new Flow.Subscriber<>() {
          @Override
          public void onSubscribe(Flow.Subscription subscription) {
            subscription.request(Long.MAX_VALUE);
          }

          @Override
          public void onNext(List<LogRecord> records) {
            countEvents(event, records.size());
          }

          @Override
          public void onError(Throwable cause) {
            countEvents(event + "Failed", 1);
            completion.complete(null);
          }

          @Override
          public void onComplete() {
            completion.complete(null);
          }
        });
    return completion;
  }
}
