package io.puffinwal.cli.admin;

import io.puffinwal.console.ClientOptions;
import io.puffinwal.server.admin.ClusterAdmin;
import picocli.CommandLine.Mixin;

/** A subcommand that administers the cluster through its storage nodes. */
public abstract class AdminCommand implements Runnable {
  @Mixin protected ClientOptions clientOptions;

  @Override
  public final void run() {
    try (AdminConnection connection = openConnection()) {
      runWithAdmin(connection.getAdmin());
    }
  }

  protected AdminConnection openConnection() {
    return AdminConnection.open(clientOptions);
  }

  protected abstract void runWithAdmin(ClusterAdmin admin);
}
