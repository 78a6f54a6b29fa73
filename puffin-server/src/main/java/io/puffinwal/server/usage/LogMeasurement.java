package io.puffinwal.server.usage;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.MeasureSegments;
import io.puffinwal.protocol.message.MeasureSegmentsResponse;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.replica.MetadataEntries;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sums the retained bytes of one log: reads its segment list from one voter of its metadata log,
 * and asks one voter of each segment. Sends no message where that voter is this node. Single use.
 */
final class LogMeasurement {
  /** Receives the result, possibly during {@link #start}. */
  interface Callback {
    /**
     * Reports the log's retained bytes less those of the local segment, which may grow meanwhile.
     *
     * @param isComplete false if {@code otherBytes} is only a lower bound
     */
    void handleResult(long otherBytes, boolean isComplete);
  }

  private final NodeContext context;
  private final RetentionLimits limits;
  private final Replica localSegment;
  private final int zoneIndex;
  private final Callback callback;
  private long otherBytes;
  private boolean isComplete = true;
  private int pendingCount;

  /** Prefers the voters of the zone {@code zoneIndex}. */
  LogMeasurement(
      NodeContext context,
      RetentionLimits limits,
      Replica localSegment,
      int zoneIndex,
      Callback callback) {
    this.context = context;
    this.limits = limits;
    this.localSegment = localSegment;
    this.zoneIndex = zoneIndex;
    this.callback = callback;
  }

  /** Answers {@code request} from the replicas of {@code table}. */
  static MeasureSegmentsResponse measureSegments(
      ReplicaTable table, RetentionLimits limits, MeasureSegments request) {
    long retainedBytes = 0;
    boolean isComplete = true;
    for (MeasureSegments.Target target : request.targets()) {
      Replica replica = table.findReplica(target.id());
      if (!table.getPartition(target.id().partition()).isVoter()) {
        // A former member may have missed trims.
        isComplete = false;
      } else if (replica == null) {
        isComplete &= target.minEndIndex() == 0;
      } else if (!replica.getState().isDeleted()) {
        retainedBytes += limits.measureBytes(replica);
        isComplete &=
            replica.getMissingRecordCount() == 0
                && replica.getState().position().end() >= target.minEndIndex();
      }
    }
    return new MeasureSegmentsResponse(retainedBytes, isComplete);
  }

  void start() {
    QuorumLogId id = context.cluster().getState().getMetadataLogId(localSegment.getId().name());
    String nodeId = selectVoter(id.partition());
    if (nodeId.equals(context.table().getNodeId())) {
      boolean isVoter = context.table().getPartition(id.partition()).isVoter();
      handleMetadataLog(
          ReplicaTable.getStateOrEmpty(isVoter ? context.table().findReplica(id) : null));
    } else {
      sendRequest(
          nodeId,
          new GetStatus(id, 0),
          response ->
              handleMetadataLog(
                  response instanceof StatusResponse status ? status.state() : ReplicaState.EMPTY));
    }
  }

  /**
   * The entry need not be committed: only a new epoch can discard it, and that epoch's segment
   * causes another measurement.
   */
  private void handleMetadataLog(ReplicaState metadataLog) {
    MetadataEntry entry = MetadataEntries.decodeEntry(metadataLog);
    if (entry == null) {
      callback.handleResult(0, /* isComplete= */ false);
      return;
    }
    MetadataEntries.createArchiveLoader(context, localSegment.getId().name())
        .loadArchives(
            entry,
            archive -> archive.hasSegmentsFrom(entry.retainedSequence()),
            loaded -> {
              isComplete = loaded != null;
              requestSizes(loaded == null ? entry : loaded);
            });
  }

  private void requestSizes(MetadataEntry entry) {
    if (MetadataEntries.mayListLater(entry, localSegment.getId())) {
      isComplete = false;
    } else {
      otherBytes = -limits.measureBytes(localSegment);
    }
    Map<String, List<MeasureSegments.Target>> targetsByNodeId = new LinkedHashMap<>();
    for (Segment segment : entry.segments()) {
      if (!segment.isObsolete(entry.retainedSequence())) {
        targetsByNodeId
            .computeIfAbsent(selectVoter(segment.partition()), _ -> new ArrayList<>())
            .add(
                new MeasureSegments.Target(
                    segment.getId(localSegment.getId().name()),
                    segment.endSequence() - segment.startSequence()));
      }
    }
    pendingCount = targetsByNodeId.size();
    if (pendingCount == 0) {
      callback.handleResult(otherBytes, isComplete);
    }
    targetsByNodeId.forEach(
        (nodeId, targets) -> requestBytes(nodeId, new MeasureSegments(targets)));
  }

  private void requestBytes(String nodeId, MeasureSegments request) {
    if (nodeId.equals(context.table().getNodeId())) {
      addResponse(measureSegments(context.table(), limits, request));
    } else {
      sendRequest(nodeId, request, this::addResponse);
    }
  }

  private void addResponse(Message message) {
    if (message instanceof MeasureSegmentsResponse response) {
      otherBytes += response.retainedBytes();
      isComplete &= response.isComplete();
    } else {
      isComplete = false;
    }
    if (--pendingCount == 0) {
      callback.handleResult(otherBytes, isComplete);
    }
  }

  /** Returns the first responsive voter from {@code zoneIndex} on, or any member without one. */
  private String selectVoter(int partition) {
    List<Member> members = context.table().getPartition(partition).getMembership().members();
    for (int offset = 0; offset < members.size(); offset++) {
      Member member = members.get((zoneIndex + offset) % members.size());
      if (member.isVoter()
          && (member.nodeId().equals(context.table().getNodeId())
              || getChannel(member.nodeId()).isResponsive())) {
        return member.nodeId();
      }
    }
    return members.get(zoneIndex).nodeId();
  }

  private void sendRequest(String nodeId, Message request, Consumer<Message> onResponse) {
    getChannel(nodeId).request(request, NodePool.PEER_REQUEST_TIMEOUT, onResponse);
  }

  private NodeChannel getChannel(String nodeId) {
    return context.peers().getChannel(nodeId, TrafficClass.CONTROL);
  }
}
