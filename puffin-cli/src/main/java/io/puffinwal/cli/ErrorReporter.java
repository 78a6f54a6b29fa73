package io.puffinwal.cli;

import io.puffinwal.backup.BackupException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.restore.RestoreException;
import io.puffinwal.server.metadata.ClusterOperationException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Maps exceptions to a diagnostic on stderr and an exit code. */
final class ErrorReporter {
  private ErrorReporter() {}

  static int reportUsageError(ParameterException exception, String[] arguments) {
    CommandLine commandLine = exception.getCommandLine();
    PrintWriter stderr = commandLine.getErr();
    stderr.println("error: " + exception.getMessage());
    if (!UnmatchedArgumentException.printSuggestions(exception, stderr)
        && !commandLine.getSubcommands().isEmpty()) {
      commandLine.usage(stderr);
    } else {
      stderr.printf("Run '%s --help' for usage.%n", commandLine.getCommandSpec().qualifiedName());
    }
    return ExitCodes.USAGE;
  }

  /** Prints a stack trace only for an exception that indicates a bug. */
  static int reportFailure(Throwable exception, CommandLine commandLine) {
    Throwable cause = exception.getCause();
    if (cause != null
        && (exception instanceof CompletionException
            || exception instanceof ExecutionException
            || exception instanceof UncheckedIOException)) {
      return reportFailure(cause, commandLine);
    }
    PrintWriter stderr = commandLine.getErr();
    return switch (exception) {
      case CommandException e -> printError(stderr, e.getMessage(), e.getExitCode());
      case OutcomeUnknownException e ->
          printError(stderr, e.getMessage(), ExitCodes.OUTCOME_UNKNOWN);
      case PuffinException e -> printError(stderr, e.getMessage(), ExitCodes.FAILURE);
      case BackupException e -> printError(stderr, e.getMessage(), ExitCodes.FAILURE);
      case RestoreException e -> printError(stderr, e.getMessage(), ExitCodes.FAILURE);
      case ClusterOperationException e ->
          printError(
              stderr,
              e.getMessage(),
              e.isOutcomeUnknown() ? ExitCodes.OUTCOME_UNKNOWN : ExitCodes.FAILURE);
      case IllegalArgumentException e -> printError(stderr, e.getMessage(), ExitCodes.USAGE);
      // The consumer of stdout, such as "head", has exited and needs no diagnostic.
      case IOException e when "Broken pipe".equals(e.getMessage()) -> ExitCodes.FAILURE;
      // The message of this type is only a path.
      case FileSystemException e ->
          printError(
              stderr, e.getClass().getSimpleName() + ": " + e.getMessage(), ExitCodes.FAILURE);
      case IOException e -> printError(stderr, e.getMessage(), ExitCodes.FAILURE);
      default -> {
        stderr.print("error: ");
        exception.printStackTrace(stderr);
        yield ExitCodes.FAILURE;
      }
    };
  }

  private static int printError(PrintWriter stderr, @Nullable String message, int exitCode) {
    stderr.println("error: " + message);
    return exitCode;
  }
}
