package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StoreCursors;
import io.puffinwal.protocol.message.StoreCursorsResponse;
import java.util.List;

/**
 * Sends a {@link StoreCursors} until a quorum has accepted it. The client's own cluster state is
 * then at least as recent as each of theirs. Not thread-safe.
 */
final class CursorCall extends QuorumCall<StoreCursorsResponse> {
  private final StoreCursors request;
  private final long minStateVersion;
  private final Runnable onQuorum;
  private int refusingZones;

  /** A voter counts only once it holds {@code minStateVersion}. */
  CursorCall(
      ClusterView cluster,
      Scope scope,
      StoreCursors request,
      long minStateVersion,
      Runnable onQuorum) {
    super(cluster, scope, request.partition(), StoreCursorsResponse.class);
    this.request = request;
    this.minStateVersion = minStateVersion;
    this.onQuorum = onQuorum;
  }

  /**
   * R26: runs {@code onCurrent} once the client's registry reflects every open and drop that
   * returned before this call. Any one partition suffices for that.
   */
  static void refreshRegistry(ClusterView cluster, Scope scope, int partition, Runnable onCurrent) {
    new CursorCall(cluster, scope, new StoreCursors(partition, 0, List.of()), 0, onCurrent).start();
  }

  /**
   * R26: runs {@code onSpread} once a quorum of every partition holds {@code stateVersion}. The
   * client's registry then also reflects every drop that has released a record before this call.
   */
  static void spreadRegistry(
      ClusterView cluster, Scope scope, long stateVersion, Runnable onSpread) {
    int partitionCount = cluster.getState().partitions().size();
    var countdown = new Countdown(partitionCount, onSpread);
    for (int partition = 0; partition < partitionCount; partition++) {
      var request = new StoreCursors(partition, 0, List.of());
      new CursorCall(cluster, scope, request, stateVersion, countdown::finishStep).start();
    }
  }

  @Override
  protected Message createRequest(int zoneIndex) {
    return request;
  }

  @Override
  protected void evaluateVotes(List<Vote<StoreCursorsResponse>> votes) {
    refusingZones = 0;
    for (Vote<StoreCursorsResponse> vote : votes) {
      refusingZones |= isAccepted(vote) ? 0 : 1 << vote.zoneIndex();
    }
    ClusterState state = cluster.getState();
    if (!state.consumers().isMigrated()) {
      scope.recordProblem(
          "the consumers of version 0.2 are not migrated: partition 0 has no voter");
    } else if (isQuorum(
        votes, vote -> isAccepted(vote) && vote.response().stateVersion() <= state.version())) {
      finish();
      onQuorum.run();
    }
  }

  @Override
  protected boolean handleDelay() {
    cluster.suspectStaleState();
    repeatRequests(refusingZones & route.getResponsiveZones());
    return true;
  }

  private boolean isAccepted(Vote<StoreCursorsResponse> vote) {
    return vote.result() == Result.OK && vote.response().stateVersion() >= minStateVersion;
  }
}
