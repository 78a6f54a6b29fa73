package io.puffinwal.simulation.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final QuorumLogId SEGMENT = new QuorumLogId(LogName.of("ledger"), 0, 1, 0);

  private final Scheduler scheduler = new Scheduler(1, null);
  private final SimulatedNetwork network =
      new SimulatedNetwork(
          scheduler, new NetworkProfile(1_000_000, 900_000, 0, 0.3, 0, 0, 0, 0, 50_000_000));
  private final SimulatedProcess client =
      new SimulatedProcess(scheduler, new Host("client", 0, false), 1);
  private final SimulatedProcess server =
      new SimulatedProcess(scheduler, new Host("server", 1, true), 1);
  private final Recorder clientEvents = new Recorder();
  private final Recorder serverEvents = new Recorder();
  private Connection serverEnd;
  private Connection clientEnd;

  private static final class Recorder implements ConnectionListener {
    final List<Message> messages = new ArrayList<>();
    boolean isClosed;

    @Override
    public void handleMessage(long requestId, Message message) {
      messages.add(message);
    }

    @Override
    public void handleClose(String cause) {
      isClosed = true;
    }
  }

  @BeforeEach
  void connect() {
    network.listen(
        "server:1",
        server,
        connection -> {
          serverEnd = connection;
          return serverEvents;
        });
    clientEnd =
        network.createEndpoint(client).connect("server:1", TrafficClass.CONTROL, clientEvents);
    sendAndRun(new Ping());
    serverEvents.messages.clear();
  }

  @Test
  void keepsTheOrderThroughStallsAndPauses() {
    List<StateNotice> notices = IntStream.range(0, 100).mapToObj(StateNotice::new).toList();
    for (StateNotice notice : notices) {
      clientEnd.send(0, notice);
      scheduler.runFor(Duration.ofMillis(2));
      if (notice.version() == 50) {
        server.pause();
      }
    }
    server.resume();
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(serverEvents.messages).isEqualTo(notices);
  }

  @Test
  void overwritesABatchAfterItsDelivery() {
    sendAndRun(new Records(Result.OK, RecordBatch.create(SEGMENT, 0, List.of(new byte[20]))));

    assertThat(((Records) serverEvents.messages.getFirst()).records().isIntact(SEGMENT)).isFalse();
  }

  @Test
  void holdsTrafficInOneDirectionUntilThePartitionHeals() {
    Runnable heal = network.addPartition((source, destination) -> destination.isStorageNode());
    serverEnd.send(0, new Ping());
    sendAndRun(new Ping());
    assertThat(clientEvents.messages).hasSize(1);
    assertThat(serverEvents.messages).isEmpty();

    heal.run();
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(serverEvents.messages).hasSize(1);
  }

  @Test
  void queuesBytesWhileTheReceiverDoesNotRead() {
    serverEnd.setReadEnabled(false);
    sendAndRun(new Ping());
    assertThat(clientEnd.getQueuedBytes()).isPositive();

    serverEnd.setReadEnabled(true);
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(clientEnd.getQueuedBytes()).isZero();
    assertThat(serverEvents.messages).hasSize(1);
  }

  @Test
  void powerLossIsSilentUntilTheHostReturns() {
    network.killProcess(server, true);
    sendAndRun(new Ping());
    assertThat(clientEvents.isClosed).isFalse();

    network.restorePower(server.getHost());
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(clientEvents.isClosed).isTrue();
  }

  private void sendAndRun(Message message) {
    clientEnd.send(0, message);
    scheduler.runFor(Duration.ofSeconds(1));
  }
}
