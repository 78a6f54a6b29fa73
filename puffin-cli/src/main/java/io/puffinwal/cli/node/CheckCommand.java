package io.puffinwal.cli.node;

import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.migration.RollingUpgradeCheck;
import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.process.StartChecks;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    description = {
      "Check a node's configuration, the certificates and secret that it names, its data directory, and this machine's memory and descriptor limits.",
      "Changes nothing and connects to nothing, so the node may be running or not yet formatted."
    },
    footer = {"%nExample:", "  puffin node check --config /etc/puffin/node.yaml.new"})
final class CheckCommand implements Callable<Integer>, ReadOnlyCommand {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOptions configOptions;
  @Mixin private OutputOptions outputOptions;

  @Option(
      names = "--full-stop",
      description =
          "Accept a cluster of an earlier release that can be upgraded only by stopping all nodes.")
  private boolean isFullStop;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = configOptions.loadConfig();
    PrintWriter stderr = spec.commandLine().getErr();
    StartChecks.listWarnings(config).forEach(warning -> stderr.println("warning: " + warning));
    StartChecks.checkNode(config);
    Optional<String> problem =
        isFullStop ? Optional.empty() : RollingUpgradeCheck.findProblem(config.dataDirectory());
    if (problem.isPresent()) {
      throw new CommandException(
          ExitCodes.FAILURE,
          "%s is valid, but node %s cannot take part in a rolling upgrade, because %s. To upgrade with downtime, stop all nodes and then start them with this version; --full-stop checks a node for that. See docs/operate/upgrading.md."
              .formatted(config.source(), config.nodeId(), problem.get()));
    }
    int ruleCount = config.accessRules().size();
    int limitCount = config.limits().maxBytesByPrefix().size();
    outputOptions.printResult(
        Map.of("nodeId", config.nodeId(), "accessRuleCount", ruleCount, "limitCount", limitCount),
        () ->
            "%s is valid: nodeId=%s accessRuleCount=%d limitCount=%d"
                .formatted(config.source(), config.nodeId(), ruleCount, limitCount));
    return ExitCodes.SUCCESS;
  }
}
