package io.puffinwal.cli.admin;

import io.puffinwal.console.ClientOptions;
import io.puffinwal.protocol.message.StartRestore;
import io.puffinwal.restore.RestoreAdmin;
import io.puffinwal.restore.SourceConsumer;
import io.puffinwal.runtime.transport.TlsMaterial;
import io.puffinwal.server.metadata.ClusterOperationException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Sends the administrative requests of a restore to the cluster of a command's flags. */
public final class ClusterRestoreAdmin implements RestoreAdmin, AutoCloseable {
  private final AdminConnection connection;

  /** The principal of the command's certificate, or null without TLS. */
  private final @Nullable String principal;

  public ClusterRestoreAdmin(ClientOptions options) {
    connection = AdminConnection.open(options);
    principal =
        options
            .getTlsFiles()
            .map(files -> TlsMaterial.getPrincipal(TlsMaterial.load(files).getCertificate()))
            .orElse(null);
  }

  public UUID getClusterId() {
    return connection.getAdmin().getClusterState().clusterId();
  }

  @Override
  public void startRestore(List<SourceConsumer> expiredConsumers) {
    connection
        .getAdmin()
        .startRestore(
            new StartRestore(
                expiredConsumers.stream()
                    .map(
                        consumer ->
                            new StartRestore.ExpiredConsumer(
                                consumer.name(), consumer.logPrefix(), consumer.principal()))
                    .toList()));
  }

  @Override
  public void acquireConsumer(SourceConsumer consumer) {
    if (principal != null) {
      connection.getAdmin().assignConsumer(consumer.name(), principal);
    }
  }

  /** A failure only warns: the consumer keeps its records, and its opens name the wrong owner. */
  @Override
  public void assignConsumer(SourceConsumer consumer) {
    if (!consumer.principal().isEmpty()) {
      try {
        connection.getAdmin().assignConsumer(consumer.name(), consumer.principal());
      } catch (ClusterOperationException.Refused e) {
        printOwnerWarning(consumer, String.valueOf(e.getMessage()));
      }
    } else if (principal != null) {
      printOwnerWarning(consumer, "It had no owner in the source.");
    }
  }

  private static void printOwnerWarning(SourceConsumer consumer, String reason) {
    System.err.printf(
        "warning: the owner of consumer=%s was not restored. %s Set it with 'puffin consumer assign'.%n",
        consumer.name(), reason);
  }

  @Override
  public void close() {
    connection.close();
  }
}
