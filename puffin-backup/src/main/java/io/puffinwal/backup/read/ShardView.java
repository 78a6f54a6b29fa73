package io.puffinwal.backup.read;

import static io.puffinwal.backup.read.ManifestCache.READ_AHEAD_COUNT;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.function.BinaryOperator.maxBy;

import io.puffinwal.backup.format.BinarySearch;
import io.puffinwal.backup.format.Block;
import io.puffinwal.backup.format.LogIndex;
import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.LogVersion;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.ManifestFilter;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.StoredRecord;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.client.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers queries from the runs of one catalog. A query fails with {@link DamagedObjectException}
 * if one of them has since been deleted; see {@link ShardReader}. Thread-safe.
 */
public final class ShardView {
  private final Shard shard;
  private final Catalog catalog;
  private final ManifestCache cache;
  private final List<RunId> runs;
  private final int mergedRunCount;

  ShardView(Shard shard, Catalog catalog, ManifestCache cache) {
    this.shard = shard;
    this.catalog = catalog;
    this.cache = cache;
    runs = catalog.runs();
    mergedRunCount = catalog.countMergedRuns();
  }

  public Shard getShard() {
    return shard;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public Manifest getManifest(int runIndex) throws IOException {
    return cache.getManifest(shard, runs.subList(runIndex, runIndex + 1));
  }

  /**
   * Like {@link #getManifest}, but the result may lack the uploads and versions before the last.
   */
  public Manifest getEndState(int runIndex) throws IOException {
    return cache.getEndState(shard, runs.get(runIndex));
  }

  /** Like {@link #getManifest}, for a caller that goes on to the following uploads. */
  Manifest scanManifest(int runIndex) throws IOException {
    return runIndex < mergedRunCount
        ? getManifest(runIndex)
        : cache.getManifest(shard, runs.subList(runIndex, runs.size()));
  }

  /** Returns the summary that precedes the run at {@code runIndex}, which may be the run count. */
  public UploadSummary getSummaryBefore(int runIndex) throws IOException {
    return runIndex == 0
        ? UploadSummary.createInitial(shard)
        : getEndState(runIndex - 1).getLastUpload();
  }

  public UploadSummary getLastSummary() throws IOException {
    return getSummaryBefore(runs.size());
  }

  /** Returns the time before which retention has removed the history, or 0. */
  public long getExpiryMillis() throws IOException {
    return hasBase() ? getEndState(0).getLastUpload().watermarkMillis() : 0;
  }

  /** Returns the earliest time that the shard can restore, once it has a watermark. */
  public long getEarliestMillis() throws IOException {
    return Math.max(getExpiryMillis(), getLastSummary().earliestMillis());
  }

  /** Returns the first upload whose watermark reaches {@code timeMillis}, and its predecessor. */
  public List<UploadSummary> findUploadsAround(long timeMillis) throws IOException {
    long number = findUploadNumber(timeMillis);
    int runIndex = findRunWithUpload(number);
    List<UploadSummary> uploads = getManifest(runIndex).uploads();
    int index = uploads.size() - 1 - (int) (runs.get(runIndex).lastNumber() - number);
    return List.of(
        index == 0 ? getSummaryBefore(runIndex) : uploads.get(index - 1), uploads.get(index));
  }

  /** Returns the number of the first upload whose watermark reaches {@code timeMillis}. */
  public long findUploadNumber(long timeMillis) throws IOException {
    int runIndex =
        BinarySearch.findFirstIndex(
            runs.size(), at -> getManifest(at).getLastUpload().watermarkMillis() >= timeMillis);
    if (runIndex == runs.size()) {
      throw new DamagedObjectException(shard.getUploadDirectory(), "with a watermark is missing");
    }
    List<UploadSummary> uploads = getManifest(runIndex).uploads();
    int index =
        BinarySearch.findFirstIndex(
            uploads.size(), at -> uploads.get(at).watermarkMillis() >= timeMillis);
    return runs.get(runIndex).lastNumber() - (uploads.size() - 1 - index);
  }

  /** Returns true if upload {@code number} has {@code hash}, and that has not expired. */
  public boolean hasUpload(long number, String hash) throws IOException {
    int runIndex = findRunWithUpload(number);
    Predicate<UploadSummary> hasHash = upload -> upload.hash().equals(hash);
    return runIndex < runs.size()
        && Manifest.readManifest(
                shard, runs.get(runIndex), new ManifestFilter(Long.MAX_VALUE, hasHash))
            .uploads()
            .stream()
            .anyMatch(hasHash);
  }

  /** Returns a new map with the tail of each log after the first {@code runCount} runs. */
  public Map<String, LogTail> readTails(int runCount) throws IOException {
    Map<String, LogTail> tails = new HashMap<>();
    int startIndex = Math.max(0, Math.min(runCount, mergedRunCount) - 1);
    UploadSummary previous = null;
    // Only one batch stays in the heap, whatever the cache admits.
    for (int index = startIndex; index < runCount; index += READ_AHEAD_COUNT) {
      List<RunId> batch = runs.subList(index, Math.min(runCount, index + READ_AHEAD_COUNT));
      for (Manifest manifest :
          ConcurrentRequests.mapAll(
              shard.store(), batch, READ_AHEAD_COUNT, id -> cache.getEndState(shard, id))) {
        if (previous != null) {
          RunVerifier.verifyLink(previous, manifest);
        }
        previous = manifest.getLastUpload();
        manifest.logs().forEach(log -> tails.put(log.name(), log.tail()));
      }
    }
    return tails;
  }

  public Map<String, LogTail> readLastTails() throws IOException {
    return readTails(runs.size());
  }

  /**
   * Returns each log's last version in the runs after the shard's gap, which has its last epoch.
   */
  public Map<String, LogVersion> readVersionsAfterGap() throws IOException {
    // The last merged run lists every log.
    long minNumber =
        catalog.laterRuns().stream()
            .filter(run -> !run.isUpload())
            .mapToLong(RunId::lastNumber)
            .max()
            .orElse(0);
    Map<String, LogVersion> versions = new HashMap<>();
    for (RunId run : catalog.laterRuns()) {
      if (run.lastNumber() >= minNumber) {
        for (LogIndex log : cache.getManifest(shard, List.of(run)).logs()) {
          versions.merge(log.name(), log.tail().version(), maxBy(comparingLong(LogVersion::epoch)));
        }
      }
    }
    return versions;
  }

  /** Returns the first sequence that the shard has of the log with the last {@code tail}. */
  public long getFirstSequence(String logName, LogTail tail) throws IOException {
    LogIndex base = hasBase() ? getManifest(0).findLog(logName) : null;
    return Math.max(tail.version().firstSequence(), base == null ? 0 : base.getStartSequence());
  }

  /**
   * Returns the log's version at {@code timeMillis}, or null if it has none that early. The uploads
   * after {@code lastUploadNumber} do not count, whatever times they state.
   */
  public @Nullable LogVersion findVersion(String logName, long timeMillis, long lastUploadNumber)
      throws IOException {
    return findVersionBefore(
        logName,
        version -> version.timeMillis() > timeMillis || version.uploadNumber() > lastUploadNumber);
  }

  /** Returns the log's last version that fails {@code isLater}, which all later ones must meet. */
  public @Nullable LogVersion findVersionBefore(String logName, Predicate<LogVersion> isLater)
      throws IOException {
    int runIndex = findFirstRun(logName, tail -> isLater.test(tail.version()));
    if (runIndex < runs.size()) {
      for (LogVersion version : getLog(runIndex, logName).versions().reversed()) {
        if (!isLater.test(version)) {
          return version;
        }
      }
    }
    LogTail tail = findTailBefore(runIndex, logName);
    return tail == null ? null : tail.version();
  }

  /** Returns the first version with {@code truncationPoint}, which the log must have reached. */
  public LogVersion findTruncation(String logName, long truncationPoint) throws IOException {
    Predicate<LogVersion> isTruncated = version -> version.truncationPoint() >= truncationPoint;
    int runIndex = findFirstRun(logName, tail -> isTruncated.test(tail.version()));
    return getLog(runIndex, logName).versions().stream()
        .filter(isTruncated)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the record at {@code sequence}, which the shard must have. */
  public StoredRecord readRecord(String logName, long sequence) throws IOException {
    Manifest manifest = getManifest(findRunWithSequence(logName, sequence));
    StoredRecord record = manifest.readRecord(logName, sequence);
    if (record == null) {
      throw new DamagedObjectException(
          manifest.getKey(), "lacks a record: log=%s sequence=%d".formatted(logName, sequence));
    }
    return record;
  }

  /**
   * Returns the sequence of the log's first stored record from {@code startSequence} on that is
   * dated after {@code timeMillis}, or {@code Long.MAX_VALUE}. It may pass over a deleted record
   * that is dated after its own deletion, if that deletion is dated at most at {@code timeMillis}.
   */
  public long findSequenceAfter(String logName, long startSequence, long timeMillis)
      throws IOException {
    // Timestamps ascend only within one creation of a log. The deletion's time bounds its records.
    int runIndex =
        findFirstRun(
            logName,
            tail ->
                tail.getEndSequence() > startSequence
                    && Math.max(tail.lastRecord().timestampMillis(), tail.version().timeMillis())
                        > timeMillis);
    while (runIndex < runs.size()) {
      LogIndex log = getLog(runIndex, logName);
      for (Block block : log.blocks()) {
        long sequence = findSequenceInBlock(runIndex, log, block, startSequence, timeMillis);
        if (sequence < block.endSequence()) {
          return sequence;
        }
      }
      runIndex = findRunWithSequence(logName, log.tail().getEndSequence());
    }
    return Long.MAX_VALUE;
  }

  /**
   * Returns the log's deletions that have removed a record from {@code startSequence} on, in their
   * order and through the upload {@code lastUploadNumber}.
   */
  public List<LogVersion> listDeletions(String logName, long startSequence, long lastUploadNumber)
      throws IOException {
    List<LogVersion> deletions = new ArrayList<>();
    for (int runIndex =
            findFirstRun(logName, tail -> tail.version().truncationPoint() > startSequence);
        runIndex <= findRunWithUpload(lastUploadNumber);
        runIndex++) {
      LogIndex log = scanManifest(runIndex).findLog(logName);
      for (LogVersion version : log == null ? List.<LogVersion>of() : log.versions()) {
        if (version.isDeleted()
            && version.truncationPoint() > startSequence
            && version.uploadNumber() <= lastUploadNumber) {
          deletions.add(version);
        }
      }
    }
    return deletions;
  }

  /**
   * Returns the index of the first run after which the log's tail meets {@code condition}, or the
   * number of runs. The tails of all later runs must meet it too.
   */
  int findFirstRun(String logName, Predicate<LogTail> condition) throws IOException {
    BinarySearch.Condition<IOException> isReached =
        runIndex -> {
          LogIndex log = scanManifest(runIndex).findLog(logName);
          return log != null && condition.test(log.tail());
        };
    int runIndex = BinarySearch.findFirstIndex(mergedRunCount, isReached);
    while (runIndex >= mergedRunCount && runIndex < runs.size() && !isReached.isMet(runIndex)) {
      runIndex++;
    }
    return runIndex;
  }

  /** Returns the index of the first run after which the log ends beyond {@code sequence}. */
  int findRunWithSequence(String logName, long sequence) throws IOException {
    return findFirstRun(logName, tail -> tail.getEndSequence() > sequence);
  }

  /** Like {@link #findSequenceAfter}, but returns the end of {@code block} if it has no match. */
  private long findSequenceInBlock(
      int runIndex, LogIndex log, Block block, long startSequence, long timeMillis)
      throws IOException {
    if (block.endSequence() <= startSequence
        || (block.lastTimestampMillis() <= timeMillis && !spansDeletion(log, block))) {
      return block.endSequence();
    }
    if (block.startSequence() >= startSequence && block.firstTimestampMillis() > timeMillis) {
      return block.startSequence();
    }
    return getManifest(runIndex).readBlock(block).stream()
        .map(StoredRecord::record)
        .filter(
            record -> record.sequence() >= startSequence && record.timestampMillis() > timeMillis)
        .mapToLong(LogRecord::sequence)
        .findFirst()
        .orElse(block.endSequence());
  }

  private static boolean spansDeletion(LogIndex log, Block block) {
    return log.versions().stream()
        .anyMatch(
            version ->
                version.isDeleted()
                    && version.truncationPoint() > block.startSequence()
                    && version.truncationPoint() < block.endSequence());
  }

  private int findRunWithUpload(long number) {
    return BinarySearch.findFirstIndex(runs.size(), at -> runs.get(at).lastNumber() >= number);
  }

  private @Nullable LogTail findTailBefore(int runIndex, String logName) throws IOException {
    for (int index = runIndex - 1; index >= 0; index--) {
      LogIndex log = getManifest(index).findLog(logName);
      if (log != null || index < mergedRunCount) {
        return log == null ? null : log.tail();
      }
    }
    return null;
  }

  private LogIndex getLog(int runIndex, String logName) throws IOException {
    return requireNonNull(getManifest(runIndex).findLog(logName));
  }

  private boolean hasBase() {
    return !runs.isEmpty() && runs.getFirst().isBase();
  }
}
