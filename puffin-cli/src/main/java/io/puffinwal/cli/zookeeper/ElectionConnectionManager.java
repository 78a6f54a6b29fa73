package io.puffinwal.cli.zookeeper;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces an election connection on which no vote arrives while this server looks for a leader.
 *
 * <p>ZooKeeper reads these connections without a timeout, and opens no second one to a server. They
 * are idle between elections, so a firewall or an address change can break them undetected. See
 * journal/election-connections.md.
 *
 * <p>Only ZooKeeper's {@code WorkerReceiver} thread calls {@link #pollRecvQueue}, and so accesses
 * the deadlines.
 */
final class ElectionConnectionManager extends QuorumCnxManager {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionConnectionManager.class);

  /** Twice the longest interval at which a server resends its vote. */
  private static final long VOTE_TIMEOUT_MILLIS = 2000;

  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** {@code Message.sid}, which has no accessor. */
  private static final VarHandle SENDER_ID = findSenderIdField();

  private final QuorumPeer peer;
  private final Map<Long, Long> deadlineNanosByServerId = new HashMap<>();

  /** The servers authenticate each other with TLS or not at all, so SASL is disabled. */
  ElectionConnectionManager(QuorumPeer peer, int maxConnectThreadCount) {
    super(
        peer,
        peer.getMyId(),
        peer.getView(),
        new NullQuorumAuthServer(),
        new NullQuorumAuthLearner(),
        /* socketTimeout= */ peer.getTickTime() * peer.getSyncLimit(),
        peer.getQuorumListenOnAllIPs(),
        maxConnectThreadCount,
        /* quorumSaslAuthEnabled= */ false);
    this.peer = peer;
  }

  /** May return null before {@code timeout} has elapsed; the caller then polls again. */
  @Override
  public @Nullable Message pollRecvQueue(long timeout, TimeUnit unit) throws InterruptedException {
    long timeoutMillis = Math.min(unit.toMillis(timeout), CHECK_INTERVAL_MILLIS);
    Message message = super.pollRecvQueue(timeoutMillis, TimeUnit.MILLISECONDS);
    if (message != null) {
      deadlineNanosByServerId.remove((long) SENDER_ID.get(message));
    }
    boolean isLooking = peer.getPeerState() == ServerState.LOOKING;
    for (QuorumServer server : peer.getView().values()) {
      if (isLooking && connectedToPeer(server.id)) {
        reconnectAfterTimeout(server);
      } else {
        deadlineNanosByServerId.remove(server.id);
      }
    }
    return message;
  }

  private void reconnectAfterTimeout(QuorumServer server) {
    long nowNanos = System.nanoTime();
    long deadlineNanos =
        deadlineNanosByServerId.computeIfAbsent(
            server.id, _ -> nowNanos + TimeUnit.MILLISECONDS.toNanos(VOTE_TIMEOUT_MILLIS));
    if (nowNanos - deadlineNanos < 0) {
      return;
    }
    deadlineNanosByServerId.remove(server.id);
    LOG.warn("No vote from server {} for {} ms; reconnecting", server.id, VOTE_TIMEOUT_MILLIS);
    peer.recreateSocketAddresses(server.id);
    // Both ends close their old connection. A server with a higher id then connects back.
    initiateConnectionAsync(server.electionAddr, server.id);
  }

  private static VarHandle findSenderIdField() {
    try {
      return MethodHandles.privateLookupIn(Message.class, MethodHandles.lookup())
          .findVarHandle(Message.class, "sid", long.class);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("QuorumCnxManager.Message has no field sid of type long", exception);
    }
  }
}
