package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.ConnectionListener;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Passes a connection's events to the test thread. Not for messages with record batches. */
final class RecordingListener implements ConnectionListener {
  static final long TIMEOUT_SECONDS = 60;

  private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  private final CompletableFuture<String> closeCause = new CompletableFuture<>();

  @Override
  public void handleMessage(long requestId, Message message) {
    messages.add(message);
  }

  @Override
  public void handleClose(String cause) {
    assertThat(closeCause.complete(cause)).as("first close").isTrue();
  }

  Message awaitMessage() throws InterruptedException {
    Message message = messages.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(message).as("message, closeCause=%s", closeCause.getNow(null)).isNotNull();
    return message;
  }

  String awaitClose() throws Exception {
    return closeCause.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  int getPendingMessageCount() {
    return messages.size();
  }
}
