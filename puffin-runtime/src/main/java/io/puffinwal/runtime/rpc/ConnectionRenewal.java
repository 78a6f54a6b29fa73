package io.puffinwal.runtime.rpc;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Welcome;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one connection before a certificate of its handshake expires. Only a handshake shows
 * whether the node has renewed its certificate, so attempts repeat at shrinking intervals until one
 * yields a later expiry. See journal/connection-renewal.md. Not thread-safe.
 *
 * <p>Invariant (R29): the successor is adopted only after the current connection has answered a
 * ping that followed the successor's handshake.
 */
final class ConnectionRenewal {
  private static final long MIN_INTERVAL_MILLIS = 500;
  private static final int ATTEMPT_TIMEOUT_TICKS = 100;

  /** The channel that uses the connection. */
  interface Owner {
    Connection openConnection(ConnectionListener listener);

    /** Sends a ping on the current connection. */
    void requestPing(Consumer<Message> callback);

    /** Continues on {@code successor}, and returns the listener for its further events. */
    ConnectionListener adoptConnection(Connection successor);
  }

  private final EventLoop loop;
  private final Connection current;
  private final Hello hello;
  private final Owner owner;
  private long dueMillis = Connection.NO_EXPIRY;
  private @Nullable Attempt attempt;

  ConnectionRenewal(EventLoop loop, Connection current, Hello hello, Owner owner) {
    this.loop = loop;
    this.current = current;
    this.hello = hello;
    this.owner = owner;
  }

  /** Returns the wall clock time of the next attempt, or {@link Connection#NO_EXPIRY}. */
  long getDueMillis() {
    return dueMillis;
  }

  boolean isRunning() {
    return attempt != null;
  }

  /** Schedules the next attempt after a quarter to a half of the remaining validity. */
  void advanceTick() {
    if (attempt != null) {
      if (++attempt.ageTicks >= ATTEMPT_TIMEOUT_TICKS) {
        cancelAttempt();
      }
    } else if (dueMillis == Connection.NO_EXPIRY
        && current.getExpiryMillis() != Connection.NO_EXPIRY) {
      long nowMillis = loop.getWallClockMillis();
      long maxDelayMillis =
          Math.max(2 * MIN_INTERVAL_MILLIS, (current.getExpiryMillis() - nowMillis) / 2);
      dueMillis = nowMillis + loop.getRandom().nextLong(maxDelayMillis / 2, maxDelayMillis);
    }
  }

  void startAttempt() {
    dueMillis = Connection.NO_EXPIRY;
    attempt = new Attempt();
  }

  void cancelAttempt() {
    if (attempt != null) {
      attempt.successor.close();
      attempt = null;
    }
  }

  /** A failed attempt does not affect the current connection. */
  private final class Attempt implements ConnectionListener {
    private final Connection successor;
    private @Nullable ConnectionListener adopter;
    private boolean isVerified;
    private int ageTicks;

    Attempt() {
      successor = owner.openConnection(this);
      successor.send(0, hello);
    }

    @Override
    public void handleMessage(long requestId, Message message) {
      if (adopter != null) {
        adopter.handleMessage(requestId, message);
      } else if (attempt == this && !isVerified) {
        isVerified =
            message instanceof Welcome welcome
                && hello.matchesIdentity(welcome.clusterId(), welcome.nodeId());
        if (isVerified && successor.getExpiryMillis() > current.getExpiryMillis()) {
          owner.requestPing(this::handlePingResponse);
        } else {
          cancelAttempt();
        }
      }
    }

    private void handlePingResponse(Message response) {
      if (attempt != this) {
        return;
      }
      if (response instanceof Failure) {
        cancelAttempt();
      } else {
        attempt = null;
        adopter = owner.adoptConnection(successor);
      }
    }

    @Override
    public void handlePartialFrame(int receivedBytes, int bufferBytes) {
      if (adopter != null) {
        adopter.handlePartialFrame(receivedBytes, bufferBytes);
      }
    }

    @Override
    public void handleClose(String cause) {
      if (adopter != null) {
        adopter.handleClose(cause);
      } else if (attempt == this) {
        attempt = null;
      }
    }
  }
}
