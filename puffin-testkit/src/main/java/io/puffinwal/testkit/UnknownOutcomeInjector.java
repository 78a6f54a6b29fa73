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
 *       logs, and the writer retransmits its records as an {@link Append}.
 *   <li>For {@code COMMITTED}, a node stores the first record without acknowledging it.
 *   <li>The node answers with a permanent failure. The writer stops only when a majority has done
 *       so, and a majority or no node then has the record.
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

    private void handleAppend(long requestId, Append append) {
      QuorumLogId id = append.id();
      long latestEpoch = latestEpochByLog.merge(id.name(), append.epoch(), Math::max);
      if (append.epoch() != id.epoch()) {
        // A metadata entry, or a successor's recovery of the segment.
        session.handleMessage(requestId, append);
        return;
      }
      WriterId writer = WriterId.ofSegment(id);
      boolean hasRecords = append.records().count() > 0;
      if (hasRecords && id.epoch() == latestEpoch) {
        outcomeByWriter.computeIfAbsent(writer, _ -> scheduledOutcomeByLog.remove(id.name()));
      }
      AppendOutcome outcome = outcomeByWriter.get(writer);
      if (outcome != null && hasRecords) {
        node.refusedWriters.add(writer);
        refuseAppend(requestId, append, outcome);
      } else if (!node.refusedWriters.contains(writer)) {
        // After a refusal, the response to an empty append would acknowledge the stored record.
        session.handleMessage(requestId, append);
      }
    }

    private void refuseAppend(long requestId, Append append, AppendOutcome outcome) {
      if (outcome == AppendOutcome.COMMITTED) {
        long firstIndex = append.records().firstIndex();
        RecordBatch firstRecord = append.records().slice(firstIndex, firstIndex + 1);
        session.handleMessage(
            NO_RESPONSE_REQUEST_ID,
            new Append(
                append.id(),
                append.epoch(),
                append.commit(),
                append.confirmedTombstoneGeneration(),
                firstRecord));
      }
      String description = "Injected by TestCluster.forceUnknownOutcome: log=" + append.id().name();
      connection.send(requestId, new Failure(Failure.Code.INVALID_REQUEST, description));
    }

    @Override
    public void handleClose(String cause) {
      session.handleClose(cause);
    }
  }
}
