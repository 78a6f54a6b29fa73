package io.puffinwal.ownership;

import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.internal.group.AssignmentTable;
import io.puffinwal.ownership.internal.group.CoordinatorStatus;
import io.puffinwal.ownership.internal.group.ItemKeys;
import io.puffinwal.ownership.internal.group.MemberSettings;
import io.puffinwal.ownership.internal.group.Membership;
import io.puffinwal.ownership.internal.io.SerialExecutor;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * This process's membership in a group of processes that divide logs among themselves. The group
 * detects failures, moves and balances the logs, keeps standbys, takes snapshots and truncates.
 * Thread-safe; only {@link #close} blocks.
 *
 * <pre>{@code
 * OwnerGroup<Ledger> group =
 *     OwnerGroup.createBuilder(client, "ledger", logName -> new Ledger())
 *         .setLogNames(shardNames)
 *         .setZone("a")
 *         .setAddress("10.0.0.7:8080")
 *         .joinGroup()
 *         .join();
 * CompletableFuture<Outcome> outcome =
 *     group.submitRequest(
 *         "ledger/17",
 *         (ledger, log) -> log.appendRecord(payment).thenApply(sequence -> ledger.getOutcome(id)));
 * }</pre>
 *
 * <p>Two members may both believe that they own a log. Fencing keeps that safe: only one can commit
 * an append or answer a request.
 *
 * @param <S> the application's state of one log
 */
public final class OwnerGroup<S extends LogState> implements AutoCloseable {
  private final MemberSettings settings;
  private final LogHost<S> host;
  private final Membership membership;
  private final CompletableFuture<Throwable> termination;

  OwnerGroup(MemberSettings settings, LogHost<S> host, Membership membership) {
    this.settings = settings;
    this.host = host;
    this.membership = membership;
    termination =
        membership
            .getTermination()
            .thenCompose(cause -> host.waitForWorkers().thenApply(ended -> cause));
  }

  /**
   * Returns a builder with default settings.
   *
   * @param groupName 1 to 64 bytes of UTF-8, without control characters and {@code /}
   * @param stateFactory returns the state of the named log before its first record. It is called
   *     concurrently for different logs
   */
  public static <S extends LogState> OwnerGroupBuilder<S> createBuilder(
      PuffinClient client, String groupName, Function<String, S> stateFactory) {
    return new OwnerGroupBuilder<>(client, groupName, stateFactory);
  }

  /** Returns the group's name. */
  public String getName() {
    return settings.names().groupName();
  }

  /** Returns this process, as {@link #findOwner} reports it. */
  public GroupMember getLocalMember() {
    return new GroupMember(settings.memberName(), settings.zone(), settings.address());
  }

  /**
   * Runs {@code handler} in turn with the log's other callbacks, if this process serves the log.
   *
   * <p>The response is linearizable: it reflects every append that any owner acknowledged before
   * this call. Unless an append has proved the ownership meanwhile, the group verifies it before it
   * passes on the handler's result or exception. That takes one round trip.
   *
   * @return the handler's result. Its stages run as callbacks of the log, and must not block. It
   *     fails with the handler's exception, or with one of these:
   *     <ul>
   *       <li>{@link NotOwnerException} or {@link AppendRejectedException}: send the request to the
   *           log's owner.
   *       <li>{@link OutcomeUnknownException} or {@link UnavailableException}: the request may have
   *           taken effect. Send it again with the same idempotency key.
   *       <li>{@link BackpressureException}: the log has 4,096 pending requests, or did not accept
   *           an append. Send the request again later.
   *     </ul>
   *     Once an append of the request has committed or may commit, an {@link
   *     OutcomeUnknownException} for its first append replaces {@code NotOwnerException}, {@code
   *     AppendRejectedException} and {@code BackpressureException}, even if the handler throws
   *     them. A request that has appended stays pending while no majority of zones is reachable.
   *     Any other fails with {@code UnavailableException} after the client's operation timeout.
   */
  public <T extends @Nullable Object> CompletableFuture<T> submitRequest(
      String logName, RequestHandler<S, T> handler) {
    ServedLog<S> log = host.servedLogByName.get(logName);
    try {
      return log == null
          ? CompletableFuture.failedFuture(new NotOwnerException(logName))
          : log.submitRequest(handler);
    } catch (BackpressureException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Like {@link #submitRequest}, for a request that appends nothing. */
  public <T extends @Nullable Object> CompletableFuture<T> readState(
      String logName, Function<S, T> reader) {
    return submitRequest(
        logName, (state, log) -> CompletableFuture.completedFuture(reader.apply(state)));
  }

  /** Returns the member to which a log is assigned, as {@link GroupRouter#findOwner} does. */
  public Optional<GroupMember> findOwner(String logName) {
    AssignmentTable table = membership.getTable();
    return GroupMember.findMember(
        table, table.getItemAssignment(ItemKeys.computeKey(logName)).getRouteId());
  }

  /** Returns the sorted names of the logs that this process believes it serves. */
  public List<String> listServedLogs() {
    return host.servedLogByName.keySet().stream().sorted().toList();
  }

  /** Returns the current values of the gauges and counters. Performs no I/O. */
  public GroupMetrics getMetrics() {
    CoordinatorStatus status = membership.getTable().getStatus();
    return new GroupMetrics(
        membership.getTable().getMembers().size(),
        status.itemCount(),
        status.unservedCount(),
        membership.getUpdateAge(),
        host.servedLogByName.size(),
        membership.getStatus().standbyCount(),
        host.takeoverCount.sum(),
        host.failures.getStateFailureCount(),
        host.snapshotCount.sum(),
        host.failures.getSnapshotFailureCount());
  }

  /** Returns the last 64 failures that the metrics have counted, oldest first. Performs no I/O. */
  public List<GroupFailure> listRecentFailures() {
    return host.failures.listRecentFailures();
  }

  /**
   * Returns a future that completes, after the last callback, with the reason why this member has
   * stopped. It is a {@link ClosedException} after {@link #leaveGroup} or the client's close. An
   * outage or an eviction does not stop a member.
   */
  public CompletableFuture<Throwable> waitForTermination() {
    // The application's stages must not run on the loop.
    return termination.thenApplyAsync(cause -> cause, host.settings.executors().callbacks());
  }

  /**
   * Hands the logs to the other members, a few at a time, and leaves the group. Each log is served
   * here until its successor has caught up. If no log moves for 20 s, the member stops anyway, and
   * the others take over as after a crash.
   *
   * @return the same result as {@link #waitForTermination}
   */
  public CompletableFuture<Throwable> leaveGroup() {
    host.loop.execute(membership::leaveGroup);
    return waitForTermination();
  }

  /**
   * Calls {@link #leaveGroup}, and waits for it unless it is called in one of the group's
   * callbacks. Close the group before its client, and not in a callback of that client.
   */
  @Override
  public void close() {
    host.loop.execute(membership::leaveGroup);
    if (!SerialExecutor.isInTask()) {
      termination.join();
    }
  }
}
