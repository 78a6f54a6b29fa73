package io.puffinwal.server.controller;

import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.GetNodeReport;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.NodeTime;
import io.puffinwal.protocol.message.ProbeNode;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.admin.ChangeNodeHandler;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.RepairStatus;
import io.puffinwal.server.report.NodeReporter;
import io.puffinwal.server.session.RequestHandler;
import io.puffinwal.storage.LogStore;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The control plane of a node. */
public final class ControlPlane {
  private static final Duration RELAY_TIMEOUT = Duration.ofMillis(500);

  private final Controller controller;
  private final NodeReporter reporter;

  private ControlPlane(Controller controller, NodeReporter reporter) {
    this.controller = controller;
    this.reporter = reporter;
  }

  /** Starts the controller and registers the handlers of reports and administration. */
  public static ControlPlane start(
      EventLoop loop,
      String nodeId,
      LogStore store,
      ClusterStateStore stateStore,
      NodePool peers,
      List<Partition> partitions,
      Supplier<RepairStatus> repairStatus,
      BooleanSupplier isDiskSaturated,
      ControllerSettings settings,
      BiConsumer<MessageType, RequestHandler> registry) {
    NodeReporter reporter =
        NodeReporter.start(
            loop,
            store,
            stateStore,
            partitions,
            repairStatus,
            isDiskSaturated,
            settings.stallTimeout());
    Controller controller = new Controller(loop, nodeId, stateStore, peers, reporter, settings);
    controller.start();

    registry.accept(
        MessageType.GET_TIME,
        (session, requestId, request) ->
            session.respond(requestId, new NodeTime(Math.max(0, loop.getWallClockMillis()))));
    registry.accept(
        MessageType.GET_NODE_REPORT,
        (session, requestId, request) ->
            session.respond(requestId, reporter.createReport(controller.isActive(), true)));
    registry.accept(
        MessageType.PROBE_NODE,
        (session, requestId, request) -> {
          ProbeNode probe = (ProbeNode) request;
          controller.handleHeartbeat(probe.activeControllerId());
          Message wrapped = probe.findRequest();
          if (wrapped == null && probe.nodeId().equals(nodeId)) {
            boolean isHeartbeat = !probe.activeControllerId().isEmpty();
            session.respond(requestId, reporter.createReport(controller.isActive(), isHeartbeat));
          } else {
            peers
                .getChannel(probe.nodeId(), session.getTrafficClass())
                .request(
                    wrapped == null ? new GetNodeReport() : wrapped,
                    wrapped == null ? RELAY_TIMEOUT : NodePool.PEER_REQUEST_TIMEOUT,
                    response -> session.respond(requestId, response));
          }
        });
    ChangeNodeHandler changeHandler = new ChangeNodeHandler(stateStore, peers);
    registry.accept(MessageType.CHANGE_NODE, changeHandler);
    registry.accept(MessageType.TRUST_DISKS, changeHandler);
    registry.accept(MessageType.RAISE_FEATURE_LEVEL, changeHandler);
    registry.accept(
        MessageType.START_REBALANCE,
        (session, requestId, request) -> {
          controller.endRecoveryBackoff();
          session.respond(requestId, new ClusterStateResponse(stateStore.getState()));
        });
    return new ControlPlane(controller, reporter);
  }

  public boolean isActiveController() {
    return controller.isActive();
  }

  public NodeReporter getReporter() {
    return reporter;
  }
}
