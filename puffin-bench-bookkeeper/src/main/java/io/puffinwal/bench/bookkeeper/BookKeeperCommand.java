package io.puffinwal.bench.bookkeeper;

import io.puffinwal.bench.load.command.MergeCommand;
import io.puffinwal.console.CommandException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The root of {@code bench/bookkeeper}. */
@Command(
    name = "bookkeeper",
    description = "Runs Apache BookKeeper under the load generator of 'puffin bench'.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    subcommands = {
      ZooKeeperCommand.class,
      BookieCommand.class,
      RunCommand.class,
      MergeCommand.class
    })
public final class BookKeeperCommand {
  /** Printed to stdout by a server once it serves. */
  static final String READY_LINE = "ready";

  public static void main(String[] arguments) {
    var commandLine =
        new CommandLine(new BookKeeperCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (exception, command, _) -> {
                  if (exception instanceof CommandException expected) {
                    command.getErr().println("error: " + expected.getMessage());
                    return expected.getExitCode();
                  }
                  throw exception;
                });
    System.exit(commandLine.execute(arguments));
  }
}
