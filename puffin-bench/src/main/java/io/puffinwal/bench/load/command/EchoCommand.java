package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.floor.EchoServer;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.UnitConverters;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bench echo}. */
@Command(
    name = "echo",
    description =
        "Answers the network probes of 'bench tcp' and 'bench floor --peer' for a limited time.")
final class EchoCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Address to listen on.")
  private InetSocketAddress address;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = UnitConverters.TimeSpan.class,
      description = "Time until it exits. Default: 60s.")
  private Duration duration = Duration.ofMinutes(1);

  @Override
  public Integer call() throws InterruptedException {
    try (var server = new EchoServer(address)) {
      System.err.println("Listening on " + server.getAddress());
      Thread.sleep(duration);
      return ExitCodes.SUCCESS;
    } catch (IOException exception) {
      throw new CommandException(
          "Cannot listen on %s: %s".formatted(address, exception.getMessage()));
    }
  }
}
