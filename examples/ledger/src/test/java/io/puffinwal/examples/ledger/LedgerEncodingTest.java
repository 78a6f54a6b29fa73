package io.puffinwal.examples.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Sends requests that need no cluster to a ledger process in the C locale. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LedgerEncodingTest {
  @Test
  void refusesARequestThatIsNotUtf8AndServesTheNext() throws IOException {
    byte[] input = "pay ledger/\u00e9 1 0 2 5\npay ledger/e 1 0 2 5\n".getBytes(ISO_8859_1);

    assertThat(readAnswers(input))
        .satisfiesExactly(
            answer -> assertThat(answer).endsWith(" 1 0 2 5 -> ERROR The request is not UTF-8"),
            answer -> assertThat(answer).isEqualTo("pay ledger/e 1 0 2 5 -> ABSENT"));
  }

  @Test
  void printsShardNamesInUtf8() throws IOException {
    // The second byte of U+00C5 is a line terminator in Unicode, if it is decoded alone.
    String request = "pay ledger/\u00e9\u00c5 1 0 2 5";

    assertThat(readAnswers(request.getBytes(UTF_8))).containsExactly(request + " -> ABSENT");
  }

  @Test
  void keepsAUnicodeSpaceAtTheEndOfAShardName() throws IOException {
    assertThat(readAnswers(" release ledger/x\u3000 \r\n".getBytes(UTF_8)))
        .singleElement()
        .asString()
        .endsWith("first send: own ledger/x\u3000");
  }

  private static List<String> readAnswers(byte[] input) throws IOException {
    try (var silentServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      ProcessBuilder builder =
          LedgerProcess.createBuilder("127.0.0.1:" + silentServer.getLocalPort());
      builder.environment().put("LC_ALL", "C");
      Process process = builder.start();
      try (OutputStream stdin = process.getOutputStream()) {
        stdin.write(input);
      }
      return process.inputReader(UTF_8).lines().toList();
    }
  }
}
