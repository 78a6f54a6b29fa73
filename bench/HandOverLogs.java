import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;

static final int RECORD_BYTES = 256;
static final int RECORDS_PER_SECOND = 5_000;
static final int UNMOVED_LOG_COUNT = 100;

/** A log that moves. Its fields are read after its new owner's first commit. */
static final class MovedLog {
  final String name;
  final CompletableFuture<Long> releasedEnd = new CompletableFuture<>();
  volatile long pauseStartNanos;
  volatile long nextSequence;

  MovedLog(String name) {
    this.name = name;
  }

  void checkPage(List<LogRecord> page) {
    for (LogRecord record : page) {
      if (record.sequence() != nextSequence || record.payload().length != RECORD_BYTES) {
        throw new IllegalStateException("Unexpected record: log=" + name + " record=" + record);
      }
      nextSequence = record.sequence() + 1;
    }
  }
}

/**
 * Moves logs from a child process to this one, while a second child writes unmoved logs, and prints
 * how long each log paused: from the old owner's last commit, or its kill, to the new owner's first.
 *
 * <p>Arguments: released|killed, cold|prepared|standby, the log count, the retained records per log,
 * and the number of logs that move in one call. A prepared client has no standbys.
 */
void main(String[] args) throws Exception {
  if (args[0].equals("owner")) {
    runOwner(args[1], Integer.parseInt(args[2]), Integer.parseInt(args[3]));
    return;
  }
  boolean isKilled = args[0].equals("killed");
  int logCount = Integer.parseInt(args[2]);
  String prefix = "handover-" + System.nanoTime() + "/";
  var logs = IntStream.range(0, logCount).mapToObj(index -> new MovedLog(prefix + index)).toList();
  Process bystander = startOwner(prefix + "unmoved-", UNMOVED_LOG_COUNT, "1000");
  Process owner = startOwner(prefix, logCount, args[3]);
  bystander.inputReader().readLine();
  owner.inputReader().readLine();
  Thread.ofPlatform().daemon().start(() -> readReleases(owner, logs));
  Function<String, CompletableFuture<Long>> releaseLog =
      name -> {
        int index = Integer.parseInt(name.substring(prefix.length()));
        sendLine(owner, "" + index);
        return logs.get(index).releasedEnd;
      };
  try (PuffinClient client = createClient()) {
    long prepareStartNanos = System.nanoTime();
    Map<MovedLog, LogStandby> standbys = prepareClient(client, args[1], logs);
    long prepareMillis = (System.nanoTime() - prepareStartNanos) / 1_000_000;
    Thread.sleep(2_000);
    sendLine(bystander, "report");
    String earlierP99Ms = bystander.inputReader().readLine();
    if (isKilled) {
      owner.destroyForcibly().waitFor();
    }
    long startNanos = System.nanoTime();
    List<Double> pausesMs = new ArrayList<>();
    for (var group : logs.stream().gather(Gatherers.windowFixed(Integer.parseInt(args[4]))).toList()) {
      group.forEach(log -> log.pauseStartNanos = System.nanoTime());
      var writers =
          standbys.isEmpty()
              ? group.stream().map(log -> openLog(client, log, isKilled ? null : releaseLog)).toList()
              : takeOverLogs(client, group.stream().map(standbys::get).toList(), isKilled ? null : releaseLog);
      IntStream.range(0, group.size())
          .mapToObj(index -> writers.get(index).thenCompose(writer -> measurePause(group.get(index), writer)))
          .toList()
          .forEach(pause -> pausesMs.add(pause.join()));
    }
    long totalMillis = (System.nanoTime() - startNanos) / 1_000_000;
    Thread.sleep(1_000);
    sendLine(bystander, "report");
    IO.println(
        ("{\"pauseP50Ms\": %.1f, \"pauseP99Ms\": %.1f, \"totalMs\": %d, \"prepareMs\": %d,"
                + " \"unmovedWorstP99Ms\": %s, \"unmovedEarlierWorstP99Ms\": %s}")
            .formatted(
                computeQuantile(pausesMs, 0.5), computeQuantile(pausesMs, 0.99), totalMillis,
                prepareMillis, bystander.inputReader().readLine(), earlierP99Ms));
  } finally {
    owner.destroyForcibly();
    bystander.destroyForcibly();
  }
}

Map<MovedLog, LogStandby> prepareClient(PuffinClient client, String mode, List<MovedLog> logs) {
  Map<MovedLog, LogStandby> standbys = new HashMap<>();
  if (!mode.equals("cold")) {
    client.prepareTakeovers("scratch/").join();
  }
  if (mode.equals("standby")) {
    logs.forEach(log -> standbys.put(log, client.openStandby(log.name, 0, log::checkPage)));
    standbys.values().stream().map(LogStandby::waitForCatchUp).toList().forEach(CompletableFuture::join);
  }
  return standbys;
}

List<CompletableFuture<LogWriter>> takeOverLogs(
    PuffinClient client, List<LogStandby> standbys, Function<String, CompletableFuture<Long>> releaseLog) {
  return releaseLog == null
      ? standbys.stream().map(LogStandby::takeOverLog).toList()
      : client.handOverLogs(standbys, releaseLog);
}

/** An ordinary takeover: the release, if any, then the open and the replay. */
CompletableFuture<LogWriter> openLog(
    PuffinClient client, MovedLog log, Function<String, CompletableFuture<Long>> releaseLog) {
  return (releaseLog == null ? CompletableFuture.completedFuture(0L) : releaseLog.apply(log.name))
      .thenCompose(_ -> client.openWriter(log.name))
      .thenCompose(
          writer -> {
            var replayed = new CompletableFuture<LogWriter>();
            writer.replayRecords(0).subscribe(new ReplaySubscriber(log, writer, replayed));
            return replayed;
          });
}

record ReplaySubscriber(MovedLog log, LogWriter writer, CompletableFuture<LogWriter> replayed)
    implements Flow.Subscriber<List<LogRecord>> {
  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(List<LogRecord> page) {
    log.checkPage(page);
  }

  @Override
  public void onError(Throwable cause) {
    replayed.completeExceptionally(cause);
  }

  @Override
  public void onComplete() {
    replayed.complete(writer);
  }
}

CompletableFuture<Double> measurePause(MovedLog log, LogWriter writer) {
  return writer
      .appendRecord(new byte[RECORD_BYTES])
      .thenApply(
          sequence -> {
            if (sequence != log.nextSequence || !sequence.equals(log.releasedEnd.getNow(sequence))) {
              throw new IllegalStateException("Gap or repeat: log=" + log.name + " sequence=" + sequence);
            }
            return (System.nanoTime() - log.pauseStartNanos) / 1e6;
          });
}

void readReleases(Process owner, List<MovedLog> logs) {
  try {
    for (String line; (line = owner.inputReader().readLine()) != null; ) {
      String[] fields = line.split(" ");
      MovedLog log = logs.get(Integer.parseInt(fields[0]));
      // The processes of one Linux machine share this clock.
      log.pauseStartNanos = Long.parseLong(fields[1]);
      log.releasedEnd.complete(Long.parseLong(fields[2]));
    }
  } catch (IOException e) {
    logs.forEach(log -> log.releasedEnd.completeExceptionally(e));
  }
}

/** Fills the logs, then writes them until stdin names a log's index. "report" prints a p99. */
void runOwner(String prefix, int logCount, int recordCount) throws Exception {
  PuffinClient client = createClient();
  var opens = IntStream.range(0, logCount).mapToObj(index -> client.openWriter(prefix + index)).toList();
  var writers = new AtomicReferenceArray<>(opens.stream().map(CompletableFuture::join).toArray(LogWriter[]::new));
  for (int index = 0; index < logCount * recordCount; ) {
    try {
      writers.get(index % logCount).appendRecord(new byte[RECORD_BYTES]);
      index++;
    } catch (BackpressureException e) {
      writers.get(index % logCount).waitForCapacity(RECORD_BYTES).join();
    }
  }
  opens.forEach(open -> open.join().waitForCommit().join());
  Map<Long, Queue<Double>> latenciesBySecond = new ConcurrentHashMap<>();
  Thread.ofPlatform().daemon().start(() -> appendRecords(writers, latenciesBySecond));
  Thread.sleep(3_000);
  latenciesBySecond.clear();
  IO.println("ready");
  for (String line = IO.readln(); line != null; line = IO.readln()) {
    if (line.equals("report")) {
      IO.println("%.1f".formatted(latenciesBySecond.values().stream().mapToDouble(latencies -> computeQuantile(latencies, 0.99)).max().orElse(0)));
      latenciesBySecond.clear();
      continue;
    }
    int index = Integer.parseInt(line);
    synchronized (writers) {
      // A last record makes an idle log pause from its release on, like a busy one.
      LogWriter writer = writers.getAndSet(index, null);
      writer.appendRecord(new byte[RECORD_BYTES]).thenAccept(
              sequence -> {
                long commitNanos = System.nanoTime();
                writer.close();
                IO.println(index + " " + commitNanos + " " + (sequence + 1));
              });
    }
  }
  client.close();
}

/** An open loop: latency counts from the time at which a record was due. */
void appendRecords(AtomicReferenceArray<LogWriter> writers, Map<Long, Queue<Double>> latenciesBySecond) {
  var random = new Random();
  for (long nextNanos = System.nanoTime(); ; nextNanos += 1_000_000_000 / RECORDS_PER_SECOND) {
    long dueNanos = nextNanos;
    LockSupport.parkNanos(dueNanos - System.nanoTime());
    synchronized (writers) {
      LogWriter writer = writers.get((int) (Math.pow(random.nextDouble(), 2) * writers.length()));
      if (writer != null) {
        writer.appendRecord(new byte[RECORD_BYTES]).thenRun(() ->
                latenciesBySecond
                    .computeIfAbsent(dueNanos / 1_000_000_000, _ -> new ConcurrentLinkedQueue<>())
                    .add((System.nanoTime() - dueNanos) / 1e6));
      }
    }
  }
}

double computeQuantile(Collection<Double> values, double quantile) {
  double[] sorted = values.stream().mapToDouble(Double::doubleValue).sorted().toArray();
  return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(quantile * sorted.length) - 1];
}

PuffinClient createClient() {
  var builder = PuffinClient.createBuilder(System.getenv("PUFFIN_ENDPOINTS")).setZone("a");
  if (System.getenv("PUFFIN_TLS_CA") != null) {
    builder.setTlsFiles(
        Path.of(System.getenv("PUFFIN_TLS_CERTIFICATE")),
        Path.of(System.getenv("PUFFIN_TLS_KEY")),
        Path.of(System.getenv("PUFFIN_TLS_CA")));
  }
  return builder.build();
}

/** Repeats this process's command line with other arguments. */
Process startOwner(String prefix, int logCount, String recordCount) throws IOException {
  ProcessHandle.Info info = ProcessHandle.current().info();
  List<String> arguments = List.of(info.arguments().orElseThrow());
  List<String> command = new ArrayList<>(List.of(info.command().orElseThrow()));
  command.addAll(arguments.subList(0, arguments.size() - 5));
  command.addAll(List.of("owner", prefix, "" + logCount, recordCount));
  return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
}

synchronized void sendLine(Process process, String line) {
  try {
    process.outputWriter().append(line).append('\n').flush();
  } catch (IOException e) {
    throw new UncheckedIOException(e);
  }
}
