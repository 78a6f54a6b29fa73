package io.puffinwal.cli.backup;

import picocli.CommandLine.Command;

/** Groups the {@code backup} subcommands. */
@Command(
    name = "backup",
    description = "Back logs up to object storage, and read, verify and restore a backup.",
    subcommands = {
      StartCommand.class,
      StatusCommand.class,
      VerifyCommand.class,
      ReadCommand.class,
      RestoreCommand.class
    })
public final class BackupCommand {}
