package io.puffinwal.cli.group;

import picocli.CommandLine.Command;

/** Groups the {@code group} subcommands. */
@Command(
    name = "group",
    description = "List and inspect owner groups.",
    subcommands = {ListCommand.class, DescribeCommand.class})
public final class GroupCommand {}
