package io.puffinwal.backup.read;

import static java.util.Comparator.comparingLong;
import static java.util.Comparator.reverseOrder;

import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.store.ObjectStore.StoredObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The runs of one shard. A run that another one contains is <em>replaced</em>, for good, and only
 * such runs are deleted.
 *
 * @param runs the others. They are consecutive from upload 0 on, and the merged ones come first
 * @param hasGap whether the upload after {@code runs} is missing, although a later one exists
 */
public record Catalog(List<RunId> runs, List<RunId> replacedRuns, boolean hasGap) {
  /**
   * Lists the runs. The result includes every upload that had completed before the call.
   *
   * @throws DamagedObjectException if an upload is missing before the last one
   */
  public static Catalog listRuns(Shard shard) throws IOException {
    Catalog catalog = listRunsBeforeGap(shard);
    Optional<String> missingKey = catalog.findMissingKey(shard);
    if (missingKey.isPresent()) {
      throw new DamagedObjectException(missingKey.get(), "or the run with it is missing");
    }
    return catalog;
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
      long nextNumber = 0;
      for (RunId id : ids) {
        if (id.lastNumber() < nextNumber) {
          replacedRuns.add(id);
        } else if (id.firstNumber() == nextNumber || id.isBase()) {
          runs.add(id);
          nextNumber = id.lastNumber() + 1;
        }
      }
      boolean hasGap = runs.size() + replacedRuns.size() < ids.size();
      // A listing can also miss a new upload and show its successor, but not twice.
      if (!hasGap || nextNumber == previousGapNumber) {
        return new Catalog(runs, replacedRuns, hasGap);
      }
      previousGapNumber = nextNumber;
    }
  }

  public long getUploadCount() {
    return runs.isEmpty() ? 0 : runs.getLast().lastNumber() + 1;
  }

  /** Returns the key of the first upload in the gap. */
  public Optional<String> findMissingKey(Shard shard) {
    return hasGap
        ? Optional.of(shard.getKey(new RunId(getUploadCount(), getUploadCount())))
        : Optional.empty();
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

  private static void addRuns(Shard shard, String directory, Set<RunId> ids) throws IOException {
    for (StoredObject object : shard.store().listObjects(directory, "")) {
      RunId id = RunId.parseName(object.key().substring(directory.length()));
      if (id != null && shard.getKey(id).equals(object.key())) {
        ids.add(id);
      }
    }
  }
}
