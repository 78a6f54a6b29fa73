package io.puffinwal.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PacedHttpClientTest {
  /** Exceeds the sockets' buffers and the initial limit. */
  private static final int BODY_BYTES = 32 << 20;

  @Test
  void abortsAnUploadThatTheServerNeverReadsAndReleasesItsPermit() throws Exception {
    try (var server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        var client =
            new PacedHttpClient(
                Apache5HttpClient.builder().socketTimeout(Duration.ofHours(1)).build(),
                Duration.ofMillis(500))) {
      HttpExecuteRequest request = createRequest(server, BODY_BYTES);

      assertThatIOException().isThrownBy(() -> client.prepareRequest(request).call());
      assertThatIOException().isThrownBy(() -> client.prepareRequest(request).call());
    }
  }

  @Test
  void oversizedUploadDoesNotBlockARegularUpload() throws Exception {
    try (var server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        var client =
            new PacedHttpClient(
                Apache5HttpClient.builder().socketTimeout(Duration.ofHours(1)).build(),
                Duration.ofHours(1))) {
      server.setSoTimeout(60_000);
      startUpload(client, createRequest(server, BODY_BYTES));
      try (Socket oversizedConnection = server.accept()) {
        assertThat(readMethod(oversizedConnection)).isEqualTo("PUT");
        startUpload(client, createRequest(server, 1 << 20));
        try (Socket regularConnection = server.accept()) {
          assertThat(readMethod(regularConnection)).isEqualTo("PUT");
        }
      }
    }
  }

  private static void startUpload(PacedHttpClient client, HttpExecuteRequest request) {
    Thread.ofPlatform().daemon().start(new FutureTask<>(client.prepareRequest(request)));
  }

  private static String readMethod(Socket connection) throws IOException {
    return new String(connection.getInputStream().readNBytes(3), StandardCharsets.US_ASCII);
  }

  private static HttpExecuteRequest createRequest(ServerSocket server, int sizeBytes) {
    return HttpExecuteRequest.builder()
        .request(
            SdkHttpRequest.builder()
                .method(SdkHttpMethod.PUT)
                .uri(URI.create("http://127.0.0.1:" + server.getLocalPort() + "/key"))
                .putHeader("Content-Length", Integer.toString(sizeBytes))
                .build())
        .contentStreamProvider(ContentStreamProvider.fromByteArrayUnsafe(new byte[sizeBytes]))
        .build();
  }
}
