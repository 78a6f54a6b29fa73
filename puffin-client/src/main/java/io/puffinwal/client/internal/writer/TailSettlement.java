package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.client.internal.quorum.QuorumBackoff;
import io.puffinwal.client.internal.quorum.SegmentRecovery;
import io.puffinwal.client.internal.quorum.TombstoneGenerationLease;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.Backoff;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R9, steps 2 and 3 of the open at one epoch: seals the log's open segment and settles its tail.
 * Not thread-safe.
 */
final class TailSettlement {
  private final ClusterView cluster;
  private final Scope scope;
  private final QuorumLogId metadataLogId;
  private final long epoch;
  private final long ownerId;

  /** Starts anew for each epoch, so the winner of a race waits less than the losers. */
  private final Backoff backoff = QuorumBackoff.createBackoff();

  private @Nullable SegmentRecovery recovery;

  TailSettlement(
      ClusterView cluster, Scope scope, QuorumLogId metadataLogId, long epoch, long ownerId) {
    this.cluster = cluster;
    this.scope = scope;
    this.metadataLogId = metadataLogId;
    this.epoch = epoch;
    this.ownerId = ownerId;
  }

  static long generateOwnerId(ClusterView cluster) {
    return cluster.getLoop().getRandom().nextLong() | 1;
  }

  /**
   * Step 2, which may overlap step 1. Starts the recovery of {@code segment} unless it is running,
   * and stops that of any other.
   */
  SegmentRecovery sealSegment(Segment segment, long tombstoneGeneration) {
    QuorumLogId id = segment.getId(metadataLogId.name());
    if (recovery != null && recovery.getId().equals(id)) {
      return recovery;
    }
    return startRecovery(new Seal(id, epoch, ownerId, tombstoneGeneration));
  }

  /**
   * Step 3, after the metadata log has granted the epoch. Passes the final position of the open
   * segment of {@code entry} to {@code onSettled}, or zero if it has none.
   */
  void settleTail(MetadataEntry entry, long tombstoneGeneration, Consumer<Position> onSettled) {
    Segment segment = entry.findOpenSegment();
    if (segment == null) {
      onSettled.accept(Position.ZERO);
      return;
    }
    recoverTail(
        sealSegment(segment, tombstoneGeneration),
        segment.getCommit(entry.committedTruncationPoint()),
        tombstoneGeneration,
        end -> {
          // A retry at a recovery epoch may find the marker of a later owner, which no entry of
          // this epoch may name.
          if (end.epoch() > epoch && !RecoveryEpochs.isRecoveryEpoch(end.epoch())) {
            scope.fail(AppendCall.createFencedException(metadataLogId, epoch, end.epoch()));
          } else {
            onSettled.accept(end);
          }
        });
  }

  /** R28: no record of the settled segment has a greater timestamp. */
  long getMaxTimestampMillis() {
    return requireNonNull(recovery).getMaxTimestampMillis();
  }

  private SegmentRecovery startRecovery(Seal seal) {
    if (recovery != null) {
      recovery.finish();
    }
    var lease =
        new TombstoneGenerationLease(
            cluster,
            scope,
            metadataLogId,
            epoch,
            seal.confirmedTombstoneGeneration(),
            donor -> false,
            () -> requireNonNull(recovery).handleRenewedLease());
    recovery = new SegmentRecovery(cluster, scope, seal, lease);
    recovery.start();
    return recovery;
  }

  /** R25: a recovery epoch does not fence the opener, which recovers the segment again above it. */
  private void recoverTail(
      SegmentRecovery current,
      Position knownCommit,
      long tombstoneGeneration,
      Consumer<Position> onSettled) {
    current.recoverTail(
        knownCommit,
        onSettled,
        promise -> {
          if (!RecoveryEpochs.isRecoveryEpoch(promise) || promise == Long.MAX_VALUE) {
            scope.fail(AppendCall.createFencedException(current.getId(), epoch, promise));
            return;
          }
          Seal seal =
              new Seal(
                  current.getId(),
                  RecoveryEpochs.computeNextEpoch(promise),
                  generateOwnerId(cluster),
                  tombstoneGeneration);
          scope.recordProblem(
              "concurrent recoveries keep sealing the segment: segment=" + seal.id());
          backoff.scheduleRetry(
              cluster.getLoop(),
              () -> {
                if (!scope.isEnded()) {
                  recoverTail(startRecovery(seal), knownCommit, tombstoneGeneration, onSettled);
                }
              });
        });
  }
}
