package io.puffinwal.server.metadata;

import io.puffinwal.testing.LoopbackSubnets;
import java.util.Map;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;

/** Starts standalone ZooKeeper servers in the test's JVM. */
public final class ZooKeeperServers {
  private static final int CLIENT_PORT = 19181;
  private static final int TICK_MILLIS = 250;

  private ZooKeeperServers() {}

  /** The server omits fsync, which on a busy disk can exceed the store's operation timeout. */
  public static TestingServer startServer() throws Exception {
    String host = LoopbackSubnets.choosePrefix() + 1;
    Map<String, Object> properties = Map.of("clientPortAddress", host, "forceSync", "no");
    return new TestingServer(
        new InstanceSpec(null, CLIENT_PORT, -1, -1, true, -1, TICK_MILLIS, -1, properties, host),
        true);
  }
}
