package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The queue of incoming TLS handshakes. */
@Timeout(60)
class HandshakeThreadTest {
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final HandshakeThread thread =
      new HandshakeThread("handshakes", NioIoHandler.newFactory(), fatalErrors::add);
  private final List<String> startedNames = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final CompletableFuture<Void> lastStart = new CompletableFuture<>();

  @AfterEach
  void stopThread() {
    thread.stop();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void startsTheHandshakeOfANodeBeforeThoseOfClients() {
    runQueue(
        () -> {
          acceptSocket("first");
          acceptSocket("second");
          acceptSocket(TlsContexts.NODE_PROTOCOL_NAME);
        });

    assertThat(startedNames).containsExactly(TlsContexts.NODE_PROTOCOL_NAME, "first", "second");
    assertThat(failures).isEmpty();
  }

  @Test
  void skipsASocketThatHasClosedInTheQueue() {
    runQueue(
        () -> {
          var unused = acceptSocket("closed").close();
          acceptSocket("open");
        });

    assertThat(startedNames).containsExactly("open");
    assertThat(failures).containsExactly("connection closed by the other end");
  }

  @Test
  void closesClientsBeyondTheLimitButAdmitsANode() {
    runQueue(
        () -> {
          for (int count = 0; count < HandshakeThread.MAX_QUEUED_COUNT; count++) {
            acceptSocket("client");
          }
          assertThat(acceptSocket("refused").isOpen()).isFalse();
          acceptSocket(TlsContexts.NODE_PROTOCOL_NAME);
        });

    assertThat(startedNames)
        .hasSize(HandshakeThread.MAX_QUEUED_COUNT + 1)
        .doesNotContain("refused");
    assertThat(failures).containsExactly("too many TLS handshakes are waiting: limit=4096");
  }

  /** Runs {@code acceptSockets} in one task of the thread, and waits until the queue is empty. */
  private void runQueue(Runnable acceptSockets) {
    CompletableFuture.runAsync(acceptSockets, thread.getLoop()).join();
    thread.getLoop().execute(this::queueLastStart);
    lastStart.join();
  }

  private void queueLastStart() {
    if (!thread.tryQueueHandshake(/* isFromNode= */ false, () -> lastStart.complete(null))) {
      thread.getLoop().execute(this::queueLastStart);
    }
  }

  /** Returns a socket whose first bytes are {@code name}. */
  private EmbeddedChannel acceptSocket(String name) {
    var channel =
        new EmbeddedChannel(new HandshakeGate(thread, () -> startedNames.add(name), failures::add));
    channel.writeInbound(Unpooled.copiedBuffer(name, StandardCharsets.US_ASCII));
    return channel;
  }
}
