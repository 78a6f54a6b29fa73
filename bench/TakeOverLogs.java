import io.puffinwal.client.PuffinClient;

/**
 * Takes over args[0] logs in turn, at most args[1] times per second, for args[2] seconds. Each owner
 * appends one record and closes. With args[3] = "truncate" it first truncates the older records, and
 * with "hold" a consumer that never polls holds them. Prints one line every 10 s.
 */
void main(String[] args) throws Exception {
  int logCount = Integer.parseInt(args[0]);
  long intervalNanos = 1_000_000_000L / Integer.parseInt(args[1]);
  long startNanos = System.nanoTime();
  long endNanos = startNanos + Long.parseLong(args[2]) * 1_000_000_000L;
  var counts = new ConcurrentSkipListMap<String, LongAdder>();
  Consumer<String> countEvent = name -> counts.computeIfAbsent(name, _ -> new LongAdder()).increment();
  var nextStartNanos = new AtomicLong(startNanos);
  try (var client = PuffinClient.createBuilder(System.getenv("PUFFIN_ENDPOINTS")).build();
      var executor = Executors.newVirtualThreadPerTaskExecutor()) {
    if (args[3].equals("hold")) {
      client.openConsumer("abandoned", "payments/").get().close();
    }
    for (int index = 0; index < logCount; index++) {
      String name = "payments/" + index;
      executor.submit(
          () -> {
            while (System.nanoTime() < endNanos) {
              long dueNanos = nextStartNanos.updateAndGet(due -> Math.max(due + intervalNanos, System.nanoTime()));
              LockSupport.parkNanos(dueNanos - System.nanoTime());
              try (var writer = client.openWriter(name).get()) {
                countEvent.accept("openCount");
                long sequence = writer.appendRecord(new byte[100]).get(5, TimeUnit.SECONDS);
                countEvent.accept("appendCount");
                if (!args[3].equals("retain")) {
                  writer.truncateLog(sequence).get();
                }
              } catch (Exception e) {
                countEvent.accept((e.getCause() == null ? e : e.getCause()).getClass().getSimpleName());
              }
            }
          });
    }
    do {
      TimeUnit.NANOSECONDS.sleep(Math.min(10_000_000_000L, endNanos - System.nanoTime()));
      IO.println("seconds=" + (System.nanoTime() - startNanos) / 1_000_000_000L + " " + counts);
    } while (System.nanoTime() < endNanos);
    System.exit(0);
  }
}
