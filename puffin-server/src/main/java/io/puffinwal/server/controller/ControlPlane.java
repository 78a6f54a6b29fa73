package io.puffinwal.server.controller;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.rpc.NodePool;
import io.puffinwal.protocol.runtime.EventLoop;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.replica.RepairStatus;
import io.puffinwal.server.session.RequestHandler;
import io.puffinwal.storage.LogStore;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Starts the control plane of a node. */
public final class ControlPlane {
  private ControlPlane() {}

  /** Starts the controller and registers the handlers of reports and administration. */
  public static void start(
      EventLoop loop,
      String nodeId,
      LogStore store,
      ClusterStateStore stateStore,
      NodePool peers,
      Supplier<RepairStatus> repairStatus,
      ControllerSettings settings,
      BiConsumer<MessageType, RequestHandler> registry) {
    registry.accept(MessageType.REPORT_SLOW_NODE, (session, requestId, request) -> {});
    long[] observedEra = {stateStore.getState().era()};
    loop.schedulePeriodically(
        settings.eraInterval(),
        () -> {
          long era = observedEra[0];
          stateStore.update(
              state -> state.era() == era ? state.withEra(era + 1) : state,
              () -> observedEra[0] = stateStore.getState().era());
        });
  }
}
