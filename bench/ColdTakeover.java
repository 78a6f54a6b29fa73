import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;

/**
 * Takes over the logs that the previous run has left open, and exits without closing them. Prints
 * the milliseconds from the order until the last log has committed a record.
 *
 * <p>Arguments: the log count; the seconds between the build of the client and the order; whether
 * it warms up meanwhile; the number of takeovers, of which the last one is printed.
 */
void main(String[] args) throws InterruptedException {
  int logCount = Integer.parseInt(args[0]);
  Duration lead = Duration.ofSeconds(Long.parseLong(args[1]));
  PuffinClient client = createClient();
  long buildNanos = System.nanoTime();
  if (Boolean.parseBoolean(args[2])) {
    client.prepareTakeovers("scratch/", lead).join();
  } else {
    Thread.sleep(lead);
  }
  long orderNanos = 0;
  long commitNanos = 0;
  long leadMillis = (System.nanoTime() - buildNanos) / 1_000_000;
  for (int round = 0; round < Integer.parseInt(args[3]); round++) {
    orderNanos = System.nanoTime();
    List<CompletableFuture<LogWriter>> takeovers = new ArrayList<>();
    for (int index = 0; index < logCount; index++) {
      takeovers.add(client.openWriter("cold/" + index).thenCompose(writer -> appendRecord(writer)));
    }
    takeovers.forEach(CompletableFuture::join);
    commitNanos = System.nanoTime();
    takeovers.stream()
        .map(CompletableFuture::join)
        .map(writer -> writer.truncateLog(writer.getSettledEndSequence()))
        .toList()
        .forEach(CompletableFuture::join);
  }
  IO.println("leadMs=%d takeoverMs=%d".formatted(leadMillis, (commitNanos - orderNanos) / 1_000_000));
  System.exit(0);
}

CompletableFuture<LogWriter> appendRecord(LogWriter writer) {
  return writer.appendRecord(new byte[1024]).thenApply(_ -> writer);
}

PuffinClient createClient() {
  return PuffinClient.createBuilder(System.getenv("PUFFIN_ENDPOINTS"))
      .setZone("a")
      .setTlsFiles(
          Path.of(System.getenv("PUFFIN_TLS_CERTIFICATE")),
          Path.of(System.getenv("PUFFIN_TLS_KEY")),
          Path.of(System.getenv("PUFFIN_TLS_CA")))
      .build();
}
