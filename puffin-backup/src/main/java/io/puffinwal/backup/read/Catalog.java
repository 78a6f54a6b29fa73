package io.puffinwal.backup.read;

import static java.util.Comparator.comparingLong;
import static java.util.Comparator.reverseOrder;

import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.store.ObjectStore.StoredObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one shard. A run that another one contains is <em>replaced</em>, for good, and only
 * such runs are deleted.
 *
 * @param runs the others. They are consecutive from upload 0 on, and the merged ones come first
 * @param missingKey the missing object at which {@code runs} end, or null if the chain has no gap
 * @param laterRuns those after the gap, which may contain each other
 */
public record Catalog(
    List<RunId> runs,
    List<RunId> replacedRuns,
    @Nullable String missingKey,
    List<RunId> laterRuns) {
  /**
   * Lists the runs. The result includes every upload that had completed before the call.
   *
   * @throws BrokenChainException if an upload is missing before the last one
   */
  public static Catalog listRuns(Shard shard) throws IOException {
    return listRunsBeforeGap(shard).checkNoGap(shard);
  }

  /** Like {@link #listRuns}, but omits the runs after a missing upload. */
  static Catalog listRunsBeforeGap(Shard shard) throws IOException {
    long previousGapNumber = -1;
    while (true) {
      Set<RunId> ids =
          new TreeSet<>(
              comparingLong(RunId::firstNumber).thenComparing(RunId::lastNumber, reverseOrder()));
      // A listing is not atomic. If it misses a run that is being replaced, the next one has the
      // replacement.
      addRuns(shard, shard.getUploadDirectory(), ids);
      addRuns(shard, shard.getRunDirectory(), ids);
      addRuns(shard, shard.getRunDirectory(), ids);
      List<RunId> runs = new ArrayList<>();
      List<RunId> replacedRuns = new ArrayList<>();
      List<RunId> laterRuns = new ArrayList<>();
      long nextNumber = 0;
      for (RunId id : ids) {
        if (id.lastNumber() < nextNumber) {
          replacedRuns.add(id);
        } else if (laterRuns.isEmpty()
            && (id.firstNumber() == nextNumber || id.isBase())
            && !skipsMergedRun(runs, id)) {
          runs.add(id);
          nextNumber = id.lastNumber() + 1;
        } else {
          laterRuns.add(id);
        }
      }
      boolean hasGap = !laterRuns.isEmpty();
      // A listing can also miss a new upload and show its successor, but not twice.
      if (!hasGap || nextNumber == previousGapNumber) {
        return new Catalog(
            runs,
            replacedRuns,
            hasGap ? findMissingKey(shard, nextNumber, laterRuns.getFirst()) : null,
            laterRuns);
      }
      previousGapNumber = nextNumber;
    }
  }

  public long getUploadCount() {
    return runs.isEmpty() ? 0 : runs.getLast().lastNumber() + 1;
  }

  /** Returns this catalog, or throws {@link BrokenChainException} if it ends at a gap. */
  Catalog checkNoGap(Shard shard) throws IOException {
    if (missingKey != null) {
      // An unmounted directory lists no runs either, but it also lacks the timeline.
      Timeline.readTimeline(shard.store(), shard.timeline().number());
      throw new BrokenChainException(missingKey, "or the run with it is missing");
    }
    return this;
  }

  /** Returns a catalog that ends at a gap if it has fewer than {@code minUploadCount} uploads. */
  Catalog requireUploadCount(Shard shard, long minUploadCount) {
    return getUploadCount() >= minUploadCount
        ? this
        : new Catalog(runs, replacedRuns, getUploadKey(shard, getUploadCount()), laterRuns);
  }

  /** Returns a catalog that ends before {@code run}, which lacks the object {@code key}. */
  Catalog endBeforeRun(RunId run, String key) {
    int index = runs.indexOf(run);
    return index < 0
        ? this
        : new Catalog(
            runs.subList(0, index),
            replacedRuns,
            key,
            Stream.concat(runs.stream().skip(index), laterRuns.stream()).toList());
  }

  /** Returns the number of leading runs that list every log. */
  public int countMergedRuns() {
    int count = runs.size();
    while (count > 0 && runs.get(count - 1).isUpload()) {
      count--;
    }
    return count;
  }

  /** Returns true if a run of {@code earlier} has been replaced, and so may have been deleted. */
  boolean replacesRunOf(Catalog earlier) {
    return getUploadCount() >= earlier.getUploadCount()
        && !Set.copyOf(runs).containsAll(earlier.runs);
  }

  /**
   * Runs are merged in order, and searches rely on that. The inputs of a lost run cannot replace
   * it.
   */
  private static boolean skipsMergedRun(List<RunId> runs, RunId next) {
    return !next.isUpload() && !runs.isEmpty() && runs.getLast().isUpload();
  }

  /** Returns the key of the upload {@code nextNumber}, or else of the run before {@code later}. */
  private static String findMissingKey(Shard shard, long nextNumber, RunId later) {
    return later.firstNumber() > nextNumber
        ? getUploadKey(shard, nextNumber)
        : shard.getKey(new RunId(nextNumber - shard.timeline().shortRunLength(), nextNumber - 1));
  }

  private static String getUploadKey(Shard shard, long number) {
    return shard.getKey(new RunId(number, number));
  }

  private static void addRuns(Shard shard, String directory, Set<RunId> ids) throws IOException {
    for (StoredObject object : shard.store().listObjects(directory, "")) {
      RunId id = RunId.parseName(object.key().substring(directory.length()));
      if (id != null && shard.getKey(id).equals(object.key())) {
        ids.add(id);
      }
    }
  }
}
