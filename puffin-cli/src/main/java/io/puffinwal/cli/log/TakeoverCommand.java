package io.puffinwal.cli.log;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ConfirmationOptions;
import io.puffinwal.console.ExitCodes;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;

/** A subcommand that fences the log's owner, after a preview and a confirmation. */
abstract class TakeoverCommand extends SingleLogCommand {
  @Mixin private ConfirmationOptions confirmationOptions;
  @Mixin private EpochOptions epochOptions;

  final LogWriter confirmAndOpenWriter(PuffinClient client, Supplier<String> effect) {
    confirmationOptions.confirmChange(
        () -> "This fences the current writer of log '%s' and %s.".formatted(name, effect.get()));
    try {
      return epochOptions.openWriter(client, name);
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnavailableException cause) {
        throw new CommandException(
            ExitCodes.OUTCOME_UNKNOWN,
            "the writer of log '%s' may or may not be fenced; repeat the command. %s"
                .formatted(name, cause.getMessage()));
      }
      throw e;
    }
  }

  /**
   * Returns the log's range without fencing. Empty if the query times out, which an interrupted
   * takeover can cause until the next takeover.
   */
  final Optional<LogRange> queryRange(PuffinClient client) {
    try {
      return Optional.of(client.openReader(name).getRange().join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnavailableException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Waits for a change that may take effect even if {@code future} fails. */
  static void waitForChange(CompletableFuture<Void> future) {
    try {
      future.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof PuffinException cause) {
        throw new CommandException(
            ExitCodes.OUTCOME_UNKNOWN,
            "the change may or may not have taken effect; check with 'log describe'. "
                + cause.getMessage());
      }
      throw e;
    }
  }
}
