package io.puffinwal.cli.proxy;

import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One direction of a proxied TCP connection. Bytes keep their order, and so does the end of the
 * stream. The queue is bounded, so a blocked link blocks the sender once the queue is full.
 */
final class ProxyStream {
  private static final Logger LOG = LoggerFactory.getLogger(ProxyStream.class);
  private static final int BUFFER_BYTES = 64 * 1024;
  private static final int QUEUE_CAPACITY = 256;

  /** Bytes to forward at {@code deliveryNanos}. An empty array marks the end of the stream. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
  private record Chunk(long deliveryNanos, byte[] bytes) {}

  private final BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final Socket source;
  private final Socket destination;
  private final ZoneLink link;

  ProxyStream(Socket source, Socket destination, ZoneLink link) {
    this.source = source;
    this.destination = destination;
    this.link = link;
  }

  /** Forwards bytes until the end of the source stream has crossed the link. */
  void forwardBytes() throws InterruptedException {
    Thread receiver = Thread.startVirtualThread(this::receiveChunks);
    try {
      while (true) {
        Chunk chunk = chunks.take();
        TimeUnit.NANOSECONDS.sleep(chunk.deliveryNanos() - System.nanoTime());
        link.waitUntilUnblocked();
        if (chunk.bytes().length == 0) {
          return;
        }
        sendChunk(chunk);
      }
    } finally {
      receiver.interrupt();
    }
  }

  private void sendChunk(Chunk chunk) {
    try {
      destination.getOutputStream().write(chunk.bytes());
    } catch (IOException exception) {
      // The source learns of the failure through the opposite link, which may be blocked.
      LOG.trace("Write failed: destination={}", destination, exception);
    }
  }

  private void receiveChunks() {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      int byteCount;
      do {
        byteCount = readBytes(buffer);
        chunks.put(
            new Chunk(System.nanoTime() + link.getDelayNanos(), Arrays.copyOf(buffer, byteCount)));
      } while (byteCount > 0);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the number of bytes read, or 0 if the source is closed or reset. */
  private int readBytes(byte[] buffer) {
    try {
      return Math.max(0, source.getInputStream().read(buffer));
    } catch (IOException exception) {
      return 0;
    }
  }
}
