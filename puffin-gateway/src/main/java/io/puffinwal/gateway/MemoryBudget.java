package io.puffinwal.gateway;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the memory that all calls hold together. Thread-safe.
 *
 * <p>No charge is refused. Beyond the limit, the connection that holds the most must release the
 * memory of its largest call. Of n connections, one that holds less than an nth of the limit is
 * therefore never affected. See journal/gateway-memory.md.
 */
final class MemoryBudget {
  /** The memory of one call. */
  final class Account {
    private final Object connection;
    private final Runnable onEviction;
    private long chargedBytes;
    private boolean isEvicted;

    /**
     * @param onEviction runs on any thread, and must not block. It arranges that the call releases
     *     memory, and then calls {@link #finishEviction}
     */
    Account(Object connection, Runnable onEviction) {
      this.connection = connection;
      this.onEviction = onEviction;
    }

    /** Has no effect during an eviction, which would otherwise be repeated. */
    void setChargedBytes(long byteCount) {
      synchronized (MemoryBudget.this) {
        if (!isEvicted) {
          changeCharge(this, byteCount);
          while (usedBytes > limitBytes) {
            evictLargestAccount();
          }
        }
      }
    }

    void finishEviction() {
      synchronized (MemoryBudget.this) {
        isEvicted = false;
      }
    }
  }

  private final long limitBytes;
  private final Set<Account> chargedAccounts = new HashSet<>();
  private long usedBytes;
  private long evictionCount;
  private long resettingBytes;

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  synchronized long getEvictionCount() {
    return evictionCount;
  }

  /**
   * Changes the memory of evicted calls whose reset is not written yet. Returns false if that
   * exceeds a further quarter of the limit.
   */
  synchronized boolean addResettingBytes(long byteCount) {
    resettingBytes += byteCount;
    return resettingBytes <= limitBytes / 4;
  }

  /** Returns the cause that an evicted call reports. */
  Failures.LimitException createFailure() {
    return new Failures.LimitException(
        "The gateway's memory is full, and this connection holds the largest part: maxMemoryBytes="
            + limitBytes);
  }

  private void changeCharge(Account account, long byteCount) {
    usedBytes += byteCount - account.chargedBytes;
    account.chargedBytes = byteCount;
    if (byteCount == 0) {
      chargedAccounts.remove(account);
    } else {
      chargedAccounts.add(account);
    }
  }

  private void evictLargestAccount() {
    Map<Object, Long> bytesByConnection =
        chargedAccounts.stream()
            .collect(
                groupingBy(
                    account -> account.connection, summingLong(account -> account.chargedBytes)));
    Account largest =
        Collections.max(
            chargedAccounts,
            comparingLong(
                    (Account account) -> bytesByConnection.getOrDefault(account.connection, 0L))
                .thenComparingLong(account -> account.chargedBytes));
    changeCharge(largest, 0);
    largest.isEvicted = true;
    evictionCount++;
    largest.onEviction.run();
  }
}
