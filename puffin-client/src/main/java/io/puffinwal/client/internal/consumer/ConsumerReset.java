package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ResetConsumers;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.StoreCursorsResponse;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.List;

/**
 * R26: sends a {@link ResetConsumers} until a quorum has executed it. That quorum includes a voter
 * that knows each registration. Not thread-safe.
 */
public final class ConsumerReset extends QuorumCall<StoreCursorsResponse> {
  private final ResetConsumers request;
  private final Runnable onFinished;

  /** {@code onFinished} also runs if the voters refuse the request, as version 0.3.0 does. */
  ConsumerReset(ClusterView cluster, Scope operation, ResetConsumers request, Runnable onFinished) {
    super(
        cluster,
        operation.createChild(refusal -> onFinished.run()),
        request.id().partition(),
        StoreCursorsResponse.class);
    this.request = request;
    this.onFinished = onFinished;
  }

  /**
   * R26: resets the consumers whose cursors exceed the settled end of {@code entry} although no
   * boundary limits them, as below feature level 7. They would skip the records that replace lost
   * ones. An open's {@code grants} preceded its committed entry, so their cursors count only
   * records of earlier epochs.
   */
  public static void resetLostCursors(
      ClusterView cluster,
      Scope operation,
      QuorumLogId metadataLogId,
      List<Vote<StatusResponse>> grants,
      MetadataEntry entry,
      Runnable onFinished) {
    Cursors cursors = Cursors.NONE;
    for (Vote<StatusResponse> grant : grants) {
      cursors = cursors.mergeWith(grant.response().state().cursors());
    }
    List<Long> consumerIds =
        cursors.listIdsAbove(entry.getHistoryNumber(), entry.epochStartSequence());
    if (consumerIds.isEmpty()) {
      onFinished.run();
    } else {
      var request = new ResetConsumers(metadataLogId, consumerIds);
      new ConsumerReset(cluster, operation, request, onFinished).start();
    }
  }

  @Override
  protected Message createRequest(int zoneIndex) {
    return request;
  }

  @Override
  protected void evaluateVotes(List<Vote<StoreCursorsResponse>> votes) {
    if (isQuorum(votes, vote -> vote.result() == Result.OK)) {
      scope.end();
      onFinished.run();
    }
  }

  @Override
  protected boolean handleDelay() {
    scope.recordProblem(
        "the log has lost records below a consumer's cursor, whose reset needs ZooKeeper");
    return false;
  }
}
