package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.driver.DiscardingDriver;
import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.console.OutputOptions;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * Measures the generator alone, with the flags of {@code bench run}.
 *
 * <pre>{@code
 * mvn -q -Dquick -pl puffin-bench -am test-compile
 * bin/java-server @conf/jvm/common.options @conf/jvm/server.options \
 *   -cp puffin-bench/target/test-classes:build/lib/\* \
 *   io.puffinwal.bench.load.command.GeneratorBenchmark --rate 1200000
 * }</pre>
 */
@Command
public final class GeneratorBenchmark implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin RunOptions options;
  @Mixin OutputOptions output;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new GeneratorBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    options.overrides.put("finalCheck.logFraction", "0");
    Workload workload = options.loadWorkload();
    long readerCount = Math.round(workload.logs * workload.tailing.logFraction);
    return new BenchmarkRunner(command, options, "discard", () -> new DiscardingDriver(readerCount))
        .runBenchmark(output);
  }
}
