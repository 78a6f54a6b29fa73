import io.puffinwal.cli.proxy.ZoneProxy;

/**
 * Measures the round trip through the proxy of {@code local start --zone-rtt}. Each of args[0]
 * connections sends 8 KiB every 3 ms and waits for one byte. args[1] is the requested round trip in
 * microseconds, and args[2] a free port. Prints one line per path.
 */
void main(String[] args) throws Exception {
  int connectionCount = Integer.parseInt(args[0]);
  var roundTrip = Duration.of(Long.parseLong(args[1]), ChronoUnit.MICROS);
  int port = Integer.parseInt(args[2]);
  try (var listener = new ServerSocket(port, 1024, InetAddress.getByName(ZoneProxy.SERVER_HOST));
      var _ = ZoneProxy.start(List.of(new ZoneProxy.Route(port, 0)), 2, roundTrip)) {
    measurePath(listener, ZoneProxy.getZoneAddress(1), connectionCount);
    IO.println("direct: " + measurePath(listener, ZoneProxy.SERVER_HOST, connectionCount));
    IO.println("same zone: " + measurePath(listener, ZoneProxy.getZoneAddress(0), connectionCount));
    IO.println("other zone: " + measurePath(listener, ZoneProxy.getZoneAddress(1), connectionCount));
  }
}

static final int REQUEST_BYTES = 8192;
static final int REQUEST_COUNT = 1500;

String measurePath(ServerSocket listener, String host, int connectionCount) throws Exception {
  var results = new ArrayList<Future<long[]>>();
  try (var executor = Executors.newCachedThreadPool()) {
    for (int index = 0; index < connectionCount; index++) {
      var client = new Socket(host, listener.getLocalPort());
      Socket server = listener.accept();
      executor.submit(() -> answerRequests(server));
      results.add(executor.submit(() -> sendRequests(client)));
    }
  }
  long[] micros = results.stream().map(Future::resultNow).flatMapToLong(LongStream::of).sorted().toArray();
  return "p50=%d p99=%d p999=%d us"
      .formatted(micros[micros.length / 2], micros[micros.length / 100 * 99], micros[micros.length / 1000 * 999]);
}

Void answerRequests(Socket socket) throws IOException {
  try (socket) {
    socket.setTcpNoDelay(true);
    byte[] request = new byte[REQUEST_BYTES];
    while (socket.getInputStream().readNBytes(request, 0, REQUEST_BYTES) == REQUEST_BYTES) {
      socket.getOutputStream().write(1);
    }
  }
  return null;
}

long[] sendRequests(Socket socket) throws IOException {
  try (socket) {
    socket.setTcpNoDelay(true);
    byte[] request = new byte[REQUEST_BYTES];
    long[] micros = new long[REQUEST_COUNT];
    for (int index = 0; index < REQUEST_COUNT; index++) {
      long startNanos = System.nanoTime();
      socket.getOutputStream().write(request);
      if (socket.getInputStream().read() < 0) {
        throw new EOFException("The connection ended at request " + index);
      }
      micros[index] = (System.nanoTime() - startNanos) / 1000;
      LockSupport.parkNanos(startNanos + 3_000_000 - System.nanoTime());
    }
    return micros;
  }
}
