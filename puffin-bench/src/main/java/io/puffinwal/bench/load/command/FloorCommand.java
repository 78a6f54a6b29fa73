package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.floor.DiskProbe;
import io.puffinwal.bench.load.floor.EchoServer;
import io.puffinwal.bench.load.floor.NetworkProbe;
import io.puffinwal.bench.load.floor.QuorumProbe;
import io.puffinwal.bench.load.result.Percentiles;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.Table;
import io.puffinwal.console.UnitConverters;
import io.puffinwal.protocol.text.Units;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench floor}. */
@Command(
    name = "floor",
    description =
        "Measures a bare TCP round trip and a synced direct-I/O write. An append needs one of each.",
    footer = {
      "%nExamples:",
      "  puffin bench floor --directory /var/lib/puffin --peer host-b1:7999",
      "  puffin bench floor --byte-rate 12MB --peer a1:7999,b1:7999,c1:7999"
    })
final class FloorCommand implements Callable<Integer> {
  record Floor(Percentiles roundTripMs, Percentiles syncedWriteMs, long writeBytes) {}

  @Mixin private OutputOptions output;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Directory for a temporary 64 MiB file. Default: the current one.")
  private Path directory = Path.of(".");

  @Option(
      names = "--peer",
      split = ",",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "Address of 'bench echo' on another machine; three with --byte-rate. Default: a loopback server in this process.")
  private List<InetSocketAddress> peers = new ArrayList<>();

  @Option(
      names = "--write-size",
      paramLabel = "SIZE",
      converter = UnitConverters.ByteSize.class,
      description = "Size of each disk write. Default: 128KiB.")
  private long writeBytes = 128 << 10;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = UnitConverters.TimeSpan.class,
      description = "Length of each probe. Default: 2s.")
  private Duration duration = Duration.ofSeconds(2);

  @ArgGroup(exclusive = false)
  private @Nullable QuorumProbeOptions load;

  @Override
  public Integer call() throws InterruptedException {
    int peerCount = load == null ? 1 : QuorumProbe.PEER_COUNT;
    if (!peers.isEmpty() && peers.size() != peerCount) {
      throw RunOptions.createUsageError(
          "--peer names %d addresses; expected three with --byte-rate, otherwise one"
              .formatted(peers.size()));
    }
    try (var loopback =
        peers.isEmpty()
            ? new EchoServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            : null) {
      List<InetSocketAddress> addresses =
          loopback == null ? peers : Collections.nCopies(peerCount, loopback.getAddress());
      if (load == null) {
        printIdleFloor(addresses.getFirst());
      } else {
        printLoadedFloor(addresses, load.createSchedule(duration));
      }
      return ExitCodes.SUCCESS;
    } catch (IOException exception) {
      throw SummaryPrinter.convertException(exception);
    }
  }

  private void printIdleFloor(InetSocketAddress peer) throws IOException {
    if (writeBytes == 0
        || writeBytes % DiskProbe.ALIGNMENT_BYTES != 0
        || writeBytes > DiskProbe.MAX_WRITE_BYTES) {
      throw RunOptions.createUsageError(
          "--write-size is %d bytes; expected a multiple of 4KiB up to 16MiB"
              .formatted(writeBytes));
    }
    var floor =
        new Floor(
            NetworkProbe.measureRoundTrips(peer, duration),
            DiskProbe.measureWrites(directory, (int) writeBytes, duration),
            writeBytes);
    Table table = SummaryPrinter.createPercentileTable();
    SummaryPrinter.addPercentiles(table, "TCP round trip, 1KiB", floor.roundTripMs());
    SummaryPrinter.addPercentiles(
        table, "synced write, " + Units.formatByteSize(writeBytes), floor.syncedWriteMs());
    output.printResult(floor, () -> table);
  }

  private void printLoadedFloor(List<InetSocketAddress> addresses, QuorumProbe.Schedule schedule)
      throws IOException, InterruptedException {
    QuorumProbe.Result result = QuorumProbe.measureWrites(addresses, schedule);
    Table table = SummaryPrinter.createPercentileTable();
    SummaryPrinter.addPercentiles(
        table, "two of three, " + Units.formatByteSize(result.writeBytes()), result.quorumMs());
    table.addRow("  worst 10 s", "", result.worstWindowP99Ms(), "", "", "");
    for (int index = 0; index < addresses.size(); index++) {
      InetSocketAddress address = addresses.get(index);
      SummaryPrinter.addPercentiles(
          table, address.getHostString() + ":" + address.getPort(), result.peerMs().get(index));
    }
    output.printResult(result, () -> table);
  }
}
