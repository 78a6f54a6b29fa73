package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.floor.QuorumProbe;
import io.puffinwal.bench.load.floor.TcpBaseline;
import io.puffinwal.bench.load.generator.LoadProcess;
import io.puffinwal.bench.load.generator.RunPlan;
import io.puffinwal.bench.load.generator.TrafficPlan;
import io.puffinwal.bench.load.result.ResultLine;
import io.puffinwal.bench.load.result.ResultWriter;
import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.console.OutputOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code bench tcp}. */
@Command(
    name = "tcp",
    description =
        "Sends a workload's bytes over bare TCP to three 'bench echo' servers, one write per millisecond, and times each write until two have answered.",
    footer =
        "%nExample:%n  puffin bench tcp --peer a1:7999,b1:7999,c1:7999 --rate 12000 --outage 0:5-15")
final class TcpCommand implements Callable<Integer> {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(1);

  @Spec private CommandSpec command;
  @Mixin private OutputOptions output;
  @Mixin private RunOptions options;

  @Option(
      names = "--peer",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "One echo server in each of the three zones.")
  private List<InetSocketAddress> peers;

  @Option(
      names = "--outage",
      paramLabel = "ZONE:START-END",
      converter = OutageConverter.class,
      description =
          "Sends nothing to the zone with that index between those seconds, and so waits for both others. Repeatable.")
  private List<TcpBaseline.Outage> outages = new ArrayList<>();

  static final class OutageConverter implements ITypeConverter<TcpBaseline.Outage> {
    @Override
    public TcpBaseline.Outage convert(String text) {
      Matcher match = Pattern.compile("([0-2]):(\\d{1,6})-(\\d{1,6})").matcher(text);
      if (!match.matches() || Integer.parseInt(match.group(2)) > Integer.parseInt(match.group(3))) {
        throw new TypeConversionException(
            "'%s' is not a zone index from 0 to 2 and a range of seconds, such as 0:20-50"
                .formatted(text));
      }
      return new TcpBaseline.Outage(
          Integer.parseInt(match.group(1)),
          Integer.parseInt(match.group(2)),
          Integer.parseInt(match.group(3)));
    }
  }

  @Override
  public Integer call() throws InterruptedException {
    if (peers.size() != QuorumProbe.PEER_COUNT) {
      throw RunOptions.createUsageError(
          "--peer names %d addresses; expected three".formatted(peers.size()));
    }
    return new BenchmarkRunner(command, options, "tcp", /* hasProgress= */ false, this::sendTraffic)
        .runBenchmark(output);
  }

  private void sendTraffic(
      RunPlan plan,
      LoadProcess.Settings settings,
      ResultWriter results,
      BenchmarkRunner.StartTimeSource startTimeSource)
      throws IOException, InterruptedException {
    Workload workload = plan.getWorkload();
    if (workload.closedLoop) {
      throw RunOptions.createUsageError(
          "closedLoop is true; 'bench tcp' needs a workload with a rate");
    }
    var baseline =
        new TcpBaseline(
            new TrafficPlan(plan, settings.processIndex()),
            QuorumProbeOptions.createSchedule(
                0, WRITE_INTERVAL, workload.warmUp, workload.duration),
            settings.processIndex() * QuorumProbe.PEER_COUNT / options.getProcessCount(),
            outages);
    Instant startTime = startTimeSource.awaitStartTime();
    results.addLine(new ResultLine.Start(startTime.toEpochMilli()));
    baseline.measureWrites(peers, startTime, results.getThreadBuffer());
    results.finishResults();
  }
}
