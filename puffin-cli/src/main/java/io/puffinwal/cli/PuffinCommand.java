package io.puffinwal.cli;

import io.puffinwal.bench.load.command.BenchCommand;
import io.puffinwal.cli.backup.BackupCommand;
import io.puffinwal.cli.certificate.CertificateCommand;
import io.puffinwal.cli.cluster.ClusterCommand;
import io.puffinwal.cli.consumer.ConsumerCommand;
import io.puffinwal.cli.demo.DemoCommand;
import io.puffinwal.cli.fault.VerifyCommand;
import io.puffinwal.cli.gateway.GatewayCommand;
import io.puffinwal.cli.group.GroupCommand;
import io.puffinwal.cli.local.LocalCommand;
import io.puffinwal.cli.log.LogCommand;
import io.puffinwal.cli.node.NodeCommand;
import io.puffinwal.cli.zookeeper.ZooKeeperCommand;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.UnitConverters;
import java.io.IOException;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The root of the {@code puffin} command. */
@Command(
    name = "puffin",
    description = "Puffin WAL: durable, ordered appends that survive the loss of a zone.",
    versionProvider = PuffinCommand.VersionProvider.class,
    footer = {
      "%nExit codes: 0 success, 1 failure, 2 usage error, 3 outcome unknown, 4 node superseded.",
      "To get started, run: puffin demo"
    })
public final class PuffinCommand implements ReadOnlyCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          LocalCommand.class,
          LogCommand.class,
          ConsumerCommand.class,
          GroupCommand.class,
          BackupCommand.class,
          GatewayCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          ZooKeeperCommand.class,
          CertificateCommand.class,
          VerifyCommand.class,
          BenchCommand.class);

  @Spec private CommandSpec command;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean versionRequested;

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = PuffinCommand.class.getPackage().getImplementationVersion();
      return new String[] {"puffin " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }

  public static void main(String[] arguments) {
    // By default the JVM caches an address for 30 s and a failed lookup for 10 s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    CommandLine commandLine = createCommandLine(arguments);
    try {
      ArgumentEncoding.requireUtf8(arguments);
    } catch (CommandException | IOException e) {
      System.exit(ErrorReporter.reportFailure(e, commandLine));
    }
    System.exit(commandLine.execute(arguments));
  }

  /**
   * Returns the parser for {@code arguments}. Building a subcommand's model takes reflection, which
   * dominates startup, so it omits the others if the first argument names one.
   */
  static CommandLine createCommandLine(String... arguments) {
    String name = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> matches =
        SUBCOMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    var root = new CommandLine(new PuffinCommand());
    (matches.isEmpty() ? SUBCOMMANDS : matches).forEach(root::addSubcommand);
    return root.registerConverter(Duration.class, new UnitConverters.TimeSpan())
        .setCaseInsensitiveEnumValuesAllowed(true)
        // A log name may start with '@'.
        .setExpandAtFiles(false)
        .setExecutionStrategy(PuffinCommand::executeAndCheckOutput)
        .setParameterExceptionHandler(ErrorReporter::reportUsageError)
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> ErrorReporter.reportFailure(exception, commandLine));
  }

  /**
   * {@link System#out} swallows write errors, but success must mean that the result was written.
   */
  private static int executeAndCheckOutput(CommandLine.ParseResult parseResult) {
    int exitCode = new CommandLine.RunLast().execute(parseResult);
    if (exitCode != ExitCodes.SUCCESS || !System.out.checkError()) {
      return exitCode;
    }
    CommandLine subcommand = parseResult.asCommandLineList().getLast();
    return ErrorReporter.reportFailure(
        subcommand.getCommand() instanceof ReadOnlyCommand || subcommand.isUsageHelpRequested()
            ? new CommandException("cannot write the result to stdout")
            : new CommandException(
                ExitCodes.OUTCOME_UNKNOWN,
                "the command took effect, but its result cannot be written to stdout"),
        subcommand);
  }

  @Command(
      name = "completion",
      description = "Print the completion script for bash and zsh.",
      footer = {"%nExample:", "  source <(puffin completion)"})
  void printCompletionScript() {
    command.commandLine().getOut().println(AutoComplete.bash("puffin", command.commandLine()));
  }
}
