package io.puffinwal.backup.store;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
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
      HttpExecuteRequest request =
          HttpExecuteRequest.builder()
              .request(
                  SdkHttpRequest.builder()
                      .method(SdkHttpMethod.PUT)
                      .uri(URI.create("http://127.0.0.1:" + server.getLocalPort() + "/key"))
                      .putHeader("Content-Length", Integer.toString(BODY_BYTES))
                      .build())
              .contentStreamProvider(
                  ContentStreamProvider.fromByteArrayUnsafe(new byte[BODY_BYTES]))
              .build();

      assertThatIOException().isThrownBy(() -> client.prepareRequest(request).call());
      assertThatIOException().isThrownBy(() -> client.prepareRequest(request).call());
    }
  }
}
