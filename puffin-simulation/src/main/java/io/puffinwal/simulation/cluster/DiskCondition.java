package io.puffinwal.simulation.cluster;

import io.puffinwal.server.lifecycle.RecordedMark;
import io.puffinwal.simulation.oracle.DiskHistory;
import io.puffinwal.simulation.oracle.Oracle;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.runtime.Violation;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.engine.JournalStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Tracks the faults injected into one disk, and checks each opening of its store against them. */
public final class DiskCondition {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final String nodeId;
  private final Host host;
  private final MemoryDisk disk;
  private final DiskHistory history;
  private DiskMark lastDurableMark = new DiskMark(0, 0);
  private boolean isDamaged;
  private boolean hasLatentDamage;
  private boolean hasUnreportedLoss;
  private boolean hasBadSectors;
  private boolean hasChangedFiles;
  private int transientReadFaultCount;

  DiskCondition(
      SimulatedCluster cluster, String nodeId, Host host, MemoryDisk disk, DiskHistory history) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    this.host = host;
    this.disk = disk;
    this.history = history;
    scheduler = cluster.getScheduler();
  }

  /** Records that the stopped node's disk may hold another history than it last wrote. */
  public void markDamaged() {
    isDamaged = true;
  }

  /**
   * Records that a fault has changed file content, which any later read may be the first to find.
   */
  public void markLatentDamage() {
    hasLatentDamage = true;
  }

  public boolean hasLatentDamage() {
    return hasLatentDamage;
  }

  /** Makes the disk's present and future unreadable ranges permanent. */
  public void markBadSectors() {
    hasBadSectors = true;
    hasLatentDamage = true;
  }

  boolean hasBadSectors() {
    return hasBadSectors;
  }

  /** Records that files were deleted, truncated or replaced, which the node must find by itself. */
  public void markChangedFiles() {
    hasChangedFiles = true;
  }

  /** Returns true if files were changed since the store was last opened. */
  public boolean hasChangedFiles() {
    return hasChangedFiles;
  }

  /** Expects read errors until the returned task runs, which ends them. */
  public Runnable beginTransientReadErrors() {
    scheduler.writeTrace(host, "has transient read errors");
    transientReadFaultCount++;
    return () -> {
      if (--transientReadFaultCount == 0) {
        scheduler.writeTrace(host, "has no more transient read errors");
        disk.failNextReads(0);
        if (!hasBadSectors) {
          disk.clearReadFaults();
        }
      }
    };
  }

  /** Returns true from a start that lost state without noticing it until {@link #markRejoined}. */
  boolean hasUnreportedLoss() {
    return hasUnreportedLoss;
  }

  /**
   * Returns true if the running node has all that it acknowledged, or has found that it has not.
   */
  public boolean isLossImpossibleOrReported() {
    return !hasUnreportedLoss && !hasLatentDamage && !hasChangedFiles;
  }

  void markRejoined() {
    hasUnreportedLoss = false;
  }

  /** Records the durable mark of a store whose process is ending. */
  void recordFinalMark(DiskMark mark) {
    if (mark.compareTo(lastDurableMark) > 0) {
      lastDurableMark = mark;
      isDamaged = false;
    }
  }

  /** Returns null if a transient read error may have prevented the opening. */
  @Nullable LogStore openStore(SimulatedProcess process) {
    isDamaged |= hasChangedFiles;
    hasChangedFiles = false;
    LogStore store;
    try {
      store = JournalStore.open(disk.open(process), process, cluster.getSettings().store());
    } catch (IOException e) {
      scheduler.writeTrace(host, "cannot open its store:", e);
      if (transientReadFaultCount > 0) {
        return null;
      }
      if (!hasLatentDamage && !isDamaged) {
        throw new Violation(Invariant.STORE_RECOVERY, host + " cannot open its store: " + e, e);
      }
      return openEmptyStore(process);
    }
    if (!cluster.overrides.isChecked()) {
      return store;
    }
    DiskMark mark = store.getDurableMark();
    RecordedMark recorded =
        RecordedMark.decode(cluster.getMetadata().getValue(RecordedMark.getKey(nodeId)));
    boolean isDetected = store.hasLostState() || mark.compareTo(recorded.mark()) < 0;
    boolean hasAllState =
        history.checkRecovery(store, isDamaged || hasLatentDamage, transientReadFaultCount > 0);
    Oracle oracle = cluster.getOracle();
    oracle.countPathIf(store.hasLostState(), RarePath.DAMAGED_STATE_FOUND);
    oracle.countPathIf(
        isDetected && mark.incarnation() > 0 && !store.hasLostState(), RarePath.ROLLBACK_DETECTED);
    if (!hasAllState && !isDetected) {
      if (!isDamaged && mark.compareTo(lastDurableMark) >= 0) {
        scheduler.reportViolation(
            Invariant.STORE_RECOVERY, host + " lost durable state without reporting it: " + mark);
      }
      oracle.countPath(RarePath.ROLLBACK_UNDETECTED);
    }
    history.setMustDeclareLoss(isDetected);
    hasUnreportedLoss =
        (hasUnreportedLoss || !hasAllState) && !isDetected && mark.incarnation() > 0;
    lastDurableMark = mark;
    // Until the store writes again, a further fault may undo the loss, as a second bit flip does.
    isDamaged |= !hasAllState || store.hasLostState();
    return store;
  }

  private @Nullable LogStore openEmptyStore(SimulatedProcess process) {
    scheduler.writeTrace(host, "gets an empty disk");
    isDamaged = true;
    formatDisk();
    return openStore(process);
  }

  void formatDisk() {
    disk.erase();
    try (Disk handle = disk.open(cluster.createProcess(host))) {
      JournalStore.format(
          handle,
          SimulatedCluster.CLUSTER_ID,
          nodeId,
          cluster.getSettings().store(),
          scheduler.getRandom().split());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
