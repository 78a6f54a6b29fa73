package io.puffinwal.cli.admin;

import io.puffinwal.console.CommandException;
import io.puffinwal.console.Polling;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.server.admin.MoveProgress;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The {@code --wait} flag of the subcommands that move partitions. */
public final class MoveWaitOptions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description =
          "Exit with 1 if the moves take longer; they continue in the background. Default: no limit.")
  private Duration waitTimeout = Polling.UNBOUNDED;

  private String lastProgressText = "";
  private List<String> nodeIdsWithoutSpace = List.of();

  /** Returns when the moves are complete. Prints each change of progress to stderr. */
  public void waitForMoves(Supplier<MoveProgress> progress) {
    if (!Polling.waitUntil(() -> printProgress(progress.get()), waitTimeout, POLL_INTERVAL)) {
      throw new CommandException(
          "not complete within --wait %s. The moves continue; repeat the command to follow them."
              .formatted(Units.formatDuration(waitTimeout)));
    }
  }

  /** Returns the last {@link MoveProgress#nodeIdsWithoutSpace}. */
  public List<String> getNodeIdsWithoutSpace() {
    return nodeIdsWithoutSpace;
  }

  private boolean printProgress(MoveProgress progress) {
    nodeIdsWithoutSpace = progress.nodeIdsWithoutSpace();
    String text =
        "Partitions: %d to move, %d joining, %d copying history (%d records left)"
            .formatted(
                progress.pendingMoveCount(),
                progress.joiningCount(),
                progress.historyPartitionCount(),
                progress.missingRecordCount());
    if (!progress.unhealthyNodeIds().isEmpty()) {
      text +=
          ". Waiting until these nodes are healthy or drained: "
              + String.join(", ", progress.unhealthyNodeIds());
    }
    if (progress.pendingMoveCount() > 0 && !nodeIdsWithoutSpace.isEmpty()) {
      text +=
          ". These nodes lack the space for further partitions, so truncate logs or add nodes: "
              + String.join(", ", nodeIdsWithoutSpace);
    }
    if (!progress.isComplete() && !text.equals(lastProgressText)) {
      System.err.println(text);
      lastProgressText = text;
    }
    return progress.isComplete();
  }
}
