package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** A reader in zone A tails one log with coalesced pushes. */
@Tag("slow")
class CoalescedTailScenarioTest extends Scenario {
  private SimulatedWriter writer;

  @BeforeEach
  void startWriter() {
    startCluster(1);
    writer = waitForValue(cluster.startClient(ZONE_B, _ -> {}).openWriter(log, 0));
    // The first record of a segment is pushed by a store read.
    commitRecords(writer, 1);
  }

  @RepeatedTest(SEED_COUNT)
  void receivesManyCommitsInOnePushWithoutAStoreRead() {
    SimulatedClient reader = startClient();
    RecordStream tail = startCoalescedTail(reader);
    HeldMessages pushes = recordMessages(matchType(MessageType.RECORDS));
    long readCount = getVoter(ZONE_A).getStoreReadCount();

    for (int count = 0; count < 10; count++) {
      commitRecords(writer, 1);
    }
    runMillis(300);

    assertThat(tail.getNextSequence()).isEqualTo(11);
    assertThat(pushes.getCount()).isOne();
    assertThat(getVoter(ZONE_A).getStoreReadCount()).isEqualTo(readCount);
  }

  @RepeatedTest(SEED_COUNT)
  void delaysNoOtherTailOfItsConnection() {
    SimulatedClient reader = startClient();
    RecordStream ordinaryTail = reader.tailRecords(log, 0);
    RecordStream coalescedTail = startCoalescedTail(reader);

    commitRecords(writer, 1);
    runMillis(60);

    assertThat(ordinaryTail.getNextSequence()).isEqualTo(2);
    assertThat(coalescedTail.getNextSequence()).isOne();
  }

  @RepeatedTest(SEED_COUNT)
  void receivesTheBufferedRecordsOfAClosedSegment() {
    RecordStream tail = startCoalescedTail(startClient());
    commitRecords(writer, 3);

    commitRecords(openWriter(), 2);
    runMillis(300);

    assertThat(tail.getNextSequence()).isEqualTo(6);
  }

  @RepeatedTest(SEED_COUNT)
  void isNotDelayedWithoutCredit() {
    RecordStream tail =
        startCoalescedTail(cluster.startClient(ZONE_A, builder -> builder.setReadAheadBytes(1)));

    commitRecords(writer, 1);
    runMillis(60);

    assertThat(tail.getNextSequence()).isEqualTo(2);
  }

  private RecordStream startCoalescedTail(SimulatedClient reader) {
    RecordStream tail = reader.tailCoalescedRecords(log, 0);
    runMillis(200);
    return tail;
  }
}
