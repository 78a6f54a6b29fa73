package io.puffinwal.simulation.oracle;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * R23: recognizes a rebuild whose write was delayed until a later rebuild had been written, and the
 * store had been restored to the value that the write expects. No compare-and-set can detect that.
 * It equals a timely write that no node has read, and that is restored from a backup.
 */
final class RebuildOrder {
  private final Map<String, NavigableSet<Long>> promisesByNodeId = new HashMap<>();
  private final NavigableSet<Long> writtenVersions = new TreeSet<>();
  private final Set<Long> promisedVersions = new HashSet<>();

  /** Versions first promised after a greater write, or promised by a node after a greater one. */
  private final Set<Long> outOfOrderVersions = new HashSet<>();

  void observePromise(String nodeId, long version) {
    NavigableSet<Long> promises = promisesByNodeId.computeIfAbsent(nodeId, _ -> new TreeSet<>());
    boolean followsGreaterPromise = promises.add(version) && promises.higher(version) != null;
    boolean followsGreaterWrite =
        promisedVersions.add(version) && writtenVersions.ceiling(version) != null;
    if (followsGreaterPromise || followsGreaterWrite) {
      outOfOrderVersions.add(version);
    }
  }

  /**
   * Returns the least version of the rebuilds that were promised after that of {@code version} and
   * written before it, or {@link Long#MAX_VALUE} if there is none.
   */
  long observeWrite(long version) {
    Long laterVersion = writtenVersions.higher(version);
    return writtenVersions.add(version)
            && laterVersion != null
            && promisedVersions.contains(version)
            && !outOfOrderVersions.contains(version)
        ? laterVersion
        : Long.MAX_VALUE;
  }
}
