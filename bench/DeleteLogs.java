import io.puffinwal.client.PuffinClient;

/** Creates, appends to and deletes the logs with the numbers [args[0], args[1]). */
void main(String[] args) throws Exception {
  int startIndex = Integer.parseInt(args[0]);
  int endIndex = Integer.parseInt(args[1]);
  var nextIndex = new AtomicInteger(startIndex);
  long startNanos = System.nanoTime();
  try (var client = PuffinClient.createBuilder(System.getenv("PUFFIN_ENDPOINTS")).build();
      var executor = Executors.newVirtualThreadPerTaskExecutor()) {
    Callable<Void> worker =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < endIndex; ) {
            // Unordered names are the worst case: each one falls into an existing page.
            String name = "payments/" + UUID.nameUUIDFromBytes(String.valueOf(index).getBytes());
            var writer = client.openWriter(name).get();
            writer.appendRecord(new byte[100]).get();
            writer.deleteLog().get();
          }
          return null;
        };
    for (var result : executor.invokeAll(Collections.nCopies(512, worker))) {
      result.get();
    }
  }
  long logsPerSecond = (endIndex - startIndex) * 1_000_000_000L / (System.nanoTime() - startNanos);
  IO.println("{\"logsPerSecond\": " + logsPerSecond + "}");
}
