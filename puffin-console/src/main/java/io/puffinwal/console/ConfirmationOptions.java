package io.puffinwal.console;

import java.io.Console;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The {@code --yes} flag of destructive subcommands. */
public final class ConfirmationOptions {
  @Option(
      names = {"-y", "--yes"},
      description = "Proceed without the preview and the confirmation prompt.")
  private boolean confirmed;

  /** Returns true if {@link #confirmChange} waits for the user. */
  public boolean isInteractive() {
    return !confirmed;
  }

  /**
   * Returns if {@code --yes} was given, or if the user accepts {@code preview} at the terminal.
   *
   * @throws CommandException otherwise
   */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null without a terminal.
  public void confirmChange(Supplier<String> preview) {
    if (confirmed) {
      return;
    }
    System.err.println(preview.get());
    Console console = System.console();
    if (console == null || !console.isTerminal()) {
      throw new CommandException(
          ExitCodes.USAGE, "confirmation required and no terminal is attached; pass --yes");
    }
    String answer = console.readLine("Proceed? [y/N] ");
    if (answer == null || !Set.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT))) {
      throw new CommandException("cancelled; nothing was changed");
    }
  }
}
