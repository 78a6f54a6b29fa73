package io.puffinwal.server.replica;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.quota.Quota;
import io.puffinwal.server.quota.QuotaAccount;
import io.puffinwal.server.quota.QuotaUsage;
import io.puffinwal.storage.LogStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Charges each replica to the account of its quota: a segment its retained bytes, and a metadata
 * log 1 unless the log is deleted. Every write updates the charge. A periodic pass over all
 * replicas applies new prefixes, and the corrections that the store makes to its estimates. Without
 * quotas, nothing runs. Not thread-safe.
 */
public final class QuotaTable {
  private static final long MIN_PASS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Keeps the passes below 1% of the event loop's time. */
  private static final long PASS_INTERVAL_NANOS_PER_REPLICA = 50_000;

  private final EventLoop loop;
  private final LogStore store;
  private final List<Partition> partitions;

  /** Longer prefixes come first. */
  private List<QuotaAccount> accounts = List.of();

  /** Identifies the latest pass. An earlier one ends at its next step. */
  private long passNumber;

  QuotaTable(EventLoop loop, LogStore store, List<Partition> partitions) {
    this.loop = loop;
    this.store = store;
    this.partitions = partitions;
  }

  /** Applies new limits at once, and new prefixes to existing replicas in the background. */
  public void setQuotas(List<Quota> quotas) {
    if (quotas.isEmpty() && accounts.isEmpty()) {
      return;
    }
    List<QuotaAccount> newAccounts = new ArrayList<>();
    for (Quota quota : quotas) {
      QuotaAccount account =
          accounts.stream()
              .filter(previous -> previous.getLogPrefix().equals(quota.logPrefix()))
              .findFirst()
              .orElseGet(() -> new QuotaAccount(quota, loop.getNanoTime()));
      account.setQuota(quota);
      newAccounts.add(account);
    }
    newAccounts.sort(Comparator.comparingInt(account -> -account.getLogPrefix().length()));
    accounts = newAccounts;
    startPass(++passNumber, /* isAssigning= */ true);
  }

  /** Returns the usage by log prefix. */
  public Map<String, QuotaUsage> listUsage() {
    return accounts.stream()
        .collect(Collectors.toMap(QuotaAccount::getLogPrefix, QuotaAccount::getUsage));
  }

  boolean isEmpty() {
    return accounts.isEmpty();
  }

  /** Registers are the cluster's own state, and belong to no quota. */
  @Nullable QuotaAccount findAccount(LogName name) {
    for (QuotaAccount account : accounts) {
      if (account.matchesName(name) && !name.isRegister()) {
        return account;
      }
    }
    return null;
  }

  /** Measures {@code replica} again after a change. */
  static void updateCharge(Replica replica) {
    if (replica.quota != null) {
      addCharge(replica, measureReplica(replica) - replica.quotaCharge);
    }
  }

  /** Charges the records that the live path has stored, without reading the segment's index. */
  static void chargeAppend(Replica segment, int byteCount) {
    if (segment.quota != null) {
      segment.quota.recordAppend(byteCount);
      addCharge(segment, byteCount);
    }
  }

  /** Returns true if {@code metadataLog} has the entry of a log that is not deleted. */
  static boolean isExistingLog(Replica metadataLog) {
    byte[] entry = metadataLog.getState().entry();
    return entry.length > 0 && !MetadataEntryCodec.isDeletionRecord(entry);
  }

  private static long measureReplica(Replica replica) {
    if (replica.isRemoved) {
      return 0;
    }
    if (replica.getId().isMetadataLog()) {
      return isExistingLog(replica) ? 1 : 0;
    }
    return replica.getLog().getRetainedBytes();
  }

  private static void addCharge(Replica replica, long amount) {
    if (replica.quota == null || amount == 0) {
      return;
    }
    replica.quotaCharge += amount;
    if (replica.getId().isMetadataLog()) {
      replica.quota.addLog(replica.getId().name(), amount);
    } else {
      replica.quota.addRetainedBytes(amount);
    }
  }

  private void startPass(long number, boolean isAssigning) {
    long capacityBytes = store.getStatistics().capacityBytes();
    accounts.forEach(account -> account.setCapacityBytes(capacityBytes));
    new Pass(number, isAssigning).scheduleStep();
  }

  private final class Pass {
    private final long number;
    private final boolean isAssigning;
    private int partitionIndex;
    private @Nullable QuorumLogId lastId;
    private long visitedCount;

    Pass(long number, boolean isAssigning) {
      this.number = number;
      this.isAssigning = isAssigning;
    }

    void scheduleStep() {
      loop.executeInGroup(SchedulingGroup.MAINTENANCE, this::visitReplicas);
    }

    private void visitReplicas() {
      if (number != passNumber) {
        return;
      }
      for (; partitionIndex < partitions.size(); partitionIndex++, lastId = null) {
        for (Replica replica : partitions.get(partitionIndex).getReplicasAfter(lastId)) {
          visitReplica(replica);
          if (loop.shouldYield()) {
            scheduleStep();
            return;
          }
        }
      }
      if (!accounts.isEmpty()) {
        loop.schedule(
            Math.max(MIN_PASS_INTERVAL_NANOS, visitedCount * PASS_INTERVAL_NANOS_PER_REPLICA),
            () -> startPass(number, /* isAssigning= */ false));
      }
    }

    private void visitReplica(Replica replica) {
      if (isAssigning) {
        addCharge(replica, -replica.quotaCharge);
        replica.quota = findAccount(replica.getId().name());
      }
      updateCharge(replica);
      lastId = replica.getId();
      visitedCount++;
    }
  }
}
