package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Delete;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.OpenSegments;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.RenewLeases;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * R15 on one node: the bitmap of a writer's open segments, and the generation of a subscription.
 */
class LeaseServiceTest {
  private static final long ANY_GENERATION = Long.MAX_VALUE;
  private static final long SET_ID = 7;
  private static final List<QuorumLogId> IDS =
      List.of(createId("first"), createId("second"), createId("third"));

  private static final AccessPolicy ACCESS_POLICY =
      principal ->
          (right, name) -> !("restricted".equals(principal) && IDS.getFirst().name().equals(name));

  private ScriptedCluster cluster;
  private RawClient writer;

  @BeforeEach
  void addSegments() {
    cluster = ScriptedCluster.startWithoutOracle(1, ACCESS_POLICY, NodeMetrics.NONE);
    expireGeneration();
    writer = connectClient("writer");
    assertThat(addAllSegments(writer)).containsExactly(0, 1, 2);
  }

  @Test
  void omitsSealedAndDeletedSegmentsEvenIfTheyAreAddedAgain() {
    request(connectClient("opener"), new Seal(IDS.get(0), 2, 9, ANY_GENERATION));
    request(connectClient("opener"), new Delete(IDS.get(2)));

    assertThat(listOpenIndexes(writer, SET_ID, List.of())).containsExactly(1);
    assertThat(addAllSegments(writer)).containsExactly(1);
  }

  @Test
  void reportsNothingToAnotherSetOrConnection() {
    assertThat(listOpenIndexes(connectClient("writer"), SET_ID, List.of())).isEmpty();
    assertThat(listOpenIndexes(writer, SET_ID + 1, List.of())).isEmpty();
  }

  @Test
  void forgetsTheSegmentsOfAnEarlierMember() {
    cluster.changeState(
        state ->
            state.withPartitions(
                state.partitions().stream().map(old -> old.removeVoter(0, "a0")).toList()));
    cluster.runFor(Duration.ofMillis(100));
    cluster.waitUntil(cluster::hasAllVoters, Duration.ofSeconds(10));
    cluster.runFor(Duration.ofMillis(100));

    assertThat(listOpenIndexes(writer, SET_ID, List.of())).isEmpty();
  }

  @Test
  void ignoresALogThatThePrincipalMayNotWrite() {
    assertThat(addAllSegments(connectClient("restricted"))).containsExactly(1, 2);
    assertThat(listOpenIndexes(writer, SET_ID, List.of())).contains(0);
  }

  @Test
  void refusesAnExpiredGeneration() {
    long generation = expireGeneration();

    Message response = request(writer, new RenewLeases(0, SET_ID, generation, List.of()));

    assertThat(((OpenSegments) response).result()).isEqualTo(Result.EXPIRED_GENERATION);
    assertThat(((OpenSegments) response).bitmap()).isEmpty();
  }

  @Test
  void keepsAnIdleSubscriptionWithAnExpiredGenerationButPushesNothingToIt() {
    QuorumLogId id = IDS.getFirst();
    RawClient reader = connectClient("reader");
    request(reader, new Subscribe(id, 0, cluster.getState().tombstoneGeneration(), 1000));
    expireGeneration();
    assertThat(reader.getLastResponse()).isNotInstanceOf(Records.class);

    RecordBatch record = RecordBatch.create(id, 0, List.of(new byte[] {1}));
    request(writer, new Append(id, 1, new Position(1, 1), ANY_GENERATION, record));

    assertThat(((Records) reader.getLastResponse()).result()).isEqualTo(Result.EXPIRED_GENERATION);
  }

  /** Returns the generation that has expired. */
  private long expireGeneration() {
    long generation = cluster.getState().tombstoneGeneration();
    cluster.changeState(state -> state.withTombstoneGeneration(generation + 2));
    cluster.runFor(Duration.ofMillis(100));
    return generation;
  }

  private List<Integer> addAllSegments(RawClient client) {
    return listOpenIndexes(
        client,
        SET_ID,
        IntStream.range(0, IDS.size())
            .mapToObj(index -> new RenewLeases.Addition(index, IDS.get(index)))
            .toList());
  }

  private List<Integer> listOpenIndexes(
      RawClient client, long setId, List<RenewLeases.Addition> additions) {
    var response =
        (OpenSegments)
            request(
                client,
                new RenewLeases(0, setId, cluster.getState().tombstoneGeneration() - 1, additions));
    assertThat(response.result()).isEqualTo(Result.OK);
    return BitSet.valueOf(response.bitmap()).stream().boxed().toList();
  }

  private Message request(RawClient client, Message message) {
    client.sendRequest(2, message);
    cluster.runFor(Duration.ofMillis(50));
    return client.getLastResponse();
  }

  private RawClient connectClient(String principal) {
    return new RawClient(cluster.getNode("a0"), principal);
  }

  private static QuorumLogId createId(String name) {
    return new QuorumLogId(LogName.of(name), 0, 1, 0);
  }
}
