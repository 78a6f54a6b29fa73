package io.puffinwal.examples.ledger;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/** Runs one ledger server, or the warehouse feed. */
public final class LedgerMain {
  private LedgerMain() {}

  public static void main(String[] arguments) {
    if (!Set.of(3, 6).contains(arguments.length) || !arguments[1].matches("serve|feed")) {
      System.err.println(
          "usage: LedgerMain ENDPOINTS (serve HOST:PORT | feed FILE) [CERTIFICATE_FILE KEY_FILE CA_FILE]");
      System.err.println("environment variables: PUFFIN_CLUSTER_ID, PUFFIN_ZONE");
      System.exit(2);
    }
    PuffinClientBuilder builder = PuffinClient.createBuilder(arguments[0]);
    if (arguments.length == 6) {
      builder.setTlsFiles(Path.of(arguments[3]), Path.of(arguments[4]), Path.of(arguments[5]));
    }
    // Without this, the JDK's HTTP server delays each response body until an acknowledgement.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    try (PuffinClient client = builder.build()) {
      if (arguments[1].equals("feed")) {
        WarehouseFeed.runFeed(client, LedgerServer.LOG_PREFIX, Path.of(arguments[2]));
      } else {
        System.err.println(LedgerServer.runServer(client, arguments[2]).getMessage());
      }
    } catch (IOException | RuntimeException e) {
      System.err.println(e);
    }
    System.exit(1);
  }
}
