package io.puffinwal.runtime.transport;

import java.time.Duration;
import java.time.Instant;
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
  private @Nullable CertificateValidity expiringPeer;
  private Instant expiringPeerDeadline = Instant.EPOCH;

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
    return connectionCount;
  }

  /** Returns the number of socket writes; each carries a batch of frames. */
  public long getWriteCount() {
    return writeCount;
  }

  public long getSentBytes() {
    return sentBytes;
  }

  public long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns the bytes of all connections that the operating system has not accepted yet. */
  public long getQueuedBytes() {
    return queuedBytes;
  }

  public long getMalformedFrameCount() {
    return malformedFrameCount;
  }

  public long getHandshakeFailureCount() {
    return handshakeFailureCount;
  }
}
