package io.puffinwal.backup.compact;

import io.puffinwal.backup.format.BinarySearch;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.read.ConcurrentRequests;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.RunVerifier;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.read.ShardView;
import io.puffinwal.backup.store.ObjectStore.StoredObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges the runs of one shard, expires old ones, and deletes what has been replaced.
 *
 * <p>It needs no ownership. The bounds of each run that it may publish are fixed, publication is
 * one conditional write, and it deletes only what a published run contains that it has read back.
 * Any number of compactors may therefore run, pause and die at any point. Thread-safe.
 */
public final class Compactor {
  /**
   * The limits of a compactor.
   *
   * @param targetPartBytes the size of a merged run's objects
   * @param maxLongRunBytes larger short runs stay, because each log already has large blocks there
   * @param maxInputEntryCount bounds the manifests in the heap. Short runs with more entries stay,
   *     and a base takes no further inputs
   */
  public record Limits(int targetPartBytes, long maxLongRunBytes, int maxInputEntryCount) {
    public static final Limits DEFAULT = new Limits(64 << 20, 4L << 30);

    /** Allows about 50 MB of manifests. */
    public Limits(int targetPartBytes, long maxLongRunBytes) {
      this(targetPartBytes, maxLongRunBytes, 250_000);
    }
  }

  /**
   * What retention removes.
   *
   * @param horizonMillis restores to earlier times become impossible
   * @param minStepMillis the base is rewritten only to advance by this much, because that copies
   *     every record that the cluster still had
   */
  public record Expiry(long horizonMillis, long minStepMillis) {
    public static final Expiry NEVER = new Expiry(0, 0);
  }

  /** A base takes this many inputs, and those up to the next bound of a long run. */
  private static final int MAX_BASE_INPUT_COUNT = 256;

  private static final long CACHE_BYTES = 32 << 20;
  private static final int DELETION_CONCURRENCY = 16;

  private final Shard shard;
  private final Limits limits;

  public Compactor(Shard shard, Limits limits) {
    this.shard = shard;
    this.limits = limits;
  }

  /** Takes the next step. Returns false if there was none. */
  public boolean runStep(Expiry expiry) throws IOException {
    return new ShardReader(shard, new ManifestCache(CACHE_BYTES))
        .runQuery(
            view ->
                deleteReplacedRuns(view)
                    || expireRuns(view, expiry)
                    || mergeShortRuns(view)
                    || mergeUploads(view));
  }

  private boolean mergeUploads(ShardView view) throws IOException {
    int startIndex = view.getCatalog().countMergedRuns();
    int endIndex = startIndex + shard.timeline().shortRunLength();
    if (endIndex > view.getCatalog().runs().size()) {
      return false;
    }
    // This checks the hashes' links, which no reader would check inside a merged run.
    var _ = view.readTails(endIndex);
    new RunMerger(view, startIndex, endIndex, limits.targetPartBytes).mergeRuns();
    return true;
  }

  /** Precedes {@link #mergeUploads}, so only the last merged runs can be due. */
  private boolean mergeShortRuns(ShardView view) throws IOException {
    List<RunId> runs = view.getCatalog().runs();
    int endIndex = view.getCatalog().countMergedRuns();
    int longRunLength = shard.timeline().longRunLength();
    int startIndex = endIndex - longRunLength / shard.timeline().shortRunLength();
    if (startIndex < 0
        || !endsLongRun(runs.get(endIndex - 1))
        || runs.get(startIndex).firstNumber()
            != runs.get(endIndex - 1).lastNumber() + 1 - longRunLength) {
      return false;
    }
    if (findInputEndIndex(startIndex, endIndex, view::getManifest) < endIndex) {
      return false;
    }
    var merger = new RunMerger(view, startIndex, endIndex, limits.targetPartBytes);
    if (merger.computeInputBytes() > limits.maxLongRunBytes) {
      return false;
    }
    merger.mergeRuns();
    return true;
  }

  /** A base ends where a long run does, so that no concurrent merge overlaps it in part. */
  private boolean expireRuns(ShardView view, Expiry expiry) throws IOException {
    if (expiry.equals(Expiry.NEVER)) {
      return false;
    }
    List<RunId> runs = view.getCatalog().runs();
    List<Integer> boundIndexes = new ArrayList<>();
    for (int index = 0; index < view.getCatalog().countMergedRuns(); index++) {
      if (endsLongRun(runs.get(index)) && !runs.get(index).isBase()) {
        boundIndexes.add(index + 1);
        if (index + 1 >= MAX_BASE_INPUT_COUNT) {
          break;
        }
      }
    }
    int expiredCount =
        BinarySearch.findFirstIndex(
            boundIndexes.size(),
            at ->
                view.getSummaryBefore(boundIndexes.get(at)).watermarkMillis()
                    > expiry.horizonMillis);
    if (expiredCount == 0) {
      return false;
    }
    int endIndex = boundIndexes.get(expiredCount - 1);
    long stepMillis = view.getSummaryBefore(endIndex).watermarkMillis() - view.getExpiryMillis();
    if (endIndex < MAX_BASE_INPUT_COUNT && stepMillis < Math.max(1, expiry.minStepMillis)) {
      return false;
    }
    // The runs before the first bound are inputs whatever their size.
    int maxEndIndex = findInputEndIndex(boundIndexes.getFirst(), endIndex, view::getEndState);
    RunMerger.expireRuns(
        view,
        boundIndexes.stream().filter(index -> index <= maxEndIndex).toList().getLast(),
        limits.targetPartBytes);
    return true;
  }

  /** Returns the index of the first run beyond {@link Limits#maxInputEntryCount}, or endIndex. */
  private int findInputEndIndex(
      int startIndex, int endIndex, ConcurrentRequests.Request<Integer, Manifest> readManifest)
      throws IOException {
    long entryCount = 0;
    for (int index = startIndex; index < endIndex; index++) {
      entryCount += readManifest.runRequest(index).countEntries();
      if (entryCount > limits.maxInputEntryCount) {
        return index;
      }
    }
    return endIndex;
  }

  private boolean deleteReplacedRuns(ShardView view) throws IOException {
    List<RunId> replacedRuns = view.getCatalog().replacedRuns();
    if (replacedRuns.isEmpty()) {
      return false;
    }
    List<RunId> runs = view.getCatalog().runs();
    int runIndex = 0;
    while (!runs.get(runIndex).containsRun(replacedRuns.getFirst())) {
      runIndex++;
    }
    Manifest replacement = view.getManifest(runIndex);
    RunVerifier.verifyRun(
        replacement, view.getSummaryBefore(runIndex), view.readTails(runIndex), _ -> {});
    // The parts go first, because only a replaced run causes this step.
    deleteObjects(listUnusedParts(replacement));
    deleteObjects(
        replacedRuns.stream().filter(replacement.id()::containsRun).map(shard::getKey).toList());
    return true;
  }

  /** Returns the parts of the runs that {@code replacement} contains, and of its other attempts. */
  private List<String> listUnusedParts(Manifest replacement) throws IOException {
    String directory = shard.getPartDirectory();
    String startName = RunId.formatNumber(Math.max(0, replacement.id().firstNumber()));
    return shard.store().listObjects(directory, startName).stream()
        .map(StoredObject::key)
        .filter(
            key -> {
              RunId run = RunId.parseName(key.substring(directory.length()).split("\\.", 2)[0]);
              return run != null
                  && replacement.id().containsRun(run)
                  && !key.contains(replacement.attemptId().toString());
            })
        .toList();
  }

  private void deleteObjects(List<String> keys) throws IOException {
    ConcurrentRequests.mapAll(
        shard.store(),
        keys,
        DELETION_CONCURRENCY,
        key -> {
          shard.store().deleteObject(key);
          return key;
        });
  }

  private boolean endsLongRun(RunId run) {
    return (run.lastNumber() + 1) % shard.timeline().longRunLength() == 0;
  }
}
