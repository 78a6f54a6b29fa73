package io.puffinwal.storage.engine;

import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Writes the directory of {@link FormatCompatibilityTest} in the current format. Run it once for
 * each released format, with the new directory as its argument.
 */
final class FormatFixtureWriter {
  private FormatFixtureWriter() {}

  static void main(String[] arguments) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    MemoryDisk disk = new MemoryDisk(random, 4096);
    StoreFixture fixture = new StoreFixture(random, disk, StoreFixture.SMALL_SETTINGS, 200);
    JournalStore.format(disk.open(fixture.loop), new UUID(1, 2), "node", fixture.settings, random);
    fixture.restartAfterPowerLoss();
    fixture.store.writeNodeMetadata(FormatCompatibilityTest.NODE_METADATA, () -> {});
    writeLogs(fixture);
    Path outputDirectory = Files.createDirectory(Path.of(arguments[0]));
    for (String fileName : disk.listFiles()) {
      if (!fileName.startsWith("free-")) {
        Files.write(outputDirectory.resolve(fileName), disk.getContent(fileName));
      }
    }
  }

  private static void writeLogs(StoreFixture fixture) {
    StoredLog archivedLog = fixture.getOrCreateLog(0);
    StoredLog liveLog = fixture.getOrCreateLog(1);
    for (int round = 0; round < 110; round++) {
      fixture.appendRecords(archivedLog, round < 69 ? 1 : 0);
      fixture.appendRecords(liveLog, 5);
      fixture.trimLog(liveLog, liveLog.getState().position().end());
      fixture.loop.runFor(Duration.ofMillis(20));
    }
    // The remaining writes share one batch, so they follow the last checkpoint.
    fixture.appendRecords(archivedLog, 1);
    fixture.trimLog(archivedLog, 5);
    while (liveLog.getState().position().end() < 602) {
      FrameWriterTest.appendFrame(fixture, new StoredLog[] {liveLog, liveLog});
    }
    fixture.appendRecords(liveLog, (int) (610 - liveLog.getState().position().end()));
    fixture.trimLog(liveLog, 590);
    fixture.writeState(fixture.getOrCreateLog(2), ReplicaState.TOMBSTONE);
    fixture.appendRecords(fixture.getOrCreateLog(3), 1);
    fixture.store.removeLog(fixture.getOrCreateLog(3));
    fixture.writeState(
        fixture.getOrCreateLog(FormatCompatibilityTest.METADATA_LOG_ID),
        FormatCompatibilityTest.METADATA_LOG_STATE);
    fixture.waitUntilDurable();
  }
}
