package io.puffinwal.console;

import io.puffinwal.runtime.transport.TlsSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that enable mutual TLS. {@link ClientOptions} includes them. */
public final class TlsOptions {
  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      defaultValue = "${env:PUFFIN_TLS_CERTIFICATE}",
      description = "PEM certificate chain. Default: $$PUFFIN_TLS_CERTIFICATE.")
  private @Nullable Path certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      defaultValue = "${env:PUFFIN_TLS_KEY}",
      description = "PEM private key. Default: $$PUFFIN_TLS_KEY.")
  private @Nullable Path privateKeyFile;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      defaultValue = "${env:PUFFIN_TLS_CA}",
      description = "PEM certificates of the trusted authorities. Default: $$PUFFIN_TLS_CA.")
  private @Nullable Path authorityFile;

  @Option(
      names = "--tls-node-prefix",
      paramLabel = "TEXT",
      defaultValue =
          "${env:PUFFIN_TLS_NODE_PREFIX:-" + TlsSettings.DEFAULT_NODE_PRINCIPAL_PREFIX + "}",
      description =
          "The nodes' tls.nodePrincipalPrefix. Default: $$PUFFIN_TLS_NODE_PREFIX, else puffin-node-.")
  private String nodePrincipalPrefix = TlsSettings.DEFAULT_NODE_PRINCIPAL_PREFIX;

  /**
   * Returns the files, or empty if no TLS flag was given.
   *
   * @throws CommandException if only some flags were given, or if a file is not readable
   */
  public Optional<TlsSettings> getFiles() {
    if (certificateFile == null && privateKeyFile == null && authorityFile == null) {
      return Optional.empty();
    }
    return Optional.of(
        new TlsSettings(
            requireFile("--tls-certificate", certificateFile),
            requireFile("--tls-key", privateKeyFile),
            requireFile("--tls-ca", authorityFile),
            nodePrincipalPrefix));
  }

  /** Returns {@code file}, the value of a TLS flag, if it is given and readable. */
  public static Path requireFile(String flag, @Nullable Path file) {
    if (file == null) {
      throw new CommandException(ExitCodes.USAGE, flag + " is required with the other TLS flags");
    }
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new CommandException(ExitCodes.USAGE, flag + " " + file + " is not a readable file");
    }
    return file;
  }
}
