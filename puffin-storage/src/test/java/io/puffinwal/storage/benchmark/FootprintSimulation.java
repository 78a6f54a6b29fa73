package io.puffinwal.storage.benchmark;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.engine.JournalStore;
import io.puffinwal.testing.ManualLoop;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Counts the files, reads and checkpoints of one store in simulated time, under the appends and
 * truncations of the load generator. See journal/disk-footprint.md.
 */
public final class FootprintSimulation {
  private static final int LOG_COUNT = Integer.getInteger("logs", 40_000);
  private static final int RATE = Integer.getInteger("rate", 200_000);
  private static final int PAYLOAD_BYTES = Integer.getInteger("payloadBytes", 1000);
  private static final int SECONDS = Integer.getInteger("seconds", 60);
  private static final int INTERVAL_SECONDS = Integer.getInteger("intervalSeconds", 10);
  private static final int RETENTION_SECONDS = Integer.getInteger("retentionSeconds", 3);
  private static final int UNTRIMMED_LOG_COUNT = Integer.getInteger("untrimmedLogs", 0);
  private static final int LATE_PERCENT = Integer.getInteger("latePercent", 0);
  private static final int TAKEOVER_SECOND = Integer.getInteger("takeoverSecond", SECONDS);
  private static final StoreSettings SETTINGS =
      StoreSettings.createDefault(Units.parseByteSize(System.getProperty("capacity", "8GiB")))
          .withCacheBytes(Units.parseByteSize(System.getProperty("cache", "2GiB")));

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final ManualLoop loop = new ManualLoop(random);
  private final StoredLog[] logs = new StoredLog[LOG_COUNT];
  private final byte[] payload = new byte[PAYLOAD_BYTES];
  private final ByteBuf frame = Unpooled.buffer();
  private final JournalStore store;
  private long createdFileCount;
  private long deletedFileCount;
  private long readCount;
  private long checkpointCount;
  private long appendedCount;

  private FootprintSimulation() throws IOException {
    MemoryDisk disk = new MemoryDisk(random, 4096);
    JournalStore.format(disk.open(loop), new UUID(1, 2), "node", SETTINGS, random);
    store = JournalStore.open(countCalls(disk.open(loop)), loop, SETTINGS);
    store.setListener(new FailFastListener());
    store.beginIncarnation(1);
  }

  public static void main(String[] arguments) throws IOException {
    new FootprintSimulation().runLoad();
  }

  private Disk countCalls(Disk disk) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              switch (method.getName()) {
                case "createFile" -> createdFileCount++;
                case "deleteFile" -> deletedFileCount++;
                case "readBlocking" -> readCount += ((List<?>) arguments[0]).size();
                case "write" -> checkpointCount += arguments[0].equals("manifest-a") ? 1 : 0;
                default -> {}
              }
              return method.invoke(disk, arguments);
            });
  }

  private void runLoad() {
    for (int logNumber = 0; logNumber < LOG_COUNT; logNumber++) {
      logs[logNumber] = createLog("account-" + logNumber);
      // Stands for the log's directory, which has state but no records.
      store.write(
          createLog("directory-" + logNumber), ReplicaState.EMPTY, RecordBatch.createEmpty(0));
      if ((logNumber + 1L) * UNTRIMMED_LOG_COUNT % LOG_COUNT >= UNTRIMMED_LOG_COUNT) {
        StoredLog log = logs[logNumber];
        loop.schedule(random.nextLong(INTERVAL_SECONDS * 1_000_000_000L), () -> planTrim(log));
      }
    }
    for (int millis = 0; millis < SECONDS * 1000; millis++) {
      for (int count = 0; count < RATE / 1000 && !store.isFull(); count++) {
        // Zipf with exponent 0.8.
        appendRecord(logs[(int) (LOG_COUNT * Math.pow(random.nextDouble(), 5))]);
      }
      loop.runFor(Duration.ofMillis(1));
    }
    System.out.printf(
        "footprintGB=%.2f liveGB=%.2f diskBytesPerByte=%.3f reads/s=%d checkpoints=%d"
            + " deletedFiles=%d refused=%d%n",
        createdFileCount * SETTINGS.fileBytes() / 1e9,
        store.getStatistics().liveBytes() / 1e9,
        (double) store.getStatistics().writtenBytes() / (appendedCount * PAYLOAD_BYTES),
        readCount / SECONDS,
        checkpointCount,
        deletedFileCount,
        (long) RATE * SECONDS - appendedCount);
  }

  private StoredLog createLog(String name) {
    return store.createLog(new QuorumLogId(LogName.of(name), 0, 1, 0));
  }

  private void appendRecord(StoredLog log) {
    ReplicaState state = log.getState();
    long index = state.position().end();
    RecordBatch.writeRecord(
        frame.clear(), log.getId().getStableHash(), index, payload, payload.length);
    Position position = new Position(1, index + 1);
    store.write(
        log,
        state.withPosition(position, state.entry()).withCommit(position),
        new RecordBatch(index, 1, frame));
    appendedCount++;
  }

  private void planTrim(StoredLog log) {
    long trimIndex = log.getState().position().end();
    // After a takeover, the new owner's first truncation comes up to one interval later.
    double intervalCount = 1 + (random.nextInt(100) < LATE_PERCENT ? random.nextDouble() : 0);
    loop.schedule((long) (intervalCount * INTERVAL_SECONDS * 1e9), () -> planTrim(log));
    // A third of the logs loses the truncations that are pending at a takeover or its 3 s of
    // replay.
    double takeoverAgeSeconds = loop.getNanoTime() / 1e9 - TAKEOVER_SECOND;
    if (takeoverAgeSeconds > -RETENTION_SECONDS
        && takeoverAgeSeconds < 3
        && log.getId().getStableHash() % 3 == 0) {
      return;
    }
    loop.schedule(
        RETENTION_SECONDS * 1_000_000_000L,
        () ->
            store.write(log, log.getState().withTrimIndex(trimIndex), RecordBatch.createEmpty(0)));
  }
}
