package io.puffinwal.simulation.oracle;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Expands frames, watermarks and cumulative acknowledgements to the requests and responses that
 * they abbreviate, so that {@link MessageChecker} applies the same rules to each of those.
 */
final class FrameChecker {
  private record SlotKey(long streamId, int slot) {}

  private record FrameKey(long streamId, long sequence) {}

  private record Entry(int slot, int recordCount, long endIndex) {
    Position getPosition(QuorumLogId id) {
      return recordCount == 0
          ? Position.ofTruncation(id.epoch(), endIndex)
          : new Position(id.epoch(), endIndex);
    }
  }

  /** A node process, and the member and generation under which it acknowledges a stream. */
  private record Voter(SimulatedProcess process, long streamId, long memberId, long generation) {}

  private static final class FrameHistory {
    final List<Entry> entries;

    /** The entries that arrived at a process at or above its promise. */
    final Map<SimulatedProcess, BitSet> acceptableEntries = new HashMap<>();

    FrameHistory(List<Entry> entries) {
      this.entries = entries;
    }
  }

  private final Oracle oracle;
  private final MessageChecker messages;
  private final Map<SlotKey, QuorumLogId> idBySlot = new HashMap<>();
  private final Map<FrameKey, FrameHistory> frames = new HashMap<>();

  // The sequences whose entries have all been checked; cumulative ranges repeat them.
  private final Map<Voter, BitSet> checkedAcksByVoter = new HashMap<>();
  private final Map<Long, BitSet> checkedCommitsByStreamId = new HashMap<>();

  FrameChecker(Oracle oracle, MessageChecker messages) {
    this.oracle = oracle;
    this.messages = messages;
  }

  /** A binding may create a replica, so it is checked like an append that stores nothing. */
  void observeBindings(Delivery delivery, BindSlots request) {
    for (BindSlots.Binding binding : request.bindings()) {
      QuorumLogId id = binding.id();
      QuorumLogId firstId =
          idBySlot.putIfAbsent(new SlotKey(request.streamId(), binding.slot()), id);
      oracle.require(
          firstId == null || firstId.equals(id),
          Invariant.RECORD_IDENTITY,
          "One slot names two segments:",
          firstId,
          id);
      messages.observeRequest(
          delivery,
          0,
          new Append(
              id,
              id.epoch(),
              Position.ZERO,
              binding.confirmedTombstoneGeneration(),
              RecordBatch.createEmpty(0)));
    }
  }

  void observeFrame(Delivery delivery, AppendFrame frame) {
    AppendFrame.Header header = frame.getHeader();
    if (frame.getEntryCount() > 0) {
      observeEntries(delivery, frame);
    }
    BitSet checked =
        checkedCommitsByStreamId.computeIfAbsent(header.streamId(), id -> new BitSet());
    for (int sequence = checked.nextClearBit(Math.toIntExact(header.committedStart()));
        sequence < header.committedEnd();
        sequence = checked.nextClearBit(sequence + 1)) {
      FrameHistory history = frames.get(new FrameKey(header.streamId(), sequence));
      if (history != null) {
        checked.set(sequence);
        for (Entry entry : history.entries) {
          QuorumLogId id = idBySlot.get(new SlotKey(header.streamId(), entry.slot));
          if (id == null) {
            checked.clear(sequence);
          } else {
            oracle.getQuorumLog(id).checkCommit(entry.getPosition(id), delivery.sender());
          }
        }
      }
    }
  }

  void observeAck(SimulatedProcess process, FrameAck ack) {
    Voter voter = new Voter(process, ack.streamId(), ack.memberId(), ack.generation());
    BitSet checked = checkedAcksByVoter.computeIfAbsent(voter, key -> new BitSet());
    for (int sequence = checked.nextClearBit(Math.toIntExact(ack.startSequence()));
        sequence < ack.endSequence();
        sequence = checked.nextClearBit(sequence + 1)) {
      FrameHistory history = frames.get(new FrameKey(ack.streamId(), sequence));
      if (history == null || !history.acceptableEntries.containsKey(process)) {
        oracle.require(
            false,
            Invariant.DURABLE_RESPONSE,
            process,
            "never received frame",
            sequence,
            "of",
            ack);
      } else if (sequence == ack.endSequence() - 1 && !ack.refusals().isEmpty()) {
        checkEntries(process, ack, history, ack.refusals());
      } else {
        checked.set(sequence);
        checkEntries(process, ack, history, List.of());
      }
    }
  }

  private void observeEntries(Delivery delivery, AppendFrame frame) {
    oracle.countPathIf(frame.getEntryCount() > 1, RarePath.BATCH_WITH_SEVERAL_ENTRIES);
    long streamId = frame.getHeader().streamId();
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < frame.getEntryCount(); index++) {
      entries.add(
          new Entry(frame.getSlot(index), frame.getRecordCount(index), frame.getEndIndex(index)));
    }
    FrameHistory history =
        frames.computeIfAbsent(
            new FrameKey(streamId, frame.getHeader().sequence()), _ -> new FrameHistory(entries));
    oracle.require(
        history.entries.equals(entries),
        Invariant.RECORD_IDENTITY,
        "Two frames have one sequence number:",
        frame);
    BitSet acceptable =
        history.acceptableEntries.computeIfAbsent(delivery.receiver(), _ -> new BitSet());
    DiskHistory disk = oracle.getDisk(delivery.receiver().getHost());
    for (int index = 0; index < entries.size(); index++) {
      QuorumLogId id = idBySlot.get(new SlotKey(streamId, frame.getSlot(index)));
      oracle.countPathIf(id == null, RarePath.BATCH_ENTRY_UNBOUND);
      if (id != null) {
        messages.observeRequest(delivery, 0, frame.expandEntry(index, id));
        if (id.epoch() >= disk.getLatestPromisedEpoch(id)) {
          acceptable.set(index);
        }
      }
    }
  }

  private void checkEntries(
      SimulatedProcess process,
      FrameAck ack,
      FrameHistory history,
      List<FrameAck.Refusal> refusals) {
    Map<Integer, AppendResponse> refusalByEntry = new HashMap<>();
    refusals.forEach(refusal -> refusalByEntry.put(refusal.entryIndex(), refusal.response()));
    BitSet acceptable = Objects.requireNonNull(history.acceptableEntries.get(process));
    for (int index = 0; index < history.entries.size(); index++) {
      Entry entry = history.entries.get(index);
      AppendResponse response = refusalByEntry.get(index);
      oracle.require(
          response != null || acceptable.get(index),
          Invariant.PROMISE,
          process,
          "accepts an entry that is unbound or below its promise:",
          entry,
          ack);
      QuorumLogId id = idBySlot.get(new SlotKey(ack.streamId(), entry.slot));
      if (id != null) {
        Position end = entry.getPosition(id);
        messages.checkAppendResponse(
            process.getHost(),
            id,
            id.epoch(),
            response != null
                ? response
                : new AppendResponse(
                    Result.OK, ack.memberId(), ack.generation(), id.epoch(), end, false));
      }
    }
  }
}
