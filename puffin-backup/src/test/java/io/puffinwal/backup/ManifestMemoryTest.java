package io.puffinwal.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.compact.Compactor;
import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.LogVersion;
import io.puffinwal.backup.format.RecordFingerprint;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.RunWriter;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.read.Catalog;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.backup.upload.ShardUploader;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The heap of an instance depends neither on the length of a run nor on the age of its store. */
class ManifestMemoryTest extends ShardFixture {
  private static final int RUN_COUNT = 2;

  /** The versions of one run take about twice the heap of {@link #main}. */
  private static final int VERSION_COUNT = 500_000;

  @Test
  void takeoverStatusAndExpiryNeedLessHeapThanOneManifest(@TempDir Path directory)
      throws Exception {
    String url = "file://" + directory.resolve("store");
    ObjectStore files = ObjectStore.open(url);
    files.createRoot();
    var target = new Shard(files, timeline.createTimeline(files), 0);
    for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      writeLongRun(target, runIndex);
    }
    Path outputFile = directory.resolve("output");

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                url)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();

    assertThat(process.waitFor()).as(Files.readString(outputFile)).isZero();
    long uploadNumber = RUN_COUNT * LONG_RUN_LENGTH;
    assertThat(Catalog.listRuns(target).runs())
        .containsExactly(
            new RunId(RunId.BASE, uploadNumber - 1), new RunId(uploadNumber, uploadNumber));
  }

  @Test
  @ExpectedToFail(
      value =
          "KI-533: a takeover holds a permit during all requests, whatever the size of its manifests",
      withExceptions = AssertionError.class)
  void takeoverOfOneSmallUploadHoldsNoPermitDuringRequests() throws Exception {
    var permits = new Semaphore(1);
    Set<Integer> permitCounts = ConcurrentHashMap.newKeySet();
    var target = new Shard(new MemoryStore(), timeline, 0);
    timeline.createTimeline(target.store());
    new ShardUploader(target, new ModelCluster(new Random(1))).uploadEvents(List.of());
    InvocationHandler recordPermitCount =
        (_, method, arguments) -> {
          permitCounts.add(permits.availablePermits());
          return method.invoke(target.store(), arguments);
        };
    var recordingStore =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, recordPermitCount);

    new ShardUploader(
            new Shard(recordingStore, timeline, 0), new ModelCluster(new Random(1)), permits)
        .uploadEvents(List.of());

    assertThat(permitCounts).containsExactly(1);
  }

  @Test
  void shortRunsWithTooManyEntriesStay() throws Exception {
    uploadRecords(uploader, 0, LONG_RUN_LENGTH);

    runSteps(Compactor.Expiry.NEVER, LONG_RUN_LENGTH);

    assertThat(Catalog.listRuns(shard).runs()).containsExactly(new RunId(0, 3), new RunId(4, 7));
  }

  @Test
  void baseAdvancesInStepsIfItsInputsHaveTooManyEntries() throws Exception {
    uploadRecords(uploader, 0, 3 * LONG_RUN_LENGTH);
    compactShard(Compactor.Expiry.NEVER);
    var expiry = new Compactor.Expiry(Long.MAX_VALUE, 0);

    new Compactor(shard, new Compactor.Limits(1, Long.MAX_VALUE, 1)).runStep(expiry);
    assertThat(Catalog.listRuns(shard).runs().getFirst()).isEqualTo(new RunId(RunId.BASE, 7));
    runSteps(expiry, 1);

    assertThat(Catalog.listRuns(shard).runs()).containsExactly(new RunId(RunId.BASE, 23));
    assertThat(readRecords()).isEqualTo(createRecords(0, 3 * LONG_RUN_LENGTH));
  }

  /** Continues shard 0 of the store at the URL {@code arguments[0]}, and expires its long runs. */
  public static void main(String[] arguments) throws Exception {
    ObjectStore files = ObjectStore.open(arguments[0]);
    var target = new Shard(files, Timeline.readTimeline(files, 1), 0);
    new ShardUploader(target, new ModelCluster(new Random(1))).uploadEvents(List.of());
    Backup.open(files).readStatus();
    new Compactor(target, new Compactor.Limits(1, 0))
        .runStep(new Compactor.Expiry(Long.MAX_VALUE, 0));
  }

  private void runSteps(Compactor.Expiry expiry, int maxInputEntryCount) throws IOException {
    var limited = new Compactor(shard, new Compactor.Limits(1, Long.MAX_VALUE, maxInputEntryCount));
    boolean hasStepped = true;
    while (hasStepped) {
      hasStepped = limited.runStep(expiry);
    }
  }

  /**
   * Writes a run of one log whose cursor advances once per millisecond. Its hashes are not valid.
   */
  private static void writeLongRun(Shard target, int runIndex) throws IOException {
    var id = new RunId((long) runIndex * LONG_RUN_LENGTH, (runIndex + 1L) * LONG_RUN_LENGTH - 1);
    long endMillis = (runIndex + 1L) * VERSION_COUNT;
    List<LogVersion> versions =
        LongStream.range(endMillis - VERSION_COUNT, endMillis)
            .mapToObj(
                millis ->
                    new LogVersion(id.lastNumber(), millis, false, 1, 0, 0, 0, Map.of(1L, millis)))
            .toList();
    try (var writer = new RunWriter(target, id, 1, 0)) {
      writer.finishLog(LOG_NAME, new LogTail(versions.getLast(), RecordFingerprint.NONE), versions);
      String hash = target.computeInitialHash();
      writer.publishRun(
          hash,
          Collections.nCopies(
              LONG_RUN_LENGTH, new UploadSummary(endMillis, 0, 0, 0, List.of(), hash)));
    }
  }
}
