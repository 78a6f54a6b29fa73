package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Cancel;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetClusterState;
import io.puffinwal.protocol.message.IdentifyPeer;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.server.session.SessionLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Clients that stall or leak stay within the node's limits, and other clients are served. */
@Tag("slow")
class SessionBudgetTest {
  private static final SessionLimits LIMITS = SessionLimits.EMBEDDED;
  private static final QuorumLogId SEGMENT_ID = new QuorumLogId(LogName.of("log"), 0, 1, 0);
  private static final Read READ = new Read(SEGMENT_ID, 0, 1, 1);
  private static final Subscribe SUBSCRIBE_AT_END = new Subscribe(SEGMENT_ID, 1, Long.MAX_VALUE, 1);

  private final List<RawClient> clients = new ArrayList<>();
  private ScriptedCluster cluster;

  @BeforeEach
  void storeLargestRecord() {
    cluster = ScriptedCluster.startWithoutOracle(1, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE);
    RecordBatch record =
        RecordBatch.create(SEGMENT_ID, 0, List.of(new byte[Limits.MAX_RECORD_BYTES]));
    connectClient("writer")
        .sendRequest(2, new Append(SEGMENT_ID, 1, new Position(1, 1), Long.MAX_VALUE, record));
    cluster.runFor(Duration.ofMillis(100));
  }

  @Test
  void servesReaderAmongStalledReaders() {
    for (int count = 0; count < 60; count++) {
      sendReads(connectClient("stalled"), 4);
    }
    RawClient reader = connectClient("reader");
    sendReads(reader, 10);

    drainRecords(reader, 10);

    assertThat(reader.isClosed()).isFalse();
    assertThat(clients)
        .filteredOn(RawClient::isClosed)
        .isNotEmpty()
        .allSatisfy(client -> assertFailure(client, "connection buffers are full"));
  }

  @Test
  void deliversTailWithoutWaitingForStalledReaders() {
    for (int count = 0; count < 60; count++) {
      sendReads(connectClient("stalled"), 4);
    }
    cluster.runFor(Duration.ofMillis(50));
    RawClient subscriber = connectClient("subscriber");
    subscriber.sendRequest(1, new Subscribe(SEGMENT_ID, 0, Long.MAX_VALUE, 1));

    drainRecords(subscriber, 1);

    assertThat(clients).noneMatch(RawClient::isClosed);
  }

  @Test
  void keepsPausedReaderWhileMemoryIsAvailable() {
    RawClient reader = connectClient("reader");
    sendReads(reader, 20);
    cluster.runFor(Duration.ofSeconds(5));

    drainRecords(reader, 20);
  }

  @Test
  void skipsCancelledReads() {
    RawClient reader = connectClient("reader");
    sendReads(reader, 1);
    reader.sendRequest(2, new Cancel());
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(reader.getLastResponse()).isInstanceOf(StateNotice.class);
  }

  @Test
  void expiresQueuedReads() {
    RawClient reader = connectClient("reader");
    sendReads(reader, 20);
    for (int count = 0; count < 2; count++) {
      cluster.runFor(Duration.ofSeconds(20));
      reader.sendRequest(0, new Ping());
    }
    cluster.runFor(Duration.ofSeconds(21));

    assertFailure(reader, "expired in the node's queue");
    reader.drainResponses();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(reader.getLastResponse()).isNotInstanceOf(Records.class);
  }

  @Test
  void disconnectsSendersOfIncompleteFrames() {
    for (int count = 0; count < 100; count++) {
      connectClient("stalled").sendPartialFrame(Limits.MAX_FRAME_BYTES);
    }
    cluster.runFor(Duration.ofMillis(10));
    RawClient writer = connectClient("writer");
    writer.sendPartialFrame(Limits.MAX_FRAME_BYTES);

    assertThat(writer.isClosed()).isFalse();
    // Each also holds its unread welcome, so seven frames of 8 MiB fit in 64 MiB.
    assertThat(clients).filteredOn(RawClient::isClosed).hasSize(101 - 7);
  }

  @Test
  void replacesOnlyIdleConnectionsOfLeakingClient() {
    RawClient otherClient = connectClient("other");
    RawClient peer = connectClient("leaking");
    peer.sendRequest(0, new IdentifyPeer());
    RawClient activeClient = connectClient("leaking");
    RawClient firstLeaked = connectClient("leaking");
    for (int count = 0; count < LIMITS.maxConnectionCount() + 100; count++) {
      connectClient("leaking");
      activeClient.sendRequest(2, new GetClusterState());
      cluster.runFor(Duration.ofNanos(1000));
    }

    assertThat(cluster.getNode("a0").getGauges().sessionCount())
        .isEqualTo(LIMITS.maxConnectionCount());
    assertThat(List.of(otherClient, peer, activeClient)).noneMatch(RawClient::isClosed);
    assertFailure(firstLeaked, "Too many connections: limit=4096");
  }

  @Test
  void admitsSubscriptionAfterOtherClientsExhaustTheLimit() {
    for (int count = 0; count < 2; count++) {
      RawClient client = connectClient("leaking");
      for (long id = 1;
          id <= LIMITS.maxRequestCount() && !(client.getLastResponse() instanceof Failure);
          id++) {
        client.sendRequest(id, SUBSCRIBE_AT_END);
      }
      assertFailure(client, "Too many queued reads and subscriptions");
    }
    RawClient subscriber = connectClient("subscriber");
    subscriber.sendRequest(1, new Subscribe(SEGMENT_ID, 0, Long.MAX_VALUE, 1));

    drainRecords(subscriber, 1);
  }

  private RawClient connectClient(String principal) {
    RawClient client = new RawClient(cluster.getNode("a0"), principal);
    clients.add(client);
    return client;
  }

  private static void sendReads(RawClient client, int readCount) {
    for (int index = 1; index <= readCount; index++) {
      client.sendRequest(2L * index, READ);
    }
  }

  /** Consumes the responses of {@code reader}, and verifies the node's limit after every event. */
  private void drainRecords(RawClient reader, long recordCount) {
    long[] receivedBytes = {0};
    cluster.waitUntil(
        () -> {
          assertThat(clients.stream().mapToLong(RawClient::getQueuedBytes).sum())
              .isLessThanOrEqualTo(LIMITS.bufferBytes());
          receivedBytes[0] += reader.drainResponses();
          return receivedBytes[0] >= recordCount * Limits.MAX_RECORD_BYTES;
        },
        Duration.ofSeconds(10));
  }

  private static void assertFailure(RawClient client, String expectedText) {
    assertThat(client.getLastResponse())
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.description()).contains(expectedText));
  }
}
