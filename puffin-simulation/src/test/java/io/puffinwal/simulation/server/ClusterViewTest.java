package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.ForwardingSettings;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.GetClusterDelta;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.Welcome;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.rpc.ReadWindow;
import io.puffinwal.server.metadata.ConfirmedState;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.simulation.runtime.NetworkProfile;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client holds version 1 of one history, and a stub node serves the metadata store's state. */
class ClusterViewTest extends MetadataFixture {
  private static final String NODE_ID = "a0";

  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, NetworkProfile.RELIABLE);
  private final StoredClusterState backup = getStoredState();
  private final List<GetClusterDelta> requests = new ArrayList<>();
  private final SimulatedProcess nodeProcess = createProcess();
  private ClusterView view;
  private boolean closesOnWholeStateRequest;

  @BeforeEach
  void startClient() {
    String address = getState().getNode(NODE_ID).address();
    network.listen(address, nodeProcess, StubSession::new);
    changeState(state -> state.withController("b0"));
    SimulatedProcess loop = createProcess();
    var settings =
        new ClientSettings(
            List.of(address),
            CLUSTER_ID,
            "",
            /* isZoneMissing= */ false,
            Duration.ofMinutes(1),
            Duration.ofDays(1),
            512,
            Map.of(),
            /* lastSourceEpochs= */ Map.of(),
            /* sourceTokenOffsets= */ Map.of(),
            1,
            1,
            1 << 20,
            1 << 20,
            1 << 20,
            ReadWindow.DEFAULT_MIN_BYTES,
            PlacementPolicy.HASH,
            ForwardingSettings.DEFAULT);
    view =
        new ClusterView(
            loop,
            network.createEndpoint(loop),
            settings,
            new AtomicReference<>(CLUSTER_ID),
            new ReadWindow(ReadWindow.DEFAULT_MIN_BYTES));
    view.start(null);
    runUntilIdle();
    assertThat(view.getState()).isEqualTo(getState());
    requests.clear();
  }

  @Test
  void fetchesWholeStateOnceAfterChecksumMismatch() {
    forkHistory();
    pingNode();
    assertThat(view.getState()).isEqualTo(getState());

    changeState(state -> state.withController("a0"));
    pingNode();

    assertThat(view.getState()).isEqualTo(getState());
    assertThat(requests)
        .containsExactly(
            new GetClusterDelta(1), GetClusterDelta.WHOLE_STATE, new GetClusterDelta(2));
  }

  @Test
  void repeatsFailedFetchOfWholeState() {
    forkHistory();
    closesOnWholeStateRequest = true;
    pingNode();
    assertThat(view.getState().version()).isEqualTo(1);

    closesOnWholeStateRequest = false;
    runUntilIdle();

    assertThat(view.getState()).isEqualTo(getState());
    assertThat(requests).containsOnlyOnce(new GetClusterDelta(1));
  }

  /** Version 1 of the fork changes a node, which the delta from version 1 to 2 omits. */
  private void forkHistory() {
    metadata.putState(backup);
    changeState(state -> state.withNode(state.getNode("c0").withMode(NodeInfo.Mode.DRAINING)));
    changeState(state -> state.withController("c0"));
  }

  private void pingNode() {
    view.getChannel(NODE_ID, TrafficClass.CONTROL).send(0, new Ping());
    runUntilIdle();
  }

  private final class StubSession implements ConnectionListener {
    private final Connection connection;

    StubSession(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleMessage(long requestId, Message message) {
      if (message instanceof GetClusterDelta request) {
        handleFetch(requestId, request);
        return;
      }
      if (message instanceof Hello) {
        connection.send(0, new Welcome(Release.CURRENT.maxFeatureLevel(), CLUSTER_ID, NODE_ID));
      }
      connection.send(requestId, new StateNotice(getState().version()));
    }

    @Override
    public void handleClose(String cause) {}

    private void handleFetch(long requestId, GetClusterDelta request) {
      requests.add(request);
      if (closesOnWholeStateRequest && request.equals(GetClusterDelta.WHOLE_STATE)) {
        connection.close();
        return;
      }
      var confirmedState = new ConfirmedState(nodeProcess);
      confirmedState.advanceTo(getStoredState());
      confirmedState.describeChanges(request, response -> connection.send(requestId, response));
    }
  }
}
