package io.puffinwal.cli.certificate;

import picocli.CommandLine.Command;

/** Groups the {@code certificate} subcommands. */
@Command(
    name = "certificate",
    description = "Create TLS certificates, if you have no certificate authority.",
    subcommands = IssueCommand.class)
public final class CertificateCommand {}
