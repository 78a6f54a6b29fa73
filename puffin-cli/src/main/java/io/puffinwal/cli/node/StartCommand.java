package io.puffinwal.cli.node;

import io.puffinwal.cli.dns.FallbackResolverProvider;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.migration.ReleaseMigration;
import io.puffinwal.server.metadata.NodeSupersededException;
import io.puffinwal.server.process.NodeSupervisor;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "start",
    description = {
      "Run a storage node in the foreground.",
      "Never formats a data directory. SIGTERM stops the node cleanly."
    },
    footer = {"%nExample:", "  puffin node start --config /etc/puffin/node.yaml"})
final class StartCommand implements Callable<Integer> {
  @Mixin private ConfigOptions configOptions;

  @Override
  public Integer call() throws IOException {
    FallbackResolverProvider.enableFallback();
    Optional<Throwable> failure =
        NodeSupervisor.runUntilShutdown(
            configOptions::loadConfig, WarmUp::exerciseRequestPaths, new ReleaseMigration());
    if (failure.isPresent()) {
      throw new CommandException(
          failure.get() instanceof NodeSupersededException
              ? ExitCodes.SUPERSEDED
              : ExitCodes.FAILURE,
          "the node stopped: " + failure.get().getMessage());
    }
    return ExitCodes.SUCCESS;
  }
}
