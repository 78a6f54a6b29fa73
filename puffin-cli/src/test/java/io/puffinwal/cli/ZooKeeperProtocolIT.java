package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.metadata.ReloadingSslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

/** ZooKeeper's listeners follow the same rule as those of the nodes. */
class ZooKeeperProtocolIT extends CommandClusterFixture {
  @Test
  void clientPortAcceptsOnlyTls13() throws Exception {
    JsonNode manifest = runner.startCluster("--tls --partitions 8");
    Path authorityFile = Path.of(manifest.get("environment").get("PUFFIN_TLS_CA").asText());
    Path directory = authorityFile.getParent().getParent();
    Matcher address =
        Pattern.compile("connectString: [^:]+:(\\d+)")
            .matcher(Files.readString(directory.resolve("a1.yaml")));
    assertThat(address.find()).isTrue();
    int port = Integer.parseInt(address.group(1));
    Path keyFile = directory.resolve("zookeeper-tls/zookeeper.pem");
    var context =
        new ReloadingSslContext(
            new TlsFiles(new TlsSettings(keyFile, keyFile, keyFile.resolveSibling("ca.crt"))));

    assertThat(negotiateProtocol(context, port, "TLSv1.3")).isEqualTo("TLSv1.3");
    assertThatIOException().isThrownBy(() -> negotiateProtocol(context, port, "TLSv1.2"));
  }

  private static String negotiateProtocol(SSLContext context, int port, String protocol)
      throws IOException {
    try (var socket = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", port)) {
      socket.setEnabledProtocols(new String[] {protocol});
      socket.startHandshake();
      return socket.getSession().getProtocol();
    }
  }
}
