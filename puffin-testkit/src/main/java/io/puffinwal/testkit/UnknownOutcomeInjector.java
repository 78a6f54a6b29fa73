package io.puffinwal.testkit;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.BindSlots.Binding;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Stops one writer with an append in flight, by intercepting the nodes' requests. Runs on their
 * event loop. See journal/testkit.md.
 *
 * <ol>
 *   <li>The segment loses its slot, so the nodes refuse its frame entries but not those of other
 *       logs, and the writer sends its records again.
 *   <li>For {@code COMMITTED}, a node stores the first record without acknowledging it.
 *   <li>The writer asks for the cause with an empty {@link Append}, and the node answers with a
 *       permanent failure. The writer stops only when a majority has done so, and a majority or no
 *       node then has the record.
 * </ol>
 */
final class UnknownOutcomeInjector {
  private static final long NO_RESPONSE_REQUEST_ID = 0;
  private static final Comparator<Binding> SEGMENT_ORDER =
      Comparator.comparing(
          Binding::id,
          Comparator.comparingLong(QuorumLogId::epoch).thenComparingInt(QuorumLogId::ordinal));

  private record WriterId(LogName name, long epoch) {
    static WriterId ofSegment(QuorumLogId id) {
      return new WriterId(id.name(), id.epoch());
    }
  }

  private record SlotKey(long streamId, int slot) {}

  private static final class NodeState {
    final Map<LogName, Binding> latestBindingByLog = new HashMap<>();
    final List<Binding> revokedBindings = new ArrayList<>();
    final Set<WriterId> refusedWriters = new HashSet<>();
  }

  private final Map<String, NodeState> nodeByZone = new HashMap<>();
  private final Map<LogName, Long> latestEpochByLog = new HashMap<>();
  private final Map<LogName, AppendOutcome> scheduledOutcomeByLog = new HashMap<>();
  private final Map<WriterId, AppendOutcome> outcomeByWriter = new HashMap<>();
  private long lastStreamId;

  void scheduleFault(LogName name, AppendOutcome outcome) {
    scheduledOutcomeByLog.put(name, outcome);
    for (NodeState node : nodeByZone.values()) {
      Binding binding = node.latestBindingByLog.remove(name);
      if (binding != null) {
        node.revokedBindings.add(binding);
      }
    }
  }

  /** Returns a listener that passes the requests of {@code connection} on to {@code session}. */
  ConnectionListener wrapSession(String zone, Connection connection, ConnectionListener session) {
    return new Interceptor(
        nodeByZone.computeIfAbsent(zone, _ -> new NodeState()), connection, session);
  }

  private final class Interceptor implements ConnectionListener {
    private final NodeState node;
    private final Connection connection;
    private final ConnectionListener session;

    private final Map<SlotKey, QuorumLogId> deniedIdBySlot = new HashMap<>();

    Interceptor(NodeState node, Connection connection, ConnectionListener session) {
      this.node = node;
      this.connection = connection;
      this.session = session;
    }

    @Override
    public void handleMessage(long requestId, Message message) {
      switch (message) {
        case BindSlots request -> session.handleMessage(requestId, filterBindings(request));
        case AppendFrame frame -> {
          removeRevokedBindings();
          interceptEntries(frame);
          session.handleMessage(requestId, frame);
        }
        case Append append -> handleAppend(requestId, append);
        default -> session.handleMessage(requestId, message);
      }
    }

    private BindSlots filterBindings(BindSlots request) {
      List<Binding> allowedBindings = new ArrayList<>();
      for (Binding binding : request.bindings()) {
        QuorumLogId id = binding.id();
        if (!scheduledOutcomeByLog.containsKey(id.name())
            && !outcomeByWriter.containsKey(WriterId.ofSegment(id))) {
          allowedBindings.add(binding);
          node.latestBindingByLog.merge(id.name(), binding, BinaryOperator.maxBy(SEGMENT_ORDER));
        } else {
          deniedIdBySlot.put(new SlotKey(request.streamId(), binding.slot()), id);
        }
      }
      return new BindSlots(request.streamId(), request.partition(), allowedBindings);
    }

    /** A node keeps one binding per segment, so binding it to an unused stream frees its slot. */
    private void removeRevokedBindings() {
      for (Binding binding : node.revokedBindings) {
        session.handleMessage(
            NO_RESPONSE_REQUEST_ID,
            new BindSlots(++lastStreamId, binding.id().partition(), List.of(binding)));
      }
      node.revokedBindings.clear();
    }

    private void interceptEntries(AppendFrame frame) {
      for (int entry = 0; entry < frame.getEntryCount(); entry++) {
        QuorumLogId id =
            deniedIdBySlot.get(new SlotKey(frame.getHeader().streamId(), frame.getSlot(entry)));
        if (id != null
            && frame.getRecordCount(entry) > 0
            && frame.getFirstIndex(entry) == frame.getCommitEnd(entry)) {
          interceptFirstRecord(frame.expandEntry(entry, id));
        }
      }
    }

    private void interceptFirstRecord(Append append) {
      QuorumLogId id = append.id();
      WriterId writer = WriterId.ofSegment(id);
      if (id.epoch() == latestEpochByLog.merge(id.name(), id.epoch(), Math::max)) {
        outcomeByWriter.computeIfAbsent(writer, _ -> scheduledOutcomeByLog.remove(id.name()));
      }
      AppendOutcome outcome = outcomeByWriter.get(writer);
      if (outcome != null
          && node.refusedWriters.add(writer)
          && outcome == AppendOutcome.COMMITTED) {
        long firstIndex = append.records().firstIndex();
        // The first append may be an atomic batch, inside which no position may end.
        int[] recordCount = new int[1];
        append
            .records()
            .slice(firstIndex, firstIndex + 1)
            .copyRecords(
                id.getTimestampBytes(), (_, _, _, _, batchSize) -> recordCount[0] = batchSize);
        RecordBatch firstAppend = append.records().slice(firstIndex, firstIndex + recordCount[0]);
        session.handleMessage(
            NO_RESPONSE_REQUEST_ID,
            new Append(
                id,
                append.epoch(),
                append.commit(),
                append.confirmedTombstoneGeneration(),
                firstAppend));
      }
    }

    private void handleAppend(long requestId, Append append) {
      QuorumLogId id = append.id();
      latestEpochByLog.merge(id.name(), append.epoch(), Math::max);
      // Other epochs append metadata entries, or recover the segment.
      if (append.epoch() == id.epoch() && node.refusedWriters.contains(WriterId.ofSegment(id))) {
        String description = "Injected by TestCluster.forceUnknownOutcome: log=" + id.name();
        connection.send(requestId, new Failure(Failure.Code.INVALID_REQUEST, description));
      } else {
        session.handleMessage(requestId, append);
      }
    }

    @Override
    public void handleClose(String cause) {
      session.handleClose(cause);
    }
  }
}
