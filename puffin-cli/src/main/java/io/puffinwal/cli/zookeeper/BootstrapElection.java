package io.puffinwal.cli.zookeeper;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.SyncedLearnerTracker;
import org.apache.zookeeper.server.quorum.Vote;

/**
 * An election in which a server that {@code --bootstrap} has initialized cannot complete a majority
 * for a stale history. Its empty directory may have replaced one with committed transactions.
 *
 * <p>Until such a server has synchronized with a leader, it votes for no candidate with data, and
 * accepts a leader without data only if all other servers do. See journal/repeatable-set-up.md.
 */
final class BootstrapElection extends FastLeaderElection {
  private final QuorumPeer peer;
  private final Set<Long> destroyedServerIds;

  /** A new ensemble does not wait for the servers in {@code destroyedServerIds}. */
  BootstrapElection(QuorumPeer peer, QuorumCnxManager manager, Set<Long> destroyedServerIds) {
    super(peer, manager);
    this.peer = peer;
    this.destroyedServerIds = destroyedServerIds;
  }

  @Override
  protected boolean totalOrderPredicate(
      long newId,
      long newZxid,
      long newEpoch,
      long currentId,
      long currentZxid,
      long currentEpoch) {
    return (newZxid <= 0 || !isBootstrapping())
        && super.totalOrderPredicate(
            newId, newZxid, newEpoch, currentId, currentZxid, currentEpoch);
  }

  @Override
  protected SyncedLearnerTracker getVoteTracker(Map<Long, Vote> votes, Vote vote) {
    boolean isAcceptable = vote.getZxid() > 0 || !isBootstrapping() || isUnanimous(votes, vote);
    return super.getVoteTracker(isAcceptable ? votes : Map.of(), vote);
  }

  private boolean isUnanimous(Map<Long, Vote> votes, Vote vote) {
    return peer.getVotingView().keySet().stream()
        .filter(serverId -> serverId != peer.getMyId() && !destroyedServerIds.contains(serverId))
        .allMatch(serverId -> vote.equals(votes.get(serverId)));
  }

  /**
   * Without {@code --bootstrap}, an empty server has the zxid -1, and ZooKeeper ignores its vote.
   */
  private boolean isBootstrapping() {
    try {
      return peer.getCurrentEpoch() == 0 && peer.getLastLoggedZxid() >= 0;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
