package io.puffinwal.bench.load.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.puffinwal.bench.load.driver.InMemoryDriver;
import io.puffinwal.bench.load.floor.EchoServer;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Timeout(120)
@Tag("slow")
class BenchmarkRunnerTest {
  @TempDir Path directory;

  /** Child processes start this class. */
  @Command
  static final class InMemoryCommand implements Callable<Integer> {
    @Spec CommandSpec command;
    @Mixin RunOptions options;
    @Mixin OutputOptions output;

    @Option(names = "--fault")
    InMemoryDriver.Fault fault = InMemoryDriver.Fault.NONE;

    public static void main(String[] arguments) {
      System.exit(createCommandLine(new InMemoryCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
      return new BenchmarkRunner(command, options, "memory", () -> new InMemoryDriver(fault))
          .runBenchmark(output);
    }
  }

  @Test
  void mergeReproducesTheResultOfChildProcesses() throws IOException {
    Path report = directory.resolve("report.html");

    JsonNode run =
        runBenchmark(
            ExitCodes.SUCCESS, "--processes", "2", "--result-directory", directory.toString());
    JsonNode merged =
        executeCommand(
            new MergeCommand(),
            ExitCodes.SUCCESS,
            List.of(directory.toString(), "--html", report.toString()));

    assertThat(run.at("/latencyMs/count").asLong()).isBetween(900L, 1_100L);
    assertThat(run.get("excludedWarmUpSeconds").asInt()).isEqualTo(1);
    assertThat(merged).isEqualTo(run);
    assertThat(report).content().contains("\"ackedCount\"");
  }

  @Test
  void violationFailsTheCommand() throws IOException {
    JsonNode run = runBenchmark(ExitCodes.FAILURE, "--fault", "ALTER_RECORD");

    assertThat(run.get("violationCount").asInt()).isEqualTo(10);
  }

  @Test
  void floorReportsBothProbesAndRemovesItsFile() throws IOException {
    JsonNode floor =
        executeCommand(
            new FloorCommand(),
            ExitCodes.SUCCESS,
            List.of("--directory", directory.toString(), "--duration", "50ms"));

    assertThat(floor.at("/roundTripMs/p50").asDouble()).isPositive();
    assertThat(floor.at("/syncedWriteMs/p50").asDouble()).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void loadedFloorReportsEveryScheduledWrite() throws IOException {
    JsonNode floor =
        executeCommand(
            new FloorCommand(),
            ExitCodes.SUCCESS,
            List.of("--byte-rate=1MB", "--interval=2ms", "--warm-up=20ms", "--duration=100ms"));

    assertThat(floor.at("/writeBytes").asInt()).isEqualTo(2000);
    assertThat(floor.at("/quorumMs/count").asInt()).isEqualTo(50);
    assertThat(floor.at("/peerMs")).hasSize(3);
  }

  @Test
  void tcpBaselineSendsTheWorkloadsBytesAndNeedsTwoZones() throws IOException {
    try (var server = new EchoServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      String peer = "--peer=127.0.0.1:" + server.getAddress().getPort();
      executeCommand(
          new TcpCommand(),
          ExitCodes.SUCCESS,
          List.of(
              peer,
              peer,
              peer,
              "--logs=10",
              "--rate=2000",
              "--duration=3s",
              "--warm-up=0s",
              "--outage=0:1-3",
              "--outage=1:2-3",
              "--result-directory=" + directory));
    }

    JsonNode merged =
        executeCommand(
            new MergeCommand(),
            ExitCodes.SUCCESS,
            List.of(directory.toString(), "--phase-start=1,2"));

    assertThat(merged.at("/totals/acked_bytes").asLong()).isEqualTo(2 * 2000 * 1024);
    assertThat(merged.at("/phases"))
        .extracting(phase -> phase.at("/latencyMs/count").asInt())
        .containsExactly(2000, 2000, 2000);
    assertThat(merged.at("/phases/1/latencyMs/max").asDouble()).isFinite();
    assertThat(merged.at("/phases/2/latencyMs/p50").asText()).isEqualTo("Infinity");
  }

  private static JsonNode runBenchmark(int expectedExitCode, String... flags) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("--logs=10", "--rate=1000", "--duration=1s", "--warm-up=1s"));
    arguments.addAll(List.of(flags));
    return executeCommand(new InMemoryCommand(), expectedExitCode, arguments);
  }

  private static JsonNode executeCommand(Object command, int expectedExitCode, List<String> flags)
      throws IOException {
    List<String> arguments = new ArrayList<>(flags);
    arguments.add("--output=json");
    var stdout = new StringWriter();
    int exitCode =
        createCommandLine(command)
            .setOut(new PrintWriter(stdout))
            .execute(arguments.toArray(String[]::new));
    assertThat(exitCode).isEqualTo(expectedExitCode);
    return new ObjectMapper().readTree(stdout.toString());
  }

  private static CommandLine createCommandLine(Object command) {
    return new CommandLine(command).setCaseInsensitiveEnumValuesAllowed(true);
  }
}
