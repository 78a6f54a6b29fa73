package io.puffinwal.server.usage;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.ListSegmentUsage;
import io.puffinwal.protocol.message.MeasureSegments;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.SegmentUsagePage;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.Session;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Answers requests for the sizes of this node's segments. Not thread-safe. */
public final class UsageService {
  private static final int MAX_PAGE_ENTRY_COUNT = 256;

  private final NodeContext context;
  private final LimitEnforcer enforcer;

  public UsageService(NodeContext context, LimitEnforcer enforcer) {
    this.context = context;
    this.enforcer = enforcer;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        MessageType.LIST_SEGMENT_USAGE, ListSegmentUsage.class, this::handleListing);
    dispatcher.register(
        MessageType.MEASURE_SEGMENTS, MeasureSegments.class, this::handleMeasurement);
  }

  private void handleMeasurement(Session session, long requestId, MeasureSegments request) {
    // An invalid partition must refuse the request before it is charged to the budget.
    request.targets().forEach(target -> context.table().getPartition(target.id().partition()));
    RequestScope scope = session.openRequest(requestId);
    if (scope != null) {
      new SegmentMeasurement(
              context,
              enforcer.getLimits(),
              response -> {
                scope.close();
                session.respond(requestId, response);
              })
          .measureSegments(request);
    }
  }

  private void handleListing(Session session, long requestId, ListSegmentUsage request) {
    Partition partition = context.table().getPartition(request.partition());
    RequestScope scope = session.openRequest(requestId);
    if (scope != null) {
      context
          .loop()
          .executeInGroup(
              SchedulingGroup.BULK,
              () -> {
                if (!scope.isClosed()) {
                  scope.close();
                  session.respond(requestId, createPage(partition, request, session.getRights()));
                }
              });
    }
  }

  /** A page ends only at a listed segment, so that it reveals no name that may not be read. */
  private Message createPage(
      Partition partition, ListSegmentUsage request, AccessPolicy.Rights rights) {
    if (!partition.isServing()) {
      return Failure.ofUnavailable(
          "Not a voter: nodeId=%s partition=%d"
              .formatted(context.table().getNodeId(), partition.getIndex()));
    }
    byte[] prefix = request.prefix().getBytes(StandardCharsets.UTF_8);
    List<SegmentUsagePage.Entry> entries = new ArrayList<>();
    for (Replica replica : partition.getReplicasAfter(request.afterId())) {
      QuorumLogId id = replica.getId();
      if (!id.isMetadataLog()
          && id.name().startsWith(prefix)
          && rights.isAllowed(MessageType.Right.READ, id.name())
          && !replica.getState().isDeleted()) {
        entries.add(describeSegment(replica));
        if (entries.size() == MAX_PAGE_ENTRY_COUNT) {
          return new SegmentUsagePage(entries, partition.getMissingRecordCount(), id);
        }
      }
    }
    return new SegmentUsagePage(entries, partition.getMissingRecordCount(), null);
  }

  private SegmentUsagePage.Entry describeSegment(Replica replica) {
    ReplicaState state = replica.getState();
    return new SegmentUsagePage.Entry(
        replica.getId(),
        state.trimIndex(),
        state.position().end(),
        replica.getLog().getRetainedBytes(),
        replica.getLog().getDiscardedBytes(),
        enforcer.getLimits().findLimitBytes(replica.getId().name()),
        replica.getExceededLimitBytes() != 0,
        replica.getWriterPrincipal(),
        replica.getWriterHost());
  }
}
