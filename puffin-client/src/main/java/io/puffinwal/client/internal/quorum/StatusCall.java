package io.puffinwal.client.internal.quorum;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.QuorumLogRequest;
import io.puffinwal.protocol.message.StatusResponse;
import java.util.List;
import java.util.function.Consumer;

/** A request about one quorum log that is complete when a quorum has answered it. */
public final class StatusCall extends QuorumCall<StatusResponse> {
  private final QuorumLogRequest request;
  private final Consumer<List<Vote<StatusResponse>>> onQuorum;

  public StatusCall(
      ClusterView cluster,
      Scope scope,
      QuorumLogRequest request,
      Consumer<List<Vote<StatusResponse>>> onQuorum) {
    super(cluster, scope, request.id().partition(), StatusResponse.class);
    this.request = request;
    this.onQuorum = onQuorum;
  }

  /** Returns the greatest promise among {@code votes}. */
  public static long getMaxPromise(List<Vote<StatusResponse>> votes) {
    long maxPromise = 0;
    for (Vote<StatusResponse> vote : votes) {
      maxPromise = Math.max(maxPromise, vote.response().state().promisedEpoch());
    }
    return maxPromise;
  }

  /**
   * R15: returns {@code knownGeneration}, or the lowest tombstone generation of {@code votes} if
   * that is lower. A client may know generations that the metadata store has lost and will reuse,
   * and a single voter that knows them may be rolled back with the store.
   */
  public static long limitTombstoneGeneration(
      long knownGeneration, List<Vote<StatusResponse>> votes) {
    long generation = knownGeneration;
    for (Vote<StatusResponse> vote : votes) {
      generation = Math.min(generation, vote.response().tombstoneGeneration());
    }
    return generation;
  }

  /** R3: returns the state with the greatest position among {@code votes}. */
  public static ReplicaState selectDonor(List<Vote<StatusResponse>> votes) {
    ReplicaState donor = ReplicaState.EMPTY;
    for (Vote<StatusResponse> vote : votes) {
      ReplicaState state = vote.response().state();
      donor = state.position().isAfter(donor.position()) ? state : donor;
    }
    return donor;
  }

  @Override
  protected Message createRequest(int zoneIndex) {
    return request;
  }

  @Override
  protected void evaluateVotes(List<Vote<StatusResponse>> votes) {
    if (votes.size() >= route.getQuorumSize()) {
      finish();
      onQuorum.accept(votes);
    }
  }
}
