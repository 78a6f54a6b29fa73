package io.puffinwal.server.replica;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LiveLogs;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Executes append frames. Consecutive entries that continue open segments take the live path, whose
 * effect is that of {@link ReplicaRules#applyAppend}. Every other entry is expanded to the request
 * that it abbreviates, and {@link ReplicaService} executes that.
 */
final class FrameService {
  /** Executes an entry by the general rules. */
  interface EntryExecutor {
    /**
     * Returns the refusal of an append, and otherwise null.
     *
     * @param replica null if the entry is unbound or corrupt
     */
    @Nullable AppendResponse executeEntry(
        Session session, AppendFrame frame, int entry, @Nullable Replica replica, Result admission);
  }

  private final NodeContext context;
  private final ReplicaTable table;
  private final AdmissionPolicy policy;
  private final LiveLogs logs;
  private final EntryExecutor requests;
  private final InboundStreamTable streams;
  private final DuplicateVerifier verifier;

  private final long[] committedCounts = new long[AppendFrame.MAX_ENTRY_COUNT];
  private int queuedPushBytes;

  FrameService(NodeContext context, EntryExecutor requests) {
    this.context = context;
    this.requests = requests;
    table = context.table();
    policy = table.getAdmissionPolicy();
    logs = context.store().getLiveLogs();
    streams = new InboundStreamTable(context);
    verifier = new DuplicateVerifier(context);
  }

  void registerHandlers(Dispatcher dispatcher) {
    table.setRemovalListener(streams::removeReplica);
    dispatcher.register(MessageType.BIND_SLOTS, BindSlots.class, this::handleBindSlots);
    dispatcher.register(MessageType.APPEND_FRAME, AppendFrame.class, this::handleFrame);
  }

  /** Skips a binding that is not allowed. The writer learns the cause from an empty append. */
  private void handleBindSlots(Session session, long requestId, BindSlots request) {
    InboundStream stream = streams.getStream(session, request.streamId(), request.partition());
    for (BindSlots.Binding binding : request.bindings()) {
      QuorumLogId id = binding.id();
      if (stream.findHandle(binding.slot()) == LiveLogs.NO_HANDLE
          && RequestValidator.mayWriteSegment(session, request.partition(), id)) {
        Replica replica = table.findOrCreateSegment(id, binding.confirmedTombstoneGeneration());
        if (replica != null) {
          table.updateLivePath(replica);
          streams.bindSlot(stream, binding.slot(), replica);
        }
      }
    }
  }

  private void handleFrame(Session session, long requestId, AppendFrame frame) {

    AppendFrame.Header header = frame.getHeader();
    Partition partition = table.getPartition(header.partition());
    InboundStream stream = streams.getStream(session, header.streamId(), header.partition());
    if (frame.getEntryCount() > 0) {
      ResolvedFrame resolved = new ResolvedFrame(stream, logs, partition.getDigests(), frame);
      FrameAcknowledger.PendingAck ack = stream.acknowledger.startAck(resolved);
      Result admission =
          table.checkSegmentAdmission(partition, header.confirmedTombstoneGeneration());
      executeEntries(session, frame, resolved, admission, ack);
      // No watermark follows while all logs of a stream wait for space, so retries would fill the
      // heap.
      if (!ack.areAllRefusedAsFull(frame.getEntryCount())) {
        streams.addUncommittedFrame(resolved);
      }
      ack.releaseHold();
    }
    applyWatermark(stream, partition, header);
  }

  private void executeEntries(
      Session session,
      AppendFrame frame,
      ResolvedFrame resolved,
      Result admission,
      FrameAcknowledger.PendingAck ack) {
    boolean isLive = admission == Result.OK && policy.admitsLivePath();

    int intactEnd = -1;
    int liveEnd = -1;
    for (int entry = 0; entry < frame.getEntryCount(); entry++) {
      if (entry > intactEnd) {
        intactEnd = resolved.verifyRecords(frame, entry);
      }
      if (isLive && entry > liveEnd) {
        liveEnd = findLiveEnd(frame, resolved, entry, intactEnd);
      }
      if (entry < liveEnd) {
        int storedEnd =
            logs.appendEntries(frame, resolved.getHandles(), entry, liveEnd, committedCounts);
        resolved.recordAppends(frame, entry, storedEnd, committedCounts, context.metrics());
        if (policy.hasQuotas()) {
          chargeQuotas(frame, resolved, entry, storedEnd);
        }
        if (resolved.hasSubscribers() && hasSpaceForPushes()) {
          resolved.copyRecords(frame, entry, storedEnd);
        }
        entry = storedEnd;
      }
      if (entry < frame.getEntryCount()) {

        Replica replica =
            entry < intactEnd ? streams.findReplica(resolved.getHandles()[entry]) : null;
        executeEntry(session, frame, entry, replica, admission, ack);
        if (frame.getRecordCount(entry) == 0) {
          resolved.truncationEntries.add(entry);
        }
      }
    }
  }

  /** Returns the first of the entries [startEntry, endEntry) that needs the general rules. */
  private int findLiveEnd(AppendFrame frame, ResolvedFrame resolved, int startEntry, int endEntry) {
    boolean hasQuotas = policy.hasQuotas();
    long nowNanos = hasQuotas ? context.loop().getNanoTime() : 0;
    for (int entry = startEntry; entry < endEntry; entry++) {
      Replica segment = hasQuotas ? streams.findReplica(resolved.getHandles()[entry]) : null;
      if (frame.mayEndInsideBatch(entry)
          || (segment != null && !policy.admitsQuota(segment, nowNanos))) {
        return entry;
      }
    }
    return endEntry;
  }

  private void chargeQuotas(
      AppendFrame frame, ResolvedFrame resolved, int startEntry, int endEntry) {
    for (int entry = startEntry; entry < endEntry; entry++) {
      QuotaTable.chargeAppend(
          Objects.requireNonNull(streams.findReplica(resolved.getHandles()[entry])),
          frame.getRecordOffset(entry + 1) - frame.getRecordOffset(entry));
    }
  }

  private void executeEntry(
      Session session,
      AppendFrame frame,
      int entry,
      @Nullable Replica replica,
      Result admission,
      FrameAcknowledger.PendingAck ack) {
    int slot = frame.getSlot(entry);
    RecordBatch duplicates =
        replica == null ? null : DuplicateVerifier.findDuplicates(frame, entry, replica);
    // A full node creates no replica for a binding.
    boolean isFull =
        replica == null
            && admission == Result.OK
            && !policy.admitsAllSegments(frame.getHeader().partition());
    // An entry whose duplicates cannot be compared is refused like a corrupt one.
    boolean isVerifiable =
        replica == null || duplicates == null || verifier.canVerify(replica, duplicates);
    AppendResponse refusal =
        requests.executeEntry(
            session, frame, entry, isVerifiable ? replica : null, isFull ? Result.FULL : admission);
    if (refusal != null) {
      ack.addRefusal(new FrameAck.Refusal(entry, slot, refusal));
    } else if (replica != null && duplicates != null) {
      ack.addHold();
      verifier.verifyDuplicates(
          replica,
          duplicates,
          mismatch -> {
            if (mismatch != null) {
              ack.addRefusal(new FrameAck.Refusal(entry, slot, mismatch));
            }
            ack.releaseHold();
          });
    }
  }

  /** R5. The watermark says nothing about the frames below its start, so they are only dropped. */
  private void applyWatermark(
      InboundStream stream, Partition partition, AppendFrame.Header header) {
    ResolvedFrame frame;
    while ((frame = streams.pollFrameBelow(stream, header.committedEnd())) != null) {
      if (frame.sequence >= header.committedStart() && partition.isVoter()) {
        pushEntries(frame, frame.commitEntries());
        commitTruncations(frame);
      }
    }
  }

  /** Copies take at most half of the memory for frames. Subscribers then read from the store. */
  private boolean hasSpaceForPushes() {
    return streams.getUncommittedBytes() + queuedPushBytes
        < InboundStreamTable.MAX_UNCOMMITTED_BYTES / 2;
  }

  /** Pushes run in their own group, so that many subscribers do not delay appends. */
  private void pushEntries(ResolvedFrame frame, IntList entries) {
    if (queuedPushBytes > InboundStreamTable.MAX_UNCOMMITTED_BYTES) {
      reportCommits(frame, entries);
    } else if (!entries.isEmpty()) {
      queuedPushBytes += frame.getSizeBytes();
      context
          .loop()
          .executeInGroup(
              SchedulingGroup.TAIL,
              () -> {
                queuedPushBytes -= frame.getSizeBytes();
                reportCommits(frame, entries);
              });
    }
  }

  private void reportCommits(ResolvedFrame frame, IntList entries) {
    for (int index = 0; index < entries.size(); index++) {
      int entry = entries.getInt(index);
      Replica replica = streams.findReplica(frame.getHandles()[entry]);
      if (replica != null) {
        replica.reportProgress(frame.findRecords(entry));
      }
    }
  }

  private void commitTruncations(ResolvedFrame frame) {
    for (int index = 0; index < frame.truncationEntries.size(); index++) {
      int entry = frame.truncationEntries.getInt(index);
      Replica replica = streams.findReplica(frame.getHandles()[entry]);
      if (replica != null) {
        QuorumLogId id = replica.getId();
        Position commit = Position.ofTruncation(id.epoch(), frame.getEndIndex(entry));
        table.update(replica, own -> ReplicaRules.applyCommit(id, own, commit));
      }
    }
  }
}
