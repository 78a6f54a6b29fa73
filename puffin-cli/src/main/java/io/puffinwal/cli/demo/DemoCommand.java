package io.puffinwal.cli.demo;

import io.puffinwal.cli.fault.DataDirectories;
import io.puffinwal.cli.local.LocalCluster;
import io.puffinwal.cli.local.LocalClusterSpec;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs {@link DemoScenario} on a temporary cluster. */
@Command(
    name = "demo",
    description = {
      "Kill a writer and a zone under load, take over, and verify every record.",
      "Runs a temporary three-zone cluster as separate processes, and removes it afterwards."
    },
    subcommands = DemoWriterCommand.class)
public final class DemoCommand implements Callable<Integer> {
  private static final long NODE_CAPACITY_BYTES = 512L << 20;

  @Option(
      names = "--directory",
      paramLabel = "PATH",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Where to create the temporary directory. Default: ${DEFAULT-VALUE}.")
  private Path parentDirectory;

  @Mixin private OutputOptions outputOptions;

  private volatile boolean hasFailed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(parentDirectory, "puffin-demo-");
    LocalCluster cluster =
        LocalCluster.create(
            directory, LocalClusterSpec.createDefault().withNodeCapacityBytes(NODE_CAPACITY_BYTES));
    // The optimizing compiler would use a third of the demo's CPU time for no gain in so short a
    // run.
    cluster.setNodeJvmOptions(List.of("-XX:TieredStopAtLevel=1"));
    // A hook also runs after Ctrl-C.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> removeCluster(cluster)));
    try {
      DemoSummary summary = new DemoScenario(cluster).runScenario();
      outputOptions.printResult(summary, summary::formatTable);
      return ExitCodes.SUCCESS;
    } catch (IOException | RuntimeException e) {
      hasFailed = true;
      throw e;
    }
  }

  private void removeCluster(LocalCluster cluster) {
    boolean keepsFiles = hasFailed;
    cluster.close();
    Path directory = cluster.getLayout().getDirectory();
    if (keepsFiles) {
      System.err.println("The cluster's logs and data remain in " + directory);
      return;
    }
    try {
      DataDirectories.deleteContents(directory);
      Files.delete(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
