package io.puffinwal.cli.consumer;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ConfirmationOptions;
import io.puffinwal.console.ExitCodes;
import java.util.Map;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "drop",
    description = "Remove a consumer and its cursors, so that nodes release the records it holds.",
    footer = {"%nExample:", "  puffin consumer drop warehouse --yes"})
final class DropCommand implements Runnable {
  @Parameters(paramLabel = "NAME", description = "The consumer's name.")
  private String name;

  @Mixin private ClientOptions clientOptions;
  @Mixin private ConfirmationOptions confirmationOptions;

  @Override
  public void run() {
    try (PuffinClient client = clientOptions.createClientBuilder().build()) {
      confirmationOptions.confirmChange(
          () ->
              "This stops consumer '%s', removes its cursors and releases %s truncated records that it has not committed."
                  .formatted(name, formatHeldCount(client)));
      client.dropConsumer(name).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnavailableException cause) {
        throw new CommandException(
            ExitCodes.OUTCOME_UNKNOWN,
            "the drop may or may not have taken effect; check with 'consumer list'. "
                + cause.getMessage());
      }
      throw e;
    }
    clientOptions.printResult(Map.of("dropped", name), () -> "Dropped consumer '" + name + "'.");
  }

  /** An unavailable or unreadable log must not prevent the drop. */
  private String formatHeldCount(PuffinClient client) {
    try {
      return Long.toString(
          client.listConsumerCursors(name).join().stream()
              .mapToLong(ConsumerCursor::getHeldRecordCount)
              .sum());
    } catch (CompletionException e) {
      if (e.getCause() instanceof ConsumerExpiredException) {
        return "0";
      } else if (e.getCause() instanceof UnavailableException
          || e.getCause() instanceof RequestRefusedException) {
        return "all";
      }
      throw e;
    }
  }
}
