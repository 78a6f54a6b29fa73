package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

/** What reads cost: cancellation, the read-ahead budget, and an owner's replay. */
class ReadLoadScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void cancelsTheLoserOfAHedgedRead() {
    startCluster(1);
    commitRecords(openWriter(), 1);
    SimulatedClient reader = startClient();
    dropMessages(matchType(MessageType.READ).and(matchReceiverZones(ZONE_A)));
    HeldMessages cancellations =
        recordMessages(matchType(MessageType.CANCEL).and(matchReceiverZones(ZONE_A)));

    waitUntil(reader.replayRecords(log, 0, 1)::isDone);
    runMillis(50);

    assertThat(cancellations.getCount()).isOne();
  }

  @RepeatedTest(SEED_COUNT)
  void cancelsEveryReadOfACancelledTail() {
    startCluster(1);
    commitRecords(openWriter(), 1);
    HeldMessages reads =
        holdMessages(delivery -> delivery.message() instanceof Read read && read.isTailing());
    HeldMessages cancellations = recordMessages(matchType(MessageType.CANCEL));
    RecordStream tail = startClient().tailRecords(log, 0);
    waitUntil(() -> reads.getCount() == 3);

    tail.cancel();
    runMillis(50);

    assertThat(cancellations.getCount()).isEqualTo(3);
  }

  @RepeatedTest(1)
  void reservesMemoryAgainForALargeRecordAmongSmallOnes() {
    startCluster(createLargeSettings(1));
    SimulatedWriter writer = openWriter();
    writer.appendRecord(1 << 20);
    for (int count = 0; count < 100; count++) {
      waitUntil(() -> writer.getPendingCount() == 0);
      writer.appendRecord(100);
    }
    runMillis(1000);
    dropMessages(matchType(MessageType.READ).and(matchReceiverZones(ZONE_A).negate()));
    long initialReadCount = getVoter(ZONE_A).getStoreReadCount();

    assertThat(waitForValue(startClient().readRecords(log, 0, 1, 1))).hasSize(1);

    // The first read ends at the record's size, which exceeds the memory that it has reserved.
    assertThat(getVoter(ZONE_A).getStoreReadCount() - initialReadCount).isEqualTo(2);
  }

  @RepeatedTest(1)
  void boundsTheReadAheadOfStalledSubscribersAndServesOthers() {
    startCluster(createLargeSettings(1));
    int recordCount = commitMegabytes(openWriter(), 4);
    SimulatedClient reader = startClient();
    long[] receivedBytes = {0};
    dropMessages(
        delivery -> {
          if (delivery.message() instanceof Records response) {
            receivedBytes[0] += response.records().getSizeBytes();
          }
          return false;
        });

    List<RecordStream> stalledReplays =
        Stream.generate(() -> reader.replayRecords(log, 0, recordCount)).limit(100).toList();
    stalledReplays.forEach(RecordStream::withholdDemand);
    runMillis(5000);

    assertThat(receivedBytes[0]).isBetween(1L, 64L << 20);
    RecordStream replay = reader.replayRecords(log, 0, recordCount);
    waitUntil(replay::isDone);
    assertThat(replay.getNextSequence()).isEqualTo(recordCount);
    stalledReplays.forEach(RecordStream::cancel);
  }

  @RepeatedTest(SEED_COUNT)
  void replaysAsTheOwnerWithOneQueryOfTheMetadataLog() {
    startCluster(1);
    commitRecords(openWriter(), 3);
    commitRecords(openWriter(), 4);
    SimulatedWriter owner = openWriter();
    commitRecords(owner, 5);
    HeldMessages queries =
        recordMessages(matchSender(owner.getClient()).and(matchType(MessageType.GET_STATUS)));

    RecordStream replay = replayAsOwner(owner, 1);

    assertThat(replay.getFailure()).isNull();
    assertThat(replay.getNextSequence()).isEqualTo(7);
    assertThat(queries.getCount()).as("one request per zone").isEqualTo(3);
  }

  @RepeatedTest(SEED_COUNT)
  void failsTheOwnersReplayOfTruncatedAndDeletedRecords() {
    startCluster(1);
    commitRecords(openWriter(), 5);
    SimulatedWriter fencedOwner = openWriter();
    SimulatedWriter owner = openWriter();

    waitForValue(owner.truncateLog(3));
    assertThat(replayAsOwner(owner, 2).getFailure()).isInstanceOf(TruncatedException.class);
    assertThat(replayAsOwner(owner, 3).getNextSequence()).isEqualTo(5);
    runMillis(3000);
    assertThat(replayAsOwner(fencedOwner, 0).getFailure()).isInstanceOf(TruncatedException.class);

    waitForValue(owner.deleteLog());
    assertThat(replayAsOwner(owner, 3).getFailure()).isInstanceOf(LogNotFoundException.class);
  }

  @RepeatedTest(1)
  void wipedNodeCopiesOneLargeLogWithParallelReads() {
    startCluster(createLargeSettings(1));
    SimulatedWriter writer = openWriter();
    int recordCount = 400;
    for (int count = 0; count < recordCount; count++) {
      writer.appendRecord(100_000);
      waitUntil(() -> writer.getPendingCount() < 8);
    }
    runMillis(3000);
    SimulatedNode node = getVoter(ZONE_B);

    node.crash();
    node.wipeDisk();
    node.start();
    waitUntil(() -> node.isReady() && node.getGauges().repair().repairedBytes() > 0);

    // 40 MB at 400 MB/s.
    assertThat(
            measureDuration(
                () -> waitUntil(() -> node.getGauges().repair().missingRecordCount() == 0)))
        .isLessThan(Duration.ofMillis(100));
    assertThat(node.getGauges().repair().repairedRecordCount()).isEqualTo(recordCount);
  }

  private RecordStream replayAsOwner(SimulatedWriter owner, long startSequence) {
    RecordStream replay = owner.replayRecords(startSequence);
    waitUntil(replay::isDone);
    return replay;
  }

  /** Returns the number of records. */
  private int commitMegabytes(SimulatedWriter writer, int megabyteCount) {
    for (int index = 0; index < megabyteCount; index++) {
      Stream.generate(() -> 50_000).limit(20).forEach(writer::appendRecord);
      waitUntil(() -> writer.getPendingCount() == 0);
    }
    return 20 * megabyteCount;
  }
}
