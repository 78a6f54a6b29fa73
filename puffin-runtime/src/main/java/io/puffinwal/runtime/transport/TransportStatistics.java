package io.puffinwal.runtime.transport;

import io.puffinwal.protocol.message.MessageType;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The counters of one {@link NettyRuntime}. Read and written only on its loop. */
public final class TransportStatistics {
  private static final Duration EXPIRING_PEER_RETENTION = Duration.ofMinutes(10);

  long connectionCount;
  long writeCount;
  long sentBytes;
  long receivedBytes;
  long queuedBytes;
  long malformedFrameCount;
  long handshakeFailureCount;
  final long[] receivedMessageCounts = new long[MessageType.CODE_COUNT];
  private @Nullable CertificateValidity expiringPeer;
  private Instant expiringPeerDeadline = Instant.EPOCH;

  /** The counters of the runtime's socket threads. Reading them gives slightly outdated values. */
  final List<TransportStatistics> socketThreadStatistics = new CopyOnWriteArrayList<>();

  TransportStatistics() {}

  void recordPeerCertificate(CertificateValidity validity, Instant now) {
    if (validity.isExpiringAt(now)) {
      expiringPeer = validity;
      expiringPeerDeadline = now.plus(EXPIRING_PEER_RETENTION);
    }
  }

  /** Returns the last expiring certificate that a peer presented within 10 minutes, or null. */
  public @Nullable CertificateValidity findExpiringPeer(Instant now) {
    return now.isBefore(expiringPeerDeadline) ? expiringPeer : null;
  }

  /** Returns the number of open connections, incoming and outgoing. */
  public long getConnectionCount() {
    return sumCounter(counters -> counters.connectionCount);
  }

  /** Returns the number of socket writes; each carries a batch of frames. */
  public long getWriteCount() {
    return sumCounter(counters -> counters.writeCount);
  }

  public long getSentBytes() {
    return sumCounter(counters -> counters.sentBytes);
  }

  public long getReceivedBytes() {
    return sumCounter(counters -> counters.receivedBytes);
  }

  public long getReceivedMessageCount(MessageType type) {
    return sumCounter(counters -> counters.receivedMessageCounts[type.getCode()]);
  }

  /** Returns the bytes of all connections that the operating system has not accepted yet. */
  public long getQueuedBytes() {
    return sumCounter(counters -> counters.queuedBytes);
  }

  public long getMalformedFrameCount() {
    return sumCounter(counters -> counters.malformedFrameCount);
  }

  public long getHandshakeFailureCount() {
    return sumCounter(counters -> counters.handshakeFailureCount);
  }

  private long sumCounter(ToLongFunction<TransportStatistics> counter) {
    return counter.applyAsLong(this) + socketThreadStatistics.stream().mapToLong(counter).sum();
  }
}
