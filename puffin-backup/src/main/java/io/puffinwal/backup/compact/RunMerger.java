package io.puffinwal.backup.compact;

import io.puffinwal.backup.format.Block;
import io.puffinwal.backup.format.LogIndex;
import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.LogVersion;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.ManifestFilter;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.RunWriter;
import io.puffinwal.backup.format.StoredConsumer;
import io.puffinwal.backup.format.StoredRecord;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.read.ConcurrentRequests;
import io.puffinwal.backup.read.RunScanner;
import io.puffinwal.backup.read.ShardView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes one run from consecutive ones, with the records of each log together. Not thread-safe. */
final class RunMerger {
  private static final int MANIFEST_READ_CONCURRENCY = 16;
  private static final int MIN_WINDOW_BYTES = 64 << 10;
  private static final int MAX_WINDOW_BYTES = 4 << 20;

  private final ShardView view;
  private final int startIndex;
  private final int targetPartBytes;
  private final List<Manifest> manifests;

  /** Reads the manifests of the runs from {@code startIndex} to {@code endIndex}, exclusive. */
  RunMerger(ShardView view, int startIndex, int endIndex, int targetPartBytes) throws IOException {
    this(view, startIndex, endIndex, targetPartBytes, view::getManifest);
  }

  private RunMerger(
      ShardView view,
      int startIndex,
      int endIndex,
      int targetPartBytes,
      ConcurrentRequests.Request<Integer, Manifest> readManifest)
      throws IOException {
    this.view = view;
    this.startIndex = startIndex;
    this.targetPartBytes = targetPartBytes;
    manifests =
        ConcurrentRequests.mapAll(
            view.getShard().store(),
            IntStream.range(startIndex, endIndex).boxed().toList(),
            MANIFEST_READ_CONCURRENCY,
            readManifest);
  }

  long computeInputBytes() {
    return manifests.stream()
        .flatMapToInt(manifest -> IntStream.of(manifest.computePartSizes()))
        .asLongStream()
        .sum();
  }

  /** Publishes a run with everything that the inputs have. */
  void mergeRuns() throws IOException {
    writeRun(
        manifests.getFirst().id().firstNumber(),
        manifests.stream().flatMap(manifest -> manifest.uploads().stream()).toList());
  }

  /**
   * Publishes a base with what a restore to the last watermark of the first {@code runCount} runs,
   * or to a later time, needs. The expired versions never accumulate in the heap.
   */
  static void expireRuns(ShardView view, int runCount, int targetPartBytes) throws IOException {
    UploadSummary lastUpload = view.getSummaryBefore(runCount);
    var filter = new ManifestFilter(lastUpload.watermarkMillis(), _ -> false);
    List<RunId> runs = view.getCatalog().runs();
    new RunMerger(
            view,
            0,
            runCount,
            targetPartBytes,
            index -> Manifest.readManifest(view.getShard(), runs.get(index), filter))
        .writeRun(RunId.BASE, List.of(lastUpload));
  }

  private void writeRun(long firstNumber, List<UploadSummary> uploads) throws IOException {
    RunId id = new RunId(firstNumber, manifests.getLast().id().lastNumber());
    Map<String, LogTail> tails = new TreeMap<>(view.readTails(startIndex));
    manifests.forEach(run -> run.logs().forEach(log -> tails.put(log.name(), log.tail())));
    // All windows together take about 3% of the heap.
    int windowBytes =
        Math.clamp(
            Runtime.getRuntime().maxMemory() / 64 / manifests.size(),
            MIN_WINDOW_BYTES,
            MAX_WINDOW_BYTES);
    List<RunScanner> inputs =
        manifests.stream().map(manifest -> new RunScanner(manifest, windowBytes)).toList();
    try (var writer = new RunWriter(view.getShard(), id, targetPartBytes, computeInputBytes())) {
      for (Map.Entry<String, LogTail> log : tails.entrySet()) {
        List<LogVersion> versions = listVersions(log.getKey());
        long startSequence = 0;
        if (id.isBase()) {
          LogVersion deletion = findLastDeletion(versions, uploads.getLast().watermarkMillis());
          versions = removeExpiredVersions(versions, uploads.getLast().watermarkMillis());
          LogVersion version = versions.getFirst();
          long neededSequence =
              mayPostponeTruncation(log.getKey(), version, uploads.getLast().watermarkMillis())
                  ? 0
                  : findNeededSequence(log.getKey(), version, uploads.getLast().consumers());
          startSequence =
              Math.max(deletion == null ? 0 : deletion.truncationPoint(), neededSequence);
          if (deletion != null
              && hasInheritedCursor(
                  log.getKey(), version, deletion, uploads.getLast().consumers())) {
            versions = Stream.concat(Stream.of(deletion), versions.stream()).toList();
          }
        }
        for (RunScanner input : inputs) {
          copyRecords(input, log.getKey(), startSequence, writer);
        }
        writer.finishLog(log.getKey(), log.getValue(), versions);
      }
      // If the run exists, another instance has written it from the same inputs.
      writer.publishRun(manifests.getFirst().previousHash(), uploads);
    }
  }

  private List<LogVersion> listVersions(String logName) {
    List<LogVersion> versions = new ArrayList<>();
    for (Manifest manifest : manifests) {
      LogIndex log = manifest.findLog(logName);
      if (log != null) {
        versions.addAll(log.versions());
      }
    }
    return versions;
  }

  private static List<LogVersion> removeExpiredVersions(
      List<LogVersion> versions, long timeMillis) {
    long pastCount = versions.stream().filter(old -> old.timeMillis() <= timeMillis).count();
    return versions.subList((int) Math.max(0, pastCount - 1), versions.size());
  }

  /**
   * Returns the log's last deletion up to {@code timeMillis}, or null. Its records must expire with
   * it, because only that version shows where the timestamps may descend.
   */
  private static @Nullable LogVersion findLastDeletion(List<LogVersion> versions, long timeMillis) {
    return versions.reversed().stream()
        .filter(version -> version.isDeleted() && version.timeMillis() <= timeMillis)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns true if {@code version} has inherited from {@code deletion} the cursor of a consumer
   * without the flag for internal logs, which only release 0.4.0 stored. Without {@code deletion},
   * a restore would infer that flag from the cursor.
   */
  private static boolean hasInheritedCursor(
      String logName, LogVersion version, LogVersion deletion, List<StoredConsumer> consumers) {
    return !version.isDeleted()
        && consumers.stream()
            .filter(consumer -> !consumer.holdsLog(logName))
            .anyMatch(consumer -> version.hasCursorOfDeletion(consumer.id(), deletion));
  }

  /**
   * Returns true if a restore to {@code timeMillis} may need the records that {@code version} has
   * truncated, because it omits one of the two records around the truncation point.
   */
  private boolean mayPostponeTruncation(String logName, LogVersion version, long timeMillis)
      throws IOException {
    long point = version.truncationPoint();
    // Another log may have been truncated to its end, and appended to later.
    boolean isSnapshotLog = logName.startsWith(view.getShard().timeline().snapshotPrefix());
    for (Manifest manifest : manifests) {
      LogIndex log = manifest.findLog(logName);
      if (log == null) {
        continue;
      }
      // Timestamps can descend within a block at a deletion.
      boolean hasDeletion = log.versions().stream().anyMatch(LogVersion::isDeleted);
      for (Block block : log.blocks()) {
        if (block.startSequence() <= point
            && block.endSequence() >= point
            && (hasDeletion || block.lastTimestampMillis() > timeMillis)
            && manifest.readBlock(block).stream()
                .filter(stored -> stored.record().sequence() >= point - 1)
                .filter(stored -> stored.record().sequence() <= point)
                .filter(stored -> stored.record().timestampMillis() > timeMillis)
                .anyMatch(
                    stored -> isSnapshotLog || stored.uploadNumber() <= version.uploadNumber())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the first record that {@code version} has not truncated, or that a consumer holds. */
  private static long findNeededSequence(
      String logName, LogVersion version, List<StoredConsumer> consumers) {
    return consumers.stream()
        .filter(consumer -> consumer.holdsVersion(logName, version) && !version.isDeleted())
        .mapToLong(consumer -> version.cursors().getOrDefault(consumer.id(), 0L))
        .reduce(version.truncationPoint(), Math::min);
  }

  private static void copyRecords(
      RunScanner input, String logName, long startSequence, RunWriter writer) throws IOException {
    LogIndex log = input.getManifest().findLog(logName);
    for (Block block : log == null ? List.<Block>of() : log.blocks()) {
      if (block.endSequence() > startSequence) {
        for (StoredRecord stored : input.readBlock(block)) {
          if (stored.record().sequence() >= startSequence) {
            writer.addRecord(stored);
          }
        }
      }
    }
  }
}
