package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.FencedException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.client.internal.quorum.TailQuery;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.metadatalog.RegisterValue;
import io.puffinwal.runtime.Backoff;
import java.time.Duration;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * R26: changes a register atomically. It seals the register at a new epoch (R2), applies the change
 * to the donor's value (R3) and commits the result (R5). It starts again whenever another update
 * fences it. Not thread-safe.
 */
final class RegisterUpdate {
  /** Must be idempotent: a retry may receive the result of an earlier attempt. */
  interface Change {
    RegisterValue applyChange(RegisterValue value, long epoch);
  }

  private final ClusterView cluster;
  private final Scope operation;
  private final QuorumLogId id;
  private final Change change;
  private final ObjLongConsumer<RegisterValue> onCommit;
  private final Backoff backoff = new Backoff(Duration.ofMillis(1), Duration.ofSeconds(1));

  /** {@code onCommit} receives the committed value and its epoch. */
  RegisterUpdate(
      ClusterView cluster,
      Scope operation,
      LogName register,
      Change change,
      ObjLongConsumer<RegisterValue> onCommit) {
    this.cluster = cluster;
    this.operation = operation;
    this.change = change;
    this.onCommit = onCommit;
    id = cluster.getState().getMetadataLogId(register);
  }

  /** {@code knownEpoch} is a guess of the register's promise; a low one costs a round trip. */
  void startAbove(long knownEpoch) {
    new Attempt(knownEpoch + 1).start();
  }

  private void handleAttemptFailure(PuffinException cause) {
    if (cause instanceof FencedException fenced && fenced.getFencingEpoch() != Long.MAX_VALUE) {
      backoff.scheduleRetry(cluster.getLoop(), () -> startAbove(fenced.getFencingEpoch()));
    } else {
      operation.fail(cause);
    }
  }

  private final class Attempt extends QuorumCall<StatusResponse> {
    private final long epoch;
    private final long ownerId;

    Attempt(long epoch) {
      super(
          RegisterUpdate.this.cluster,
          operation.createChild(RegisterUpdate.this::handleAttemptFailure),
          id.partition(),
          StatusResponse.class);
      this.epoch = epoch;
      ownerId = cluster.getLoop().getRandom().nextLong() | 1;
    }

    @Override
    protected Message createRequest(int zoneIndex) {
      return new Seal(id, epoch, ownerId, cluster.getState().tombstoneGeneration());
    }

    @Override
    protected boolean isIntact(StatusResponse response) {
      return TailQuery.hasIntactEntry(id, response.state());
    }

    @Override
    protected void evaluateVotes(List<Vote<StatusResponse>> votes) {
      if (votes.stream().anyMatch(vote -> vote.result() != Result.OK)) {
        scope.fail(
            new FencedException(
                id.name().toString(), epoch, Math.max(epoch, StatusCall.getMaxPromise(votes))));
      } else if (votes.size() >= route.getQuorumSize()) {
        finish();
        ReplicaState donor = StatusCall.selectDonor(votes);
        commitValue(change.applyChange(RegisterReader.decodeValue(donor), epoch), donor);
      }
    }

    private void commitValue(RegisterValue value, ReplicaState donor) {
      long index = donor.position().end();
      RecordBatch record = RecordBatch.create(id, index, List.of(value.encode()));
      if (record.getSizeBytes() > Limits.MAX_RECORD_BYTES) {
        scope.fail(
            new RequestRefusedException(
                "Consumer has too many logs: shardCursorCount=%d shardBytes=%d limit=%d. Divide them among consumers with longer prefixes."
                    .formatted(
                        value.cursors().size(), record.getSizeBytes(), Limits.MAX_RECORD_BYTES)));
        return;
      }
      new AppendCall(
          cluster, scope, id, new Position(epoch, index + 1), () -> onCommit.accept(value, epoch)) {
        @Override
        protected Message createRequest(int zoneIndex) {
          return new Append(id, epoch, donor.commit(), 0, record);
        }
      }.start();
    }
  }
}
