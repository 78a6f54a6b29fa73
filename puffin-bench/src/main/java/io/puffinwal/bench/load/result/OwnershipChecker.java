package io.puffinwal.bench.load.result;

import io.puffinwal.bench.load.result.ResultLine.Ownership;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares what successive owners of a log observed, which no single process can do. */
final class OwnershipChecker {
  private final Map<Integer, Map<Long, Ownership>> ownershipsByLog = new TreeMap<>();

  void addOwnership(Ownership ownership) {
    ownershipsByLog
        .computeIfAbsent(ownership.logIndex(), _ -> new TreeMap<>())
        .put(ownership.epoch(), ownership);
  }

  List<String> findViolations() {
    List<String> violations = new ArrayList<>();
    for (Map<Long, Ownership> ownerships : ownershipsByLog.values()) {
      Ownership previous = null;
      for (Ownership next : ownerships.values()) {
        if (previous != null) {
          compareOwners(previous, next, violations);
        }
        previous = next;
      }
    }
    return violations;
  }

  private static void compareOwners(Ownership previous, Ownership next, List<String> violations) {
    if (next.recoveredEnd() < previous.ackedEnd()) {
      violations.add(
          "log %d: epoch %d recovered end sequence %d, but sequence %d was committed in epoch %d"
              .formatted(
                  next.logIndex(),
                  next.epoch(),
                  next.recoveredEnd(),
                  previous.ackedEnd() - 1,
                  previous.epoch()));
    }
    // With a gap in the epochs, an owner that left no result file may have written the sequence.
    if (next.epoch() == previous.epoch() + 1 && next.recoveredEnd() > previous.firstRejected()) {
      violations.add(
          "log %d: epoch %d recovered end sequence %d, but sequence %d was rejected in epoch %d"
              .formatted(
                  next.logIndex(),
                  next.epoch(),
                  next.recoveredEnd(),
                  previous.firstRejected(),
                  previous.epoch()));
    }
  }
}
