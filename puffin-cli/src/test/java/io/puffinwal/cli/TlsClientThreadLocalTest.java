package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.internal.InternalThreadLocalMap;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.CertificateAuthority;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It is in this module because the client's own tests cannot issue certificates. */
class TlsClientThreadLocalTest {
  /** Such a thread local would keep the application's class loader alive. */
  @Test
  void leavesNoNettyThreadLocalOnTheThreadThatBuiltIt(@TempDir Path directory) throws Exception {
    TlsSettings tls =
        CertificateAuthority.openOrCreate(directory).issueCertificate("ledger", List.of());
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var caller =
          new FutureTask<>(
              () -> {
                PuffinClient.createBuilder("127.0.0.1:" + listener.getLocalPort())
                    .setTlsFiles(
                        tls.certificateFile(), tls.privateKeyFile(), tls.trustedCertificatesFile())
                    .build()
                    .close();
                return InternalThreadLocalMap.getIfSet();
              });
      new Thread(caller).start();

      assertThat(caller.get()).isNull();
    }
  }
}
