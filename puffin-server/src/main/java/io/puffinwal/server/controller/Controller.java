package io.puffinwal.server.controller;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.report.NodeReporter;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every node. The node that {@link ClusterState#controllerNodeId} names raises the
 * tombstone generation, publishes conditions and moves partitions; the others claim that role when
 * its heartbeats stop or it keeps restarting. Not thread-safe.
 *
 * <p>Every decision is computed inside a compare-and-set, from the state that it replaces and from
 * the latest observations. A deposed controller therefore changes nothing, and a decision that
 * waited through an outage of the metadata store is made again.
 */
final class Controller {
  private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);

  /** A follower probes the controller once it has missed a heartbeat. */
  private static final int MISSED_HEARTBEAT_TICKS = 2;

  /** A controller stops its heartbeats if one attempt to write takes longer than this. */
  private static final int BLOCKED_WRITE_TICKS = 10;

  private static final int BALANCE_INTERVAL_TICKS = 5;

  /** This many nodes of each zone are always ready to claim the role. */
  private static final int CANDIDATE_COUNT = 3;

  /** The number of nodes whose TLS handshakes a cold JVM is assumed to complete in one tick. */
  private static final int CONNECTED_NODES_PER_TICK = 5;

  /**
   * After an election or a batch of starts, the timeout is extended until this many heartbeats have
   * passed without a change of the state.
   */
  private static final int SETTLING_HEARTBEAT_COUNT = 20;

  /** A controller loses its observations at each start, so it keeps the role for only so many. */
  private static final int MAX_CONTROLLER_RESTART_COUNT = 1;

  private final EventLoop loop;
  private final String nodeId;
  private final ClusterStateStore stateStore;
  private final ControllerSettings settings;
  private final NodeReporter reporter;
  private final PeerMonitor monitor;
  private final RecoveryBackoff backoff;
  private final StatePlanner planner;

  /** Present while this node is the controller. */
  private @Nullable FailureDetector detector;

  private ClusterState lastState;

  /** The number of running nodes that precede this one in its zone. */
  private long candidateRank;

  /** The observed starts of the controller's node during its term. */
  private int controllerRestartCount;

  private long tick;
  private long heartbeatTick;
  private long heartbeatCount;
  private long steadyHeartbeatCount = SETTLING_HEARTBEAT_COUNT;
  private long tombstoneGenerationStartTick;
  private long balanceTick;
  private long writeStartTick;

  /** True while a change is planned or written. It keeps the planner to one task at a time. */
  private boolean isWriting;

  Controller(
      EventLoop loop,
      String nodeId,
      ClusterStateStore stateStore,
      NodePool peers,
      NodeReporter reporter,
      ControllerSettings settings) {
    this.loop = loop;
    this.nodeId = nodeId;
    this.stateStore = stateStore;
    this.settings = settings;
    this.reporter = reporter;
    monitor = new PeerMonitor(loop, nodeId, peers, () -> reporter.createReport(false, true));
    backoff = new RecoveryBackoff(settings);
    planner = new StatePlanner(nodeId);
    lastState = stateStore.getState();
  }

  void start() {
    stateStore.addListener(this::handleState);
    handleState(lastState);

    loop.schedulePeriodically(ControllerSettings.TICK, this::advanceTick);
  }

  /** Returns true if this node is the controller and is able to act. */
  boolean isActive() {
    return isController(stateStore.getState())
        && monitor.hasMajorityContact()
        && !reporter.isDiskStalled()
        && !(isWriting && tick - writeStartTick > BLOCKED_WRITE_TICKS);
  }

  void handleHeartbeat(String controllerId) {
    if (!controllerId.isEmpty() && controllerId.equals(lastState.controllerNodeId())) {
      heartbeatTick = tick;
      monitor.recordHeartbeat(controllerId);
      // By now that controller has published every silent node as DOWN.
      if (++heartbeatCount == 2 * settings.getStallTicks()) {
        monitor.recordRunningNodes(lastState);
      }
    }
  }

  void endRecoveryBackoff() {
    backoff.clearFailures();
  }

  private void handleState(ClusterState state) {
    if (state.tombstoneGeneration() != lastState.tombstoneGeneration()) {
      tombstoneGenerationStartTick = tick;
    }
    if (!state.controllerNodeId().equals(lastState.controllerNodeId())) {
      heartbeatTick = tick;
      heartbeatCount = 0;
      steadyHeartbeatCount = SETTLING_HEARTBEAT_COUNT;
      controllerRestartCount = 0;
      detector = null;
      LOGGER.info(
          "Controller changed: previous={} current={}",
          lastState.controllerNodeId(),
          state.controllerNodeId());
    } else if (getControllerIncarnation(state) != getControllerIncarnation(lastState)) {
      controllerRestartCount++;
    }

    long startCount =
        state.nodes().values().stream()
            .filter(node -> node.incarnation() > lastState.version())
            .count();
    // The joins that follow a batch of starts load the controller as much as those starts.
    if (startCount > 1 || heartbeatCount < steadyHeartbeatCount) {
      steadyHeartbeatCount = heartbeatCount + SETTLING_HEARTBEAT_COUNT;
    }
    if (detector != null) {
      ChangeLog.logChanges(loop, lastState, state, detector);
    }
    String zone = state.getNode(nodeId).zone();
    candidateRank =
        state.nodes().headMap(nodeId).values().stream()
            .filter(node -> node.zone().equals(zone) && node.condition() != NodeInfo.Condition.DOWN)
            .count();
    lastState = state;
  }

  private void advanceTick() {
    tick++;
    ClusterState state = stateStore.getState();
    backoff.advanceTick(state);
    monitor.advanceTick(state, isActive());
    if (isController(state)) {
      monitor.probeZones(state);
      controlCluster(state);
    } else if (candidateRank < CANDIDATE_COUNT || tick - heartbeatTick > candidateRank) {
      // One more node per zone and tick, so that the probes do not prolong a controller's stall.
      monitor.probeZones(state);
      followController(state);
    }
  }

  private void followController(ClusterState state) {
    NodeInfo controller = state.nodes().get(state.controllerNodeId());
    if (controller != null) {
      monitor.observeNode(controller.id());
      if (tick - heartbeatTick >= MISSED_HEARTBEAT_TICKS) {
        monitor.probeNode(controller);
        NodeReport report = monitor.getReport(controller.id());
        if (report != null && report.isActiveController()) {
          heartbeatTick = Math.max(heartbeatTick, monitor.getReportProbeTick(controller.id()));
        }
      }
    }
    if (!isWriting && !reporter.isDiskStalled() && isControllerMissing(state)) {
      startWrite();
      stateStore.update(
          current -> {
            recordWriteAttempt();
            return isControllerMissing(current) ? current.withController(nodeId) : current;
          },
          () -> isWriting = false);
    }
  }

  private boolean isControllerMissing(ClusterState state) {
    boolean isCrashLooping =
        controllerRestartCount > MAX_CONTROLLER_RESTART_COUNT
            && state.controllerNodeId().equals(lastState.controllerNodeId())
            && !isController(state);
    if (state.controllerNodeId().isEmpty() || isCrashLooping) {
      return monitor.hasMajorityContact();
    }
    // Shorter than the stall timeout, so that a stalled controller is replaced as fast as any node.
    long timeoutTicks = Math.max(PeerMonitor.SUSPECT_TICKS + 2, settings.getStallTicks() - 1);
    // A new controller connects to all nodes, and starting nodes connect to it. That delays its
    // heartbeats, and a successor would have to repeat all of those handshakes.
    if (heartbeatCount < steadyHeartbeatCount) {
      timeoutTicks += state.nodes().size() / CONNECTED_NODES_PER_TICK;
    }
    return !isController(state)
        && Math.min(tick - heartbeatTick, monitor.getContactTicks()) >= timeoutTicks;
  }

  private void controlCluster(ClusterState state) {
    if (detector == null) {
      detector = new FailureDetector(settings, monitor, backoff);
    }
    monitor.probeAllNodes(state);
    detector.advanceTick(state);
    if (isWriting) {
      return;
    }
    boolean isBalanceDue = tick - balanceTick >= BALANCE_INTERVAL_TICKS;
    if (isBalanceDue) {
      balanceTick = tick;
    }
    UnaryOperator<ClusterState> change = prepareChange(isBalanceDue);
    startWrite();
    loop.offloadControlTask(
        () -> change.apply(state).equals(state),
        isUnchanged -> {
          if (isUnchanged) {
            isWriting = false;
          } else {
            // A retry after an unknown outcome may repeat a round of balancing, which is harmless.
            stateStore.updateOffLoop(
                () -> {
                  recordWriteAttempt();
                  return prepareChange(isBalanceDue);
                },
                () -> isWriting = false);
          }
        });
  }

  /** Returns the change that the latest observations call for, which runs in a control task. */
  private UnaryOperator<ClusterState> prepareChange(boolean isBalanceDue) {
    if (detector == null || !monitor.hasMajorityContact()) {
      return UnaryOperator.identity();
    }
    var request =
        new StatePlanner.Request(
            tick,
            detector.getObservations(),
            isBalanceDue,
            tick - tombstoneGenerationStartTick
                >= settings.getTombstoneGenerationTicks(detector.hasBlockingTombstones()));
    return state -> planner.planState(state, request);
  }

  private void startWrite() {
    isWriting = true;
    writeStartTick = tick;
  }

  /** The store has answered. Another controller would conflict with the same writers. */
  private void recordWriteAttempt() {
    writeStartTick = tick;
  }

  private boolean isController(ClusterState state) {
    return state.controllerNodeId().equals(nodeId);
  }

  private static long getControllerIncarnation(ClusterState state) {
    NodeInfo controller = state.nodes().get(state.controllerNodeId());
    return controller == null ? 0 : controller.incarnation();
  }
}
