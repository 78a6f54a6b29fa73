package io.puffinwal.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The root of the {@code puffin} command. */
@Command(name = "puffin", mixinStandardHelpOptions = true)
public final class PuffinCommand {
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PuffinCommand()).execute(arguments));
  }
}
