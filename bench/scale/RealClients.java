import com.fasterxml.jackson.databind.ObjectMapper;
import io.puffinwal.client.internal.core.ClientCore;
import io.puffinwal.runtime.transport.NettyRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Runs all clients of count_real.py in one process. Prints one JSON line per phase. */
final class RealClients implements CustomerWorkload.Environment {
  private final List<String> endpoints = List.of(System.getenv("PUFFIN_ENDPOINTS").split(","));
  private final ClientCounters counters;

  RealClients() {
    // `puffin local` lists the nodes in the order a1, b1, c1, a2, and so on.
    Map<String, Integer> zoneIndexByAddress = new HashMap<>();
    endpoints.forEach(address -> zoneIndexByAddress.put(address, zoneIndexByAddress.size() % 3));
    counters = new ClientCounters(zoneIndexByAddress);
  }

  public static void main(String[] arguments) throws IOException {
    var environment = new RealClients();
    new CustomerWorkload(new Options(arguments), environment, environment.counters).runPhases();
    // The connections stay open until the caller has sampled the nodes.
    System.in.read();
    System.exit(0);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void sleepFor(Duration duration) {
    LockSupport.parkNanos(duration.toNanos());
  }

  @Override
  public List<ClientCore.Transport> createTransports(
      int zoneIndex, String writerRole, String readerRole) {
    return Stream.of(writerRole, readerRole)
        .map(
            role -> {
              NettyRuntime runtime = NettyRuntime.start(role, null, Throwable::printStackTrace);
              return new ClientCore.Transport(
                  runtime, counters.wrapNetwork(runtime, role, zoneIndex), runtime::close);
            })
        .toList();
  }

  @Override
  public List<String> listEndpoints() {
    return endpoints.subList(0, 3);
  }

  @Override
  public void reportPhase(Map<String, Object> result) {
    try {
      System.out.println(new ObjectMapper().writeValueAsString(result));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
