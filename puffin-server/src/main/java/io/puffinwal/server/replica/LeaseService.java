package io.puffinwal.server.replica;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.OpenSegments;
import io.puffinwal.protocol.message.RenewLeases;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.Session;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * R15: tells each writer which of its segments are still open, without visiting them. A replica
 * clears its own bit when it is sealed or deleted. Not thread-safe.
 */
final class LeaseService {
  /**
   * The bits of one member. A join may have replaced any state since an earlier one set its own.
   */
  private record SegmentSet(long setId, long memberId, BitSet openIndexes) {}

  private final ReplicaTable table;
  private final Map<Session, Map<Integer, SegmentSet>> setsBySession = new HashMap<>();

  LeaseService(ReplicaTable table) {
    this.table = table;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(MessageType.RENEW_LEASES, RenewLeases.class, this::handleRenewal);
  }

  /** The answer reports only the absence of changes, so it need not wait for the disk. */
  private void handleRenewal(Session session, long requestId, RenewLeases request) {
    Partition partition = table.getPartition(request.partition());
    // The answer confirms the next generation, which may belong to a history that was lost.
    Result result =
        request.confirmedTombstoneGeneration() >= table.getStoredTombstoneGeneration()
            ? Result.EXPIRED_GENERATION
            : table.checkSegmentAdmission(partition, request.confirmedTombstoneGeneration());
    BitSet openIndexes =
        result == Result.OK ? addSegments(session, partition, request) : new BitSet();
    session.respond(
        requestId,
        new OpenSegments(
            result, partition.getMemberId(), partition.getGeneration(), openIndexes.toByteArray()));
  }

  private BitSet addSegments(Session session, Partition partition, RenewLeases request) {
    Map<Integer, SegmentSet> sets = setsBySession.computeIfAbsent(session, this::registerSession);
    SegmentSet set = sets.get(request.partition());
    if (set == null || set.setId != request.setId() || set.memberId != partition.getMemberId()) {
      set = new SegmentSet(request.setId(), partition.getMemberId(), new BitSet());
      sets.put(request.partition(), set);
    }
    for (RenewLeases.Addition addition : request.additions()) {
      QuorumLogId id = addition.id();
      if (addition.index() < RenewLeases.MAX_SEGMENT_COUNT
          && RequestValidator.mayWriteSegment(session, request.partition(), id)) {
        Replica replica = table.findOrCreateSegment(id, request.confirmedTombstoneGeneration());
        if (replica != null) {
          replica.setLeaseBit(set.openIndexes, addition.index());
        }
      }
    }
    return set.openIndexes;
  }

  private Map<Integer, SegmentSet> registerSession(Session session) {
    session.addCloseListener(() -> setsBySession.remove(session));
    return new HashMap<>();
  }
}
