package io.puffinwal.bench.bookkeeper;

import io.puffinwal.bench.load.command.AddressConverter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.bookkeeper.common.component.ComponentStarter;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.server.Main;
import org.apache.bookkeeper.server.conf.BookieConfiguration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bookkeeper bookie}. */
@Command(name = "bookie", description = "Runs one bookie in the foreground.")
final class BookieCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "Address to advertise. A loopback address binds to loopback, any other to all interfaces.")
  private InetSocketAddress address;

  @Option(
      names = "--zookeeper",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Address of ZooKeeper.")
  private InetSocketAddress zooKeeper;

  @Option(names = "--zone", required = true, description = "Zone name, of letters and digits.")
  private String zone;

  @Option(names = "--directory", required = true, description = "Data directory.")
  private Path directory;

  @Option(names = "--journals", description = "Number of journals. Default: 1.")
  private int journalCount = 1;

  @Option(names = "--ledger-directories", description = "Number of ledger directories. Default: 2.")
  private int ledgerDirectoryCount = 2;

  @Option(
      names = "--property",
      paramLabel = "KEY=VALUE",
      description = "Overrides a bookie setting. Repeatable.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Override
  public Integer call() throws Exception {
    ServerConfiguration configuration =
        Configurations.createServerConfiguration(zooKeeper, overrides)
            .setBookieId(OnePerZonePolicy.formatBookieId(zone, address))
            .setAdvertisedAddress(address.getHostString())
            .setBookiePort(address.getPort())
            .setJournalDirsName(listDirectories("journal-", journalCount))
            .setLedgerDirNames(listDirectories("ledgers-", ledgerDirectoryCount));
    if (address.getAddress().isLoopbackAddress()) {
      configuration.setListeningInterface("lo");
    }
    Future<Void> termination =
        ComponentStarter.startComponent(
            Main.buildBookieServer(new BookieConfiguration(configuration)));
    System.out.println(BookKeeperCommand.READY_LINE);
    termination.get();
    return 0;
  }

  private String[] listDirectories(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> directory.resolve(prefix + index).toString())
        .toArray(String[]::new);
  }
}
