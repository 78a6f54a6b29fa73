package io.puffinwal.cli.zookeeper;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(120)
class ElectionRestartTest {
  /** The tests form their ensemble before they start the third server. */
  private static final Set<Long> LATE_SERVER_IDS = Set.of(3L);

  private TestEnsemble ensemble;

  @BeforeEach
  void createEnsemble(@TempDir Path directory) {
    ensemble = new TestEnsemble(directory);
  }

  @AfterEach
  void closeEnsemble() {
    ensemble.close();
  }

  @Test
  void serverVotesAgainAfterItsReceiverOfVotesHasFailed() throws Exception {
    QuorumPeer follower = ensemble.startServer(1, LATE_SERVER_IDS);
    Thread receiver =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("WorkerReceiver[myid=1]"))
            .findFirst()
            .orElseThrow();
    // In production each server has its own process, and so its own default handler.
    Thread.UncaughtExceptionHandler followerHandler = Thread.getDefaultUncaughtExceptionHandler();
    QuorumPeer leader = ensemble.startServer(2, LATE_SERVER_IDS);
    waitUntil(() -> follower.getCurrentEpoch() == 1 && leader.getCurrentEpoch() == 1);
    assertThat(leader.getPeerState()).isEqualTo(ServerState.LEADING);
    // Only a server that has synchronized once can complete a majority.
    QuorumPeer emptyThird = ensemble.startServer(3, Set.of());
    waitUntil(() -> emptyThird.getCurrentEpoch() == 1);
    ensemble.stopServers(3);

    // The third server's first vote then causes a NullPointerException in the receiver.
    Vote vote = follower.getCurrentVote();
    receiver.setUncaughtExceptionHandler(
        (thread, cause) -> {
          follower.setCurrentVote(vote);
          followerHandler.uncaughtException(thread, cause);
        });
    follower.setCurrentVote(null);
    QuorumPeer third = ensemble.startServer(3, Set.of());
    receiver.join();
    leader.shutdown();

    waitUntil(() -> follower.getCurrentEpoch() > 1 && third.getCurrentEpoch() > 1);
    assertThat(List.of(follower.getPeerState(), third.getPeerState()))
        .containsExactlyInAnyOrder(ServerState.LEADING, ServerState.FOLLOWING);
  }

  /** The init limit exceeds the test's timeout, so only the voter's notifications end the wait. */
  @Test
  void leaderResignsOnceItsOnlyVoterHasReturnedToTheElection() throws Exception {
    QuorumPeer leader = ensemble.createPeer(2, LATE_SERVER_IDS);
    leader.setInitLimit(1000);
    leader.start();
    QuorumPeer voter = ensemble.createPeer(1, LATE_SERVER_IDS);
    // No server listens there, so the voter cannot follow the leader that it elects.
    QuorumServer leaderServer = requireNonNull(voter.getView().get(2L));
    MultipleAddresses leaderAddress = leaderServer.addr;
    leaderServer.addr = new MultipleAddresses(ensemble.getAddress(3, 1));
    voter.start();
    waitUntil(() -> leader.getPeerState() == ServerState.LEADING);
    waitUntil(
        () ->
            voter.getElectionAlg() instanceof FastLeaderElection election
                && election.getLogicalClock() > 1);

    leaderServer.addr = leaderAddress;

    waitUntil(() -> voter.getCurrentEpoch() > 0 && leader.getCurrentEpoch() > 0);
    assertThat(List.of(voter.getPeerState(), leader.getPeerState()))
        .containsExactlyInAnyOrder(ServerState.LEADING, ServerState.FOLLOWING);
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }
}
