package io.puffinwal.cli.fault;

import io.puffinwal.bench.history.command.CheckCommand;
import io.puffinwal.bench.history.command.FinalReadCommand;
import io.puffinwal.bench.history.command.RecordCommand;
import picocli.CommandLine.Command;

/** The {@code verify} subcommands. */
@Command(
    name = "verify",
    description = "Check a cluster's guarantees from the outside, under load and faults.",
    subcommands = {
      RecordCommand.class,
      FinalReadCommand.class,
      CheckCommand.class,
      FaultsCommand.class,
      FaultyClientCommand.class
    })
public final class VerifyCommand {}
