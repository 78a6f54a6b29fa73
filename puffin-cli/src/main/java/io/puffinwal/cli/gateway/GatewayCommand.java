package io.puffinwal.cli.gateway;

import picocli.CommandLine.Command;

/** Groups the {@code gateway} subcommands. */
@Command(
    name = "gateway",
    description = "Serve applications in other languages over gRPC.",
    subcommands = StartCommand.class)
public final class GatewayCommand {}
