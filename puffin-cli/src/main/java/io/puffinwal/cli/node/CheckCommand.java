package io.puffinwal.cli.node;

import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.process.StartChecks;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "check",
    description = {
      "Check a node's configuration, the certificates and secret that it names, its data directory, and this machine's memory and descriptor limits.",
      "Changes nothing and connects to nothing, so the node may be running or not yet formatted."
    },
    footer = {"%nExample:", "  puffin node check --config /etc/puffin/node.yaml.new"})
final class CheckCommand implements Callable<Integer>, ReadOnlyCommand {
  @Mixin private ConfigOptions configOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = configOptions.loadConfig();
    StartChecks.checkNode(config);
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
