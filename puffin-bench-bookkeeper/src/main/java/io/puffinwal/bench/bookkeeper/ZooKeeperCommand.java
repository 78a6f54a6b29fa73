package io.puffinwal.bench.bookkeeper;

import io.puffinwal.bench.load.command.AddressConverter;
import java.io.File;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bookkeeper zookeeper}. */
@Command(
    name = "zookeeper",
    description = "Runs one ZooKeeper server in the foreground and initializes the cluster in it.")
final class ZooKeeperCommand implements Callable<Integer> {
  private static final int TICK_MILLIS = 2000;
  private static final int UNLIMITED_CONNECTIONS = 0;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Address to listen on.")
  private InetSocketAddress address;

  @Option(names = "--directory", required = true, description = "Data directory.")
  private File directory;

  @Override
  public Integer call() throws Exception {
    ServerCnxnFactory connections = ServerCnxnFactory.createFactory(address, UNLIMITED_CONNECTIONS);
    connections.startup(new ZooKeeperServer(directory, directory, TICK_MILLIS));
    BookKeeperAdmin.initNewCluster(Configurations.createServerConfiguration(address, Map.of()));
    System.out.println(BookKeeperCommand.READY_LINE);
    connections.join();
    return 0;
  }
}
