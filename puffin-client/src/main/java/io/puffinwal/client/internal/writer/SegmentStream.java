package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.quorum.TombstoneGenerationLease;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendBatch;
import io.puffinwal.protocol.message.Commit;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one segment's appends and commit positions for its voters: as entries of an {@link
 * AppendBatch} while the stream is bound on all of them, otherwise as full messages. The caller's
 * task flushes the sender's batch. Not thread-safe.
 */
final class SegmentStream {
  private static final long UNBOUND = -1;

  private final AppendSender sender;
  private final Route route;
  private final TombstoneGenerationLease lease;
  private final QuorumLogId id;
  private final long streamId;

  /** A copy of the id's field, which saves a cache miss per record. */
  private final long idHash;

  /** The version at which a full append bound the stream on all voters. */
  private long bindingVersion = UNBOUND;

  SegmentStream(
      AppendSender sender,
      Route route,
      TombstoneGenerationLease lease,
      QuorumLogId id,
      long streamId) {
    this.sender = sender;
    this.route = route;
    this.lease = lease;
    this.id = id;
    this.streamId = streamId;
    idHash = id.getStableHash();
  }

  QuorumLogId getSegmentId() {
    return id;
  }

  long getStreamId() {
    return streamId;
  }

  /** Reads what sending a record reads; see {@link AppendPrefetcher}. */
  long prefetchForSend() {
    return bindingVersion + idHash + lease.getConfirmedTombstoneGeneration();
  }

  /** Makes the next new records a full append, which binds the stream again. */
  void resetBinding() {
    bindingVersion = UNBOUND;
  }

  /** Sends {@code count} records, starting with {@code first}, to all zones. */
  void sendNewRecords(long commitIndex, @Nullable PendingAppend first, long firstIndex, int count) {
    if (canUseBatch()) {
      writeRecords(startEntry(commitIndex, firstIndex, count), first, firstIndex, count);
    } else {
      sendAppend(AppendSender.ALL_ZONES, commitIndex, first, firstIndex, count);
      bindingVersion = sender.getBindingVersion(route);
    }
  }

  /** Sends a full append to the zones in {@code zoneMask}. */
  void sendAppend(
      int zoneMask, long commitIndex, @Nullable PendingAppend first, long firstIndex, int count) {
    ByteBuf data = sender.clearRecordBuffer();
    writeRecords(data, first, firstIndex, count);
    RecordBatch records = new RecordBatch(firstIndex, count, data);
    sender.sendMessage(
        route,
        zoneMask,
        streamId,
        new Append(
            id,
            id.epoch(),
            toPosition(commitIndex),
            lease.getConfirmedTombstoneGeneration(),
            records));
  }

  void sendCommit(int zoneMask, long commitIndex) {
    sender.sendMessage(route, zoneMask, 0, new Commit(id, toPosition(commitIndex)));
  }

  /** Adds the commit position to the batch for all zones, or returns false. */
  boolean tryBatchCommit(long commitIndex) {
    if (!canUseBatch()) {
      return false;
    }
    startEntry(commitIndex, commitIndex, 0);
    return true;
  }

  private boolean canUseBatch() {
    return bindingVersion == sender.getBindingVersion(route) && sender.acceptsEntry(route);
  }

  private ByteBuf startEntry(long commitIndex, long firstIndex, int count) {
    ByteBuf out = sender.startEntry();
    AppendBatch.writeEntryHeader(
        out,
        QuorumLogId.toHashCode(idHash),
        streamId,
        lease.getConfirmedTombstoneGeneration(),
        commitIndex,
        firstIndex,
        count);
    return out;
  }

  private void writeRecords(
      ByteBuf out, @Nullable PendingAppend first, long firstIndex, int count) {
    PendingAppend append = first;
    for (int offset = 0; offset < count; offset++) {
      requireNonNull(append);
      RecordBatch.writeRecord(
          out, idHash, firstIndex + offset, append.payload, append.payloadBytes);
      append = append.next;
    }
  }

  private Position toPosition(long commitIndex) {
    return commitIndex == 0 ? Position.ZERO : new Position(id.epoch(), commitIndex);
  }
}
