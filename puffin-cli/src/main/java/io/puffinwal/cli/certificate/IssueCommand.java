package io.puffinwal.cli.certificate;

import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.Table;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "issue",
    description = {
      "Write a private key and a one-year certificate to PRINCIPAL.pem.",
      "Replaces the principal's previous file of this authority. Creates the authority on first use.",
      "Refuses to issue certificates for both nodes and ZooKeeper from one authority."
    },
    footer = {
      "%nExamples:",
      "  puffin certificate issue --node a1 --host a1.example.com --directory tls",
      "  puffin certificate issue --principal operator --directory tls"
    })
final class IssueCommand implements Callable<Integer> {
  record Result(String identityFile, String authorityFile) {}

  static final class Subject {
    @Option(
        names = "--node",
        paramLabel = "ID",
        description = "A storage node: the principal is the nodes' prefix and ID.")
    private @Nullable String nodeId;

    @Option(
        names = "--principal",
        paramLabel = "NAME",
        description = "The common name of a client or a ZooKeeper server.")
    private String principal = "";
  }

  @ArgGroup(multiplicity = "1")
  private Subject subject;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "PATH",
      description = "The authority's directory.")
  private Path directory;

  @Option(
      names = "--host",
      split = ",",
      paramLabel = "HOST",
      description = "A server's host names and IP addresses. Omit for a client.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--tls-node-prefix",
      paramLabel = "TEXT",
      defaultValue =
          "${env:PUFFIN_TLS_NODE_PREFIX:-" + TlsSettings.DEFAULT_NODE_PRINCIPAL_PREFIX + "}",
      description =
          "The nodes' tls.nodePrincipalPrefix. Default: $$PUFFIN_TLS_NODE_PREFIX, else puffin-node-.")
  private String nodePrefix = TlsSettings.DEFAULT_NODE_PRINCIPAL_PREFIX;

  @Mixin private OutputOptions outputOptions;

  @Override
  public Integer call() throws IOException {
    if (subject.nodeId != null && hosts.isEmpty()) {
      throw new CommandException(
          ExitCodes.USAGE, "--node needs --host, the node's advertised host");
    }
    CertificateAuthority authority = CertificateAuthority.openOrCreate(directory);
    String principal = subject.nodeId == null ? subject.principal : nodePrefix + subject.nodeId;
    new PurposeCheck(directory, nodePrefix).requireSamePurpose(principal, !hosts.isEmpty());
    TlsSettings files = authority.issueCertificate(principal, hosts);
    var result =
        new Result(files.certificateFile().toString(), files.trustedCertificatesFile().toString());
    outputOptions.printResult(
        result,
        () ->
            new Table()
                .addRow("Key and certificate:", result.identityFile())
                .addRow("Authority:", result.authorityFile()));
    return ExitCodes.SUCCESS;
  }
}
