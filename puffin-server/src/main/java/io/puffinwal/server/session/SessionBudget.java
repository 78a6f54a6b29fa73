package io.puffinwal.server.session;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Enforces {@link SessionLimits} across all connections, and selects the one to disconnect. */
public final class SessionBudget {
  /** The interval at which paused connections and charged buffers are checked. */
  static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  /**
   * Longer than one TCP retransmission. Applies only while reads or frames wait for buffer memory.
   */
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(500);

  private final EventLoop loop;
  private final SessionLimits limits;
  private final AsyncSemaphore bufferMemory;
  private final AsyncSemaphore frameMemory;
  private final AsyncSemaphore priorityFrameMemory;
  private final Set<SessionAccount> accounts = new LinkedHashSet<>();
  private final Set<SessionAccount> bufferingAccounts = new LinkedHashSet<>();
  private final Map<String, Integer> connectionCountByClient = new HashMap<>();
  private long requestCount;
  private int waitingFrameCount;
  private EventLoop.@Nullable Timer pollTimer;
  private boolean isPollingResponses;

  public SessionBudget(EventLoop loop, SessionLimits limits) {
    this.loop = loop;
    this.limits = limits;
    // Reads wait at half of the limit. The rest is for requests and responses that cannot wait.
    bufferMemory = new AsyncSemaphore(loop, limits.bufferBytes() / 2);
    // One group gets half of a semaphore. Large frames thus hold at most 3/8, and reads continue.
    frameMemory = new AsyncSemaphore(loop, limits.bufferBytes() / 4 * 3);
    // Its one group adds 1/16, or a single frame.
    priorityFrameMemory = new AsyncSemaphore(loop, limits.bufferBytes() / 8);
  }

  /** Returns the semaphore that admits frames. Their buffers count in the buffer memory too. */
  AsyncSemaphore getFrameMemory() {
    return frameMemory;
  }

  /** Returns the semaphore that also admits the large frames of fast senders. */
  AsyncSemaphore getPriorityFrameMemory() {
    return priorityFrameMemory;
  }

  void addWaitingFrames(int frameCount) {
    waitingFrameCount += frameCount;
  }

  boolean hasWaitingFrames() {
    return waitingFrameCount > 0;
  }

  /** Returns the semaphore, in bytes, from which a read reserves its response before it starts. */
  public AsyncSemaphore getBufferMemory() {
    return bufferMemory;
  }

  /**
   * A new connection is always admitted, because it may be a peer or a log's new owner. At the
   * limit it replaces the longest idle connection of the client that has the most.
   */
  void addAccount(SessionAccount account) {
    if (accounts.size() >= limits.maxConnectionCount()) {
      long nowNanos = loop.getNanoTime();
      SessionAccount evicted =
          Collections.max(
              accounts,
              Comparator.comparing((SessionAccount candidate) -> !candidate.isPeer())
                  .thenComparingInt(this::getClientConnectionCount)
                  .thenComparingLong(candidate -> candidate.measureIdleNanos(nowNanos)));
      evicted.disconnect(
          Failure.CONNECTION_LIMIT_PREFIX
              + "limit=%d clientConnectionCount=%d. Close unused clients, or raise the node's file descriptor limit and memory."
                  .formatted(limits.maxConnectionCount(), getClientConnectionCount(evicted)));
    }
    accounts.add(account);
    connectionCountByClient.merge(account.getClientName(), 1, Integer::sum);
  }

  boolean isBufferMemoryLow() {
    return bufferMemory.getUsedWeight() > limits.bufferBytes() / 4;
  }

  void removeAccount(SessionAccount account) {
    accounts.remove(account);
    bufferingAccounts.remove(account);
    connectionCountByClient.computeIfPresent(
        account.getClientName(), (_, count) -> count == 1 ? null : count - 1);
  }

  /**
   * The last quarter of the limit is reserved for connections that hold less than their share.
   *
   * @param heldRequestCount the connection's requests of the same {@link RequestKind}
   */
  boolean tryAddRequest(long heldRequestCount) {
    long limit = limits.maxRequestCount();
    if (requestCount >= limit - limit / 4 && heldRequestCount > limit / 2 / accounts.size()) {
      return false;
    }
    if (requestCount >= limit) {
      SessionAccount evicted =
          Collections.max(accounts, Comparator.comparingLong(SessionAccount::getRequestCount));
      evicted.disconnect(createLimitFailure(evicted).description());
    }
    requestCount++;
    return true;
  }

  void removeRequest() {
    requestCount--;
  }

  Failure createLimitFailure(SessionAccount account) {
    return Failure.ofRequestLimit(
        "nodeLimit=%d connectionRequestCount=%d. Run fewer consumers and tails, or give the nodes more memory."
            .formatted(limits.maxRequestCount(), account.getRequestCount()));
  }

  /** Polls {@code account} until its buffers are empty, and keeps the total within the limit. */
  void handleBufferGrowth(SessionAccount account) {
    bufferingAccounts.add(account);
    schedulePoll(account);
    while (bufferMemory.getUsedWeight() > limits.bufferBytes() && !bufferingAccounts.isEmpty()) {
      long nextPollNanos = loop.getNanoTime() + POLL_INTERVAL.toNanos();
      disconnectForMemory(
          Collections.max(
              bufferingAccounts,
              Comparator.comparingDouble(
                  candidate ->
                      (double) candidate.getChargedBytes()
                          * candidate.getStallNanos(nextPollNanos))));
    }
  }

  private int getClientConnectionCount(SessionAccount account) {
    return connectionCountByClient.getOrDefault(account.getClientName(), 0);
  }

  /** No event reports sent responses. An incomplete request is polled only to detect a stall. */
  private void schedulePoll(SessionAccount account) {
    if (pollTimer != null) {
      if (isPollingResponses || !account.hasQueuedResponses()) {
        return;
      }
      pollTimer.cancel();
    }
    isPollingResponses = account.hasQueuedResponses();
    long delayNanos = isPollingResponses ? POLL_INTERVAL.toNanos() : STALL_TIMEOUT.toNanos() / 10;
    pollTimer = loop.schedule(delayNanos, this::pollBuffers);
  }

  private void pollBuffers() {
    // Prevents a second timer while the charges are updated.
    isPollingResponses = true;
    List.copyOf(bufferingAccounts).forEach(SessionAccount::updateCharge);
    bufferingAccounts.removeIf(account -> account.getChargedBytes() == 0);
    if (bufferMemory.hasWaiters()) {
      disconnectStalledAccounts(_ -> true);
    } else if (hasWaitingFrames()) {
      disconnectStalledAccounts(SessionAccount::hasReservedFrame);
    }
    pollTimer = null;
    bufferingAccounts.forEach(this::schedulePoll);
  }

  private void disconnectStalledAccounts(Predicate<SessionAccount> blocksWaiters) {
    long nowNanos = loop.getNanoTime();
    List<SessionAccount> stalledAccounts =
        bufferingAccounts.stream()
            .filter(blocksWaiters)
            .filter(account -> account.getStallNanos(nowNanos) >= STALL_TIMEOUT.toNanos())
            .toList();
    // Below this share, the waiters are waiting for running reads and not for stalled connections.
    if (stalledAccounts.stream().mapToLong(SessionAccount::getChargedBytes).sum()
        > limits.bufferBytes() / 16) {
      stalledAccounts.forEach(this::disconnectForMemory);
    }
  }

  private void disconnectForMemory(SessionAccount account) {
    account.disconnect(
        "The node's connection buffers are full, and this connection holds unread responses or an incomplete request: heldBytes=%d stalledMillis=%d nodeLimitBytes=%d"
            .formatted(
                account.getChargedBytes(),
                account.getStallNanos(loop.getNanoTime()) / 1_000_000,
                limits.bufferBytes()));
  }
}
