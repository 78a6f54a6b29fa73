package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetClusterState;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.runtime.rpc.EndpointProbe;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * One attempt to fetch the state of a known cluster, or of the one that the endpoints agree on.
 * Calls exactly one callback, unless it is closed first. Used only on its event loop.
 */
final class ClusterDiscovery {
  private final Consumer<List<Failure>> onFailure;
  private final EndpointProbe probe;
  private final EventLoop.Timer ticker;
  private boolean isClosed;

  ClusterDiscovery(
      EventLoop loop,
      Network network,
      List<String> endpoints,
      UUID clusterId,
      Consumer<ClusterState> onSuccess,
      Consumer<List<Failure>> onFailure) {
    this.onFailure = onFailure;
    ticker = loop.schedulePeriodically(NodeChannel.TICK, this::advanceTick);
    probe =
        new EndpointProbe(
            loop,
            network,
            endpoints,
            clusterId,
            new GetClusterState(),
            state -> {
              close();
              onSuccess.accept(state);
            },
            refusal -> reportFailures(List.of(refusal)));
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    ticker.cancel();
    probe.close();
  }

  private void advanceTick() {
    probe.advanceTick();
    List<Failure> failures = probe.listFailuresIfAllFailed();
    if (!failures.isEmpty() && !isClosed) {
      reportFailures(failures);
    }
  }

  private void reportFailures(List<Failure> failures) {
    close();
    onFailure.accept(failures);
  }
}
