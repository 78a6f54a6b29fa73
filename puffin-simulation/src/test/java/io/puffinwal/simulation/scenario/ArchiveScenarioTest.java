package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedConsumer;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/** R27: a long history costs a takeover nothing, and stays usable. */
class ArchiveScenarioTest extends ConsumerScenario {
  private final List<AppendHistory> appends = new ArrayList<>();
  private SimulatedClient client;

  @Tag("slow")
  @RepeatedTest(1)
  void takeoversSendNoMoreBytesAsTheHistoryGrows() {
    startCluster(createLargeSettings(1));
    client = startClient();
    AtomicLong sentBytes = new AtomicLong();
    dropMessages(
        delivery -> {
          if (delivery.message() instanceof Append append) {
            sentBytes.addAndGet(append.records().getSizeBytes());
          }
          return false;
        });
    writeEpochs(500);
    long earlyBytes = sentBytes.get();
    writeEpochs(1000);
    sentBytes.set(0);

    writeEpochs(500);

    assertThat(sentBytes.get()).isBetween(earlyBytes / 2, earlyBytes * 3 / 2);
    assertThat(replayLog()).isEqualTo(2000);
  }

  @RepeatedTest(SEED_COUNT)
  void everyQueryCoversTheArchivedHistory() {
    startWithSmallEntries();
    writeEpochs(100);

    assertThat(replayLog()).isEqualTo(100);
    assertThat(waitForValue(client.describeLog(log)).segments()).hasSize(100);
    for (int sequence = 0; sequence < 100; sequence++) {
      assertThat(waitForValue(client.resolveAppend(appends.get(sequence))))
          .isEqualTo(AppendOutcome.COMMITTED);
      assertThat(waitForValue(client.readRecords(log, sequence, sequence + 1, 1000))).hasSize(1);
    }
    assertThat(countPath(RarePath.METADATA_ARCHIVE_READ)).isPositive();
  }

  /** The repetition selects the zone, so one of them is the first to be asked. */
  @RepeatedTest(3)
  void describeAsksANodeWithStalledReadsOnlyOnce(RepetitionInfo repetition) {
    startWithSmallEntries();
    writeEpochs(100);
    HeldMessages reads =
        holdMessages(
            matchSender(client)
                .and(matchType(MessageType.READ))
                .and(matchReceiverZones(repetition.getCurrentRepetition() - 1)));

    assertThat(waitForValue(client.describeLog(log)).segments()).hasSize(100);
    assertThat(reads.getCount()).isLessThanOrEqualTo(1);
  }

  @RepeatedTest(SEED_COUNT)
  void pausedWriterLearnsItsOutcomeFromAnArchive() {
    startWithSmallEntries();
    SimulatedClient pausedClient = startClient();
    SimulatedWriter writer = waitForValue(pausedClient.openWriter(log, 0));
    commitRecords(writer, 1);
    Runnable restoreResponses = dropMessages(matchReceiver(pausedClient));
    AppendHistory append = sendRecords(writer, 1).getFirst();
    runMillis(20);
    pausedClient.getProcess().pause();
    writeEpochs(30);

    restoreResponses.run();
    pausedClient.getProcess().resume();

    waitUntil(writer::isTerminated);
    assertThat(append.isAcknowledged()).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void truncationReleasesArchivedSegments() {
    startWithSmallEntries();
    writeEpochs(100);

    waitForValue(waitForValue(client.openWriter(log, 0)).truncateLog(50));

    waitUntil(() -> findReplica(getVoter(ZONE_A), appends.get(49)) == null);
    assertThat(replayLog()).isEqualTo(100);
  }

  @RepeatedTest(SEED_COUNT)
  void consumerReadsAndReleasesTruncatedRecordsOfArchivedSegments() {
    startWithSmallEntries();
    openConsumer(client).close();
    writeEpochs(60);
    waitForValue(waitForValue(client.openWriter(log, 0)).truncateLog(60));
    writeEpochs(40);
    runMillis(5000);

    SimulatedConsumer consumer = openConsumer(client);
    List<LogPage> pages = pollUntil(consumer, 100);
    waitForValue(consumer.commitPages(pages));

    assertThat(listSequences(pages)).hasSize(100).startsWith(0L);
    waitUntilReleased(appends.get(59));
  }

  @RepeatedTest(SEED_COUNT)
  void cursorInsideAnArchiveReleasesExactlyTheRecordsBelowIt() {
    startWithSmallEntries();
    openConsumer(client).close();
    writeEpochs(60);
    waitForValue(waitForValue(client.openWriter(log, 0)).truncateLog(60));
    SimulatedConsumer consumer = openConsumer(client);
    List<LogPage> pages = pollUntil(consumer, 60);

    for (int index = 0; index < 20; index++) {
      LogPage page = pages.get(index);
      waitForValue(consumer.commitPages(List.of(page)));
      int cursor = (int) page.getEndSequence();
      waitUntilReleased(appends.get(cursor - 1));
      assertThat(storesRecord(getVoter(ZONE_A), appends.get(cursor))).isTrue();
    }
  }

  @RepeatedTest(1)
  void archivedOutcomesExpireAfterADay() {
    startWithSmallEntries();
    writeEpochs(400);
    waitForValue(waitForValue(client.openWriter(log, 0)).truncateLog(400));
    runMillis(5000);
    writeEpochs(1);
    assertThat(waitForValue(client.resolveAppend(appends.getFirst())))
        .isEqualTo(AppendOutcome.COMMITTED);

    scheduler.skipWallClockTime(Duration.ofHours(25));
    writeEpochs(1);

    assertThat(waitForFailure(client.resolveAppend(appends.getFirst())))
        .isInstanceOf(OutcomeExpiredException.class);
    assertThat(waitForValue(client.resolveAppend(appends.get(150))))
        .isEqualTo(AppendOutcome.COMMITTED);
  }

  @RepeatedTest(SEED_COUNT)
  void openSucceedsIfItsArchiveCannotBeWritten() {
    startWithSmallEntries();
    Runnable restoreArchives =
        dropMessages(
            delivery -> delivery.message() instanceof Append append && append.id().isArchive());

    writeEpochs(8);

    assertThat(countPath(RarePath.METADATA_ARCHIVE_WRITTEN)).isZero();
    restoreArchives.run();
    writeEpochs(1);
    assertThat(countPath(RarePath.METADATA_ARCHIVE_WRITTEN)).isPositive();
  }

  private void startWithSmallEntries() {
    startCluster(createLargeSettings(1).withPartitionCount(3));
    client = cluster.startClient(ZONE_A, builder -> builder.setMaxEntryItemCount(8));
  }

  private void writeEpochs(int epochCount) {
    for (int count = 0; count < epochCount; count++) {
      SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
      appends.addAll(commitRecords(writer, 1));
      writer.close();
    }
  }
}
