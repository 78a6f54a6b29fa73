package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.floor.DiskProbe;
import io.puffinwal.bench.load.floor.EchoServer;
import io.puffinwal.bench.load.floor.NetworkProbe;
import io.puffinwal.bench.load.result.Percentiles;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.Table;
import io.puffinwal.console.UnitConverters;
import io.puffinwal.protocol.text.Units;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench floor}. */
@Command(
    name = "floor",
    description =
        "Measures a bare TCP round trip and a synced direct-I/O write. An append needs one of each.",
    footer = "%nExample:%n  puffin bench floor --directory /var/lib/puffin --peer host-b1:7999")
final class FloorCommand implements Runnable {
  record Floor(Percentiles roundTripMs, Percentiles syncedWriteMs, long writeBytes) {}

  @Mixin private OutputOptions output;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Directory for a temporary 64 MiB file. Default: the current one.")
  private Path directory = Path.of(".");

  @Option(
      names = "--peer",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "Address of 'bench echo' on another machine. Default: a loopback server in this process.")
  private @Nullable InetSocketAddress peer;

  @Option(
      names = "--write-size",
      paramLabel = "SIZE",
      converter = UnitConverters.ByteSize.class,
      description = "Size of each write. Default: 128KiB.")
  private long writeBytes = 128 << 10;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = UnitConverters.TimeSpan.class,
      description = "Length of each probe. Default: 2s.")
  private Duration duration = Duration.ofSeconds(2);

  @Override
  public void run() {
    if (writeBytes == 0
        || writeBytes % DiskProbe.ALIGNMENT_BYTES != 0
        || writeBytes > DiskProbe.MAX_WRITE_BYTES) {
      throw RunOptions.createUsageError(
          "--write-size is %d bytes; expected a multiple of 4KiB up to 16MiB"
              .formatted(writeBytes));
    }
    try {
      var floor =
          new Floor(
              measureRoundTrips(),
              DiskProbe.measureWrites(directory, (int) writeBytes, duration),
              writeBytes);
      Table table = SummaryPrinter.createPercentileTable();
      SummaryPrinter.addPercentiles(table, "TCP round trip, 1KiB", floor.roundTripMs());
      SummaryPrinter.addPercentiles(
          table, "synced write, " + Units.formatByteSize(writeBytes), floor.syncedWriteMs());
      output.printResult(floor, () -> table);
    } catch (IOException exception) {
      throw SummaryPrinter.convertException(exception);
    }
  }

  private Percentiles measureRoundTrips() throws IOException {
    if (peer != null) {
      return NetworkProbe.measureRoundTrips(peer, duration);
    }
    try (var server = new EchoServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      return NetworkProbe.measureRoundTrips(server.getAddress(), duration);
    }
  }
}
