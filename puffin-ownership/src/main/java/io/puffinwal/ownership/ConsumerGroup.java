package io.puffinwal.ownership;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.client.SlotRevoked;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.internal.group.Membership;
import io.puffinwal.ownership.internal.group.Worker;
import io.puffinwal.ownership.internal.io.GroupLoop;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the instances that divide the logs of a consumer. The group assigns each of the {@link
 * EventConsumer#SLOT_COUNT} slots to one instance, and moves slots when an instance joins, leaves
 * or fails. Thread-safe; only {@link #close} blocks.
 *
 * <pre>{@code
 * try (ConsumerGroup group =
 *     ConsumerGroup.createBuilder(client, "warehouse", "ledger/").joinGroup().join()) {
 *   while (true) {
 *     List<ConsumerEvent> events = group.pollEvents(Duration.ofSeconds(1)).join();
 *     for (ConsumerEvent event : events) {
 *       if (event instanceof LogPage page) {
 *         warehouse.insertPage(page);
 *       }
 *     }
 *     group.commitEvents(events);
 *   }
 * }
 * }</pre>
 *
 * <p>Each assignment delivers its logs in order from their committed cursors, so records can
 * repeat, and none is skipped. An instance that was paused or cut off may deliver records that its
 * successor delivers too. Deduplicate by log name and sequence, or fence with {@link
 * SlotAssigned#token}.
 */
public final class ConsumerGroup implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConsumerGroup.class);
  private static final int CHECKS_PER_POLL_TIMEOUT = 8;

  private final EventConsumer consumer;
  private final TaskScope scope;
  private final Duration pollTimeout;
  private final Function<SlotHost, Membership> membershipFactory;
  private final SlotHost slots;
  private final CompletableFuture<Boolean> admission = new CompletableFuture<>();
  private final CompletableFuture<Throwable> stopCause = new CompletableFuture<>();
  private final CompletableFuture<Throwable> termination;

  // Used only on the loop. The membership is null from a poll timeout until the next poll.
  private @Nullable Membership membership;

  /** Unlike {@link #membership}, it stays after the member has left. */
  private @Nullable Membership lastMembership;

  private boolean isLeaving;

  // Guarded by this.
  private final PolledAssignments assignments = new PolledAssignments();
  private CompletableFuture<List<ConsumerEvent>> lastPoll =
      CompletableFuture.completedFuture(List.of());
  private CompletableFuture<?> pendingCommits = lastPoll;
  private long idleCheckCount;

  /** Starts to join. Runs on {@code loop}. {@code executor} runs what may block. */
  ConsumerGroup(
      EventConsumer consumer,
      GroupLoop loop,
      Executor executor,
      Duration pollTimeout,
      Function<SlotHost, Membership> membershipFactory) {
    this.consumer = consumer;
    this.pollTimeout = pollTimeout;
    this.membershipFactory = membershipFactory;
    scope = new TaskScope(loop, loop);
    slots = new SlotHost(consumer);
    termination = stopCause.thenApplyAsync(this::closeConsumer, executor);
    scope.schedulePeriodically(pollTimeout.toNanos() / CHECKS_PER_POLL_TIMEOUT, this::checkPolls);
    joinUnlessMember();
  }

  /**
   * Returns a builder with default settings. The instances share the registration of {@link
   * PuffinClient#openConsumer}, and the group {@code "consumer-" + consumerName}.
   *
   * @param consumerName 1 to 55 bytes of UTF-8, without control characters and {@code /}
   */
  public static ConsumerGroupBuilder createBuilder(
      PuffinClient client, String consumerName, String logPrefix) {
    return new ConsumerGroupBuilder(client, consumerName, logPrefix);
  }

  /** Returns the consumer's name and log prefix. */
  public ConsumerInfo getInfo() {
    return consumer.getInfo();
  }

  /**
   * Like {@link EventConsumer#pollEvents(Duration)}. The call also states that the application has
   * finished with each slot that the previous poll has revoked. In a planned move, the successor
   * waits up to 2 s for that and for the commits before it.
   *
   * @return the events. After a {@link PuffinException}, this instance has stopped
   */
  public CompletableFuture<List<ConsumerEvent>> pollEvents(Duration maxWait) {
    return pollEvents(maxWait, Long.MAX_VALUE);
  }

  /**
   * Like {@link #pollEvents(Duration)}, with the limit of {@link EventConsumer#pollEvents(Duration,
   * long)}. Choose what the application processes well within the 2 s of a planned move.
   */
  public synchronized CompletableFuture<List<ConsumerEvent>> pollEvents(
      Duration maxWait, long maxBytes) {
    if (stopCause.isDone()) {
      return CompletableFuture.failedFuture(stopCause.join());
    }
    if (!lastPoll.isDone()) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("An earlier poll is pending: consumer=" + getInfo().name()));
    }
    CompletableFuture<List<ConsumerEvent>> poll = consumer.pollEvents(maxWait, maxBytes);
    assignments.applyEvents(listLastEvents());
    confirmRevocations(listLastEvents());
    lastPoll = poll;
    boolean wasIdle = idleCheckCount > CHECKS_PER_POLL_TIMEOUT;
    idleCheckCount = 0;
    if (wasIdle) {
      scope.execute(this::joinUnlessMember);
    }
    var unused = poll.whenComplete((events, failure) -> handlePollEnd(failure));
    return poll;
  }

  /**
   * Like {@link EventConsumer#commitEvents}. It also accepts the pages of revoked slots, and
   * ignores those that {@link #restartSlot} delivers again.
   */
  public synchronized CompletableFuture<Void> commitEvents(List<? extends ConsumerEvent> events) {
    CompletableFuture<Void> commit = consumer.commitEvents(assignments.selectCommittable(events));
    pendingCommits = CompletableFuture.allOf(pendingCommits, commit).exceptionally(failure -> null);
    return commit;
  }

  /**
   * Ends {@code assignment} unless it has ended, because the application has lost its uncommitted
   * records or cannot use its token. The group then assigns the slot again.
   *
   * <p>No poll that starts after this call returns a page of {@code assignment}. Commits of the
   * slot are ignored until the poll after its {@link SlotRevoked}, so none passes a lost record.
   *
   * @param usedEpoch the next token exceeds the token of {@code assignment}, and also this value
   *     unless the slot has already moved
   * @throws IllegalArgumentException if {@code usedEpoch} is above the assignment's token and at
   *     least 2^62 - 2^32
   */
  public synchronized void restartSlot(SlotAssigned assignment, long usedEpoch) {
    if (!Worker.canExceedEpoch(usedEpoch, assignment.token())) {
      throw new IllegalArgumentException(
          "usedEpoch must be below %d: value=%d".formatted(Worker.MAX_FENCING_EPOCH, usedEpoch));
    }
    assignments.markRestarted(assignment, listLastEvents());
    slots.restartSlot(assignment, usedEpoch);
  }

  /** Returns the sorted slots that this instance reads. Their events may not be polled yet. */
  public List<Integer> listSlots() {
    return slots.listSlots();
  }

  /**
   * Hands the slots to the other instances, leaves the group, and closes the consumer. Keep polling
   * and committing until a poll fails with {@link ClosedException}.
   *
   * @return a future with the reason why this instance has stopped
   */
  public CompletableFuture<Throwable> leaveGroup() {
    scope.execute(this::startLeaving);
    return termination.copy();
  }

  /**
   * Like {@link #leaveGroup}, for an application that polls no more. It waits until the pending
   * commits have ended and the instance has left, or for 20 s without progress. Close the group
   * before its client, and not in a callback of that client.
   */
  @Override
  public void close() {
    synchronized (this) {
      CompletableFuture<?> commits = pendingCommits;
      scope.execute(() -> slots.confirmAllRevocations(commits));
    }
    leaveGroup().join();
  }

  /** Returns a future that completes when the group has admitted this instance. */
  CompletableFuture<ConsumerGroup> waitForAdmission() {
    return admission.thenApply(result -> this);
  }

  /** Stops at once. The other instances notice that as they would a crash. Runs on the loop. */
  void stop(Throwable cause) {
    suspendMembership(cause);
    scope.close();
    admission.completeExceptionally(cause);
    stopCause.complete(cause);
  }

  private List<ConsumerEvent> listLastEvents() {
    return lastPoll.isDone() && !lastPoll.isCompletedExceptionally() ? lastPoll.join() : List.of();
  }

  private void confirmRevocations(List<ConsumerEvent> events) {
    CompletableFuture<?> commits = pendingCommits;
    for (ConsumerEvent event : events) {
      if (event instanceof SlotRevoked revocation) {
        scope.execute(() -> slots.confirmRevocation(revocation, commits));
      }
    }
  }

  private void handlePollEnd(@Nullable Throwable failure) {
    if (failure instanceof PuffinException) {
      scope.execute(() -> stop(failure));
    }
  }

  private void joinUnlessMember() {
    if (membership != null) {
      return;
    }
    Membership joining = membershipFactory.apply(slots);
    if (lastMembership != null) {
      joining.inheritFirstEpoch(lastMembership);
    }
    lastMembership = joining;
    membership = joining;
    var unused = joining.getAdmission().thenAccept(admission::complete);
    scope.handleResult(joining.getReplacement(), this::stop, this::stop);
    scope.handleResult(
        joining.getTermination(), cause -> handleMembershipEnd(joining, cause), this::stop);
  }

  /** An outage fails only the first join. */
  private void handleMembershipEnd(Membership ended, Throwable cause) {
    if (!ended.equals(membership)) {
      return;
    }
    if (admission.isDone() && cause instanceof UnavailableException && !isLeaving) {
      membership = null;
      joinUnlessMember();
    } else {
      stop(cause);
    }
  }

  private void startLeaving() {
    isLeaving = true;
    Membership current = membership;
    if (current == null) {
      stop(new ClosedException("Consumer is closed: consumer=" + getInfo().name()));
    } else {
      current.leaveGroup();
    }
  }

  /** Counts checks instead of time, so that a pause of the whole process does not count. */
  private void checkPolls() {
    synchronized (this) {
      if (!lastPoll.isDone() || idleCheckCount++ < CHECKS_PER_POLL_TIMEOUT) {
        return;
      }
    }
    if (membership != null && admission.isDone() && !isLeaving) {
      LOG.warn(
          "This instance has not polled, and gives up its slots until it does: consumer={} pollTimeout={}",
          getInfo().name(),
          pollTimeout);
      suspendMembership(new ClosedException("No poll: pollTimeout=" + pollTimeout));
    }
  }

  private void suspendMembership(Throwable cause) {
    Membership current = membership;
    membership = null;
    if (current != null) {
      current.stop(cause);
    }
  }

  private Throwable closeConsumer(Throwable cause) {
    CompletableFuture<?> poll;
    synchronized (this) {
      poll = lastPoll;
    }
    poll.completeExceptionally(cause);
    consumer.close();
    return cause;
  }
}
