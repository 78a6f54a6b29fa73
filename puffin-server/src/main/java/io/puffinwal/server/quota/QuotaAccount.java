package io.puffinwal.server.quota;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.ExceededQuota;
import io.puffinwal.protocol.message.ExceededQuota.Resource;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What the logs of one {@link Quota} use on one node. Not thread-safe. */
public final class QuotaAccount {
  /** An open that has not stored its entry by then has failed, or reserves again. */
  private static final long RESERVATION_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * A refusal for the rate lasts until this share of a second's bytes is available. The voters of a
   * log then refuse the same frames, instead of leaving each other gaps.
   */
  private static final double RESUME_SECONDS = 0.1;

  private final byte[] prefixBytes;

  /** The expiry times of the opens of new logs, which count before their entries are stored. */
  private final SequencedMap<LogName, Long> expiryNanosByReservedName = new LinkedHashMap<>();

  private Quota quota;
  private long capacityBytes;
  private long retainedBytes;
  private long logCount;
  private long appendedBytes;
  private long refusalCount;

  /** The token bucket of the rate. A write may overdraw it. */
  private double availableBytes;

  private long refillNanos;
  private boolean isRateExceeded;

  public QuotaAccount(Quota quota, long nowNanos) {
    this.quota = quota;
    prefixBytes = quota.logPrefix().getBytes(StandardCharsets.UTF_8);
    availableBytes = (double) quota.maxBytesPerSecond();
    refillNanos = nowNanos;
  }

  public String getLogPrefix() {
    return quota.logPrefix();
  }

  /** The empty prefix excludes the internal logs, whose refusal would stop every owner group. */
  public boolean matchesName(LogName name) {
    return prefixBytes.length == 0 ? !name.isInternal() : name.startsWith(prefixBytes);
  }

  /** Replaces the limits by those of a quota with the same prefix, and keeps the usage. */
  public void setQuota(Quota newQuota) {
    if (newQuota.maxBytesPerSecond() != quota.maxBytesPerSecond()) {
      availableBytes = (double) newQuota.maxBytesPerSecond();
      isRateExceeded = false;
    }
    quota = newQuota;
  }

  /** Sets the node's capacity, which a full file system can lower. */
  public void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
  }

  public void addRetainedBytes(long byteCount) {
    retainedBytes += byteCount;
  }

  /** Counts a log whose entry has been stored, or with -1 one that has been deleted. */
  public void addLog(LogName name, long count) {
    logCount += count;
    expiryNanosByReservedName.remove(name);
  }

  /** Charges records that the writer has sent to the rate. */
  public void recordAppend(int byteCount) {
    appendedBytes += byteCount;
    availableBytes -= byteCount;
  }

  public void recordRefusal() {
    refusalCount++;
  }

  /** Returns the limit for which live records are refused, or null. */
  public @Nullable ExceededQuota findExceededLimit(long nowNanos) {
    if (quota.maxSpacePercent() != 0 && retainedBytes >= getMaxRetainedBytes()) {
      return new ExceededQuota(quota.logPrefix(), Resource.SPACE, quota.maxSpacePercent());
    }
    long bytesPerSecond = quota.maxBytesPerSecond();
    if (bytesPerSecond != 0) {
      double refillBytes = (nowNanos - refillNanos) / 1e9 * bytesPerSecond;
      availableBytes = Math.min((double) bytesPerSecond, availableBytes + refillBytes);
      refillNanos = nowNanos;
      isRateExceeded = availableBytes <= (isRateExceeded ? RESUME_SECONDS * bytesPerSecond : 0);
    }
    return isRateExceeded
        ? new ExceededQuota(quota.logPrefix(), Resource.RATE, bytesPerSecond)
        : null;
  }

  /** Reserves the count for a log that has no entry yet. Returns the refusing limit, or null. */
  public @Nullable ExceededQuota reserveLog(LogName name, long nowNanos) {
    while (!expiryNanosByReservedName.isEmpty()
        && nowNanos - expiryNanosByReservedName.firstEntry().getValue() >= 0) {
      expiryNanosByReservedName.pollFirstEntry();
    }
    if (quota.maxLogCount() == 0 || expiryNanosByReservedName.containsKey(name)) {
      return null;
    }
    if (logCount + expiryNanosByReservedName.size() >= quota.maxLogCount()) {
      return new ExceededQuota(quota.logPrefix(), Resource.LOG_COUNT, quota.maxLogCount());
    }
    expiryNanosByReservedName.put(name, nowNanos + RESERVATION_NANOS);
    return null;
  }

  public QuotaUsage getUsage() {
    double usedRatio =
        Math.max(
            computeRatio(retainedBytes, getMaxRetainedBytes()),
            computeRatio(logCount, quota.maxLogCount()));
    return new QuotaUsage(retainedBytes, logCount, usedRatio, appendedBytes, refusalCount);
  }

  private long getMaxRetainedBytes() {
    return capacityBytes / 100 * quota.maxSpacePercent();
  }

  private static double computeRatio(long used, long limit) {
    return limit == 0 ? 0 : (double) used / limit;
  }
}
