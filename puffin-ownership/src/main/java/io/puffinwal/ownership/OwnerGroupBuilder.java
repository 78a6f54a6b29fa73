package io.puffinwal.ownership;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.internal.group.GroupLogNames;
import io.puffinwal.ownership.internal.group.ItemList;
import io.puffinwal.ownership.internal.group.MemberSettings;
import io.puffinwal.ownership.internal.group.Membership;
import io.puffinwal.ownership.internal.io.CallbackPool;
import io.puffinwal.ownership.internal.io.GroupLoop;
import io.puffinwal.ownership.internal.io.SerialExecutor;
import io.puffinwal.ownership.internal.io.ThreadedLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Configures a member of an {@link OwnerGroup}. A setter throws {@link IllegalArgumentException}
 * for an invalid value. Not thread-safe.
 *
 * @param <S> the application's state of one log
 */
public final class OwnerGroupBuilder<S extends LogState> {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerGroupBuilder.class);
  static final Duration MIN_TIMEOUT = Duration.ofMillis(100);
  private static final Duration MAX_DURATION = Duration.ofHours(1);

  /** How long a join waits for the scratch takeovers that are running at the end of the warm-up. */
  private static final Duration WARM_UP_OVERRUN = Duration.ofSeconds(1);

  private static final int MIN_CALLBACK_THREAD_COUNT = 16;

  /** For calls that may wait for I/O: those of a store, and those on an application's executor. */
  private static final int MAX_WAITING_THREAD_COUNT = 512;

  private static final int MAX_BLOCKED_CALLBACK_COUNT = 1024;
  private static final int MAX_BLOCKED_STORE_CALL_COUNT = 128;

  private final PuffinClient client;
  private final GroupLogNames names;
  private final Function<String, S> stateFactory;
  private @Nullable ItemList logs;
  private String zone = System.getenv().getOrDefault("PUFFIN_ZONE", "").strip();
  private String address = "";
  private @Nullable String memberName;
  private Duration failureTimeout = Duration.ofSeconds(1);
  private Duration rebalanceDelay = Duration.ofSeconds(3);
  private Duration callbackTimeout = Duration.ofSeconds(30);
  private Duration warmUpDuration = Duration.ofSeconds(1);
  private boolean acceptsStandbys = true;
  private long snapshotIntervalBytes = 2 << 20;
  private @Nullable SnapshotStore snapshotStore;
  private @Nullable Executor callbackExecutor;

  OwnerGroupBuilder(PuffinClient client, String groupName, Function<String, S> stateFactory) {
    this.client = requireNonNull(client);
    this.stateFactory = requireNonNull(stateFactory);
    names = new GroupLogNames(groupName);
  }

  /**
   * Sets the logs that this process can own. Required. The group serves every log that at least one
   * member lists, creates it if necessary, and assigns it only to members that list it.
   */
  public OwnerGroupBuilder<S> setLogNames(Collection<String> logNames) {
    for (String logName : logNames) {
      GroupLogNames.checkLogName(logName);
    }
    logs = new ItemList(logNames);
    return this;
  }

  /**
   * Sets this process's zone, so that each log's standby is in another zone than its owner. The
   * default is the environment variable {@code PUFFIN_ZONE}.
   */
  public OwnerGroupBuilder<S> setZone(String newZone) {
    GroupLogNames.checkMemberName("zone", newZone);
    zone = newZone;
    return this;
  }

  /** Sets the address that {@code findOwner} reports. The group never connects to it. */
  public OwnerGroupBuilder<S> setAddress(String newAddress) {
    GroupLogNames.checkMemberName("address", newAddress);
    address = newAddress;
    return this;
  }

  /**
   * Sets a name that is unique among the running members, and should stay the same across restarts.
   * A process replaces an earlier one with its name at once. The default is the address; without
   * one it is random.
   */
  public OwnerGroupBuilder<S> setMemberName(String newName) {
    GroupLogNames.checkMemberName("memberName", newName);
    memberName = newName;
    return this;
  }

  /**
   * Sets the silence after which the others take over this member's logs. It sends five heartbeats
   * in that time. The default is 1 s. A longer pause of the process costs a takeover, but never a
   * wrong answer.
   */
  public OwnerGroupBuilder<S> setFailureTimeout(Duration timeout) {
    failureTimeout = checkDuration("failureTimeout", timeout, MIN_TIMEOUT);
    return this;
  }

  /**
   * Sets how long a new member must run before logs are moved to it. The delay doubles with each of
   * its recent failures. The default is 3 s. The coordinator's value applies.
   */
  public OwnerGroupBuilder<S> setRebalanceDelay(Duration delay) {
    rebalanceDelay = checkDuration("rebalanceDelay", delay, Duration.ZERO);
    return this;
  }

  /**
   * Sets how long {@link #joinGroup} first {@linkplain PuffinClient#prepareTakeovers(String,
   * Duration) takes over scratch logs}, so that a fresh JVM's first takeovers are fast. The default
   * is 1 s. Zero skips it, which suits tests.
   */
  public OwnerGroupBuilder<S> setWarmUpDuration(Duration duration) {
    warmUpDuration = checkDuration("warmUpDuration", duration, Duration.ZERO);
    return this;
  }

  /**
   * Sets whether this member keeps standbys, which it does by default. Without them a log needs
   * half the memory and no second read, but a failover loads its snapshot and replays the rest.
   */
  public OwnerGroupBuilder<S> setStandbysEnabled(boolean isEnabled) {
    acceptsStandbys = isEnabled;
    return this;
  }

  /**
   * Sets the most bytes of records between two snapshots of a log. The default is 2 MiB. If the
   * last snapshot was larger, its size applies.
   */
  public OwnerGroupBuilder<S> setSnapshotIntervalBytes(long intervalBytes) {
    if (intervalBytes < 1) {
      throw new IllegalArgumentException(
          "snapshotIntervalBytes must be at least 1: value=" + intervalBytes);
    }
    snapshotIntervalBytes = intervalBytes;
    return this;
  }

  /** Replaces the {@linkplain SnapshotStore#createDefault default store} on all members alike. */
  public OwnerGroupBuilder<S> setSnapshotStore(SnapshotStore store) {
    snapshotStore = requireNonNull(store);
    return this;
  }

  /**
   * Sets how long a log's callbacks may make no progress. After that the callback is interrupted,
   * and the log moves to another member. The return of a callback is progress, and so is each use
   * of a snapshot's stream. The default is 30 s.
   */
  public OwnerGroupBuilder<S> setCallbackTimeout(Duration timeout) {
    callbackTimeout = checkDuration("callbackTimeout", timeout, MIN_TIMEOUT);
    return this;
  }

  /**
   * Sets the executor of all callbacks and requests. It must accept every task, and run none on the
   * submitting thread. The default adds a thread whenever a task has waited 0.5 ms, or 4 ms if no
   * other follows it, up to two per processor or 16, whichever is greater. It also replaces up to
   * 1,024 blocked threads.
   */
  public OwnerGroupBuilder<S> setCallbackExecutor(Executor executor) {
    callbackExecutor = requireNonNull(executor);
    return this;
  }

  /**
   * Starts the member. The first member creates the group.
   *
   * @return the member, once the group has admitted it; its logs follow. It fails if the first open
   *     does, with {@link UnavailableException} or {@link RequestRefusedException}. Cancelling the
   *     future leaves the group
   * @throws IllegalStateException if {@link #setLogNames} was not called
   */
  public CompletableFuture<OwnerGroup<S>> joinGroup() {
    ThreadedLoop loop = new ThreadedLoop("puffin-group-" + names.groupName());
    return startMember(loop, createExecutors(loop), loop.getFatalError(), warmUpDuration);
  }

  /** For simulation: like {@link #joinGroup}, without threads of its own or a warm-up. */
  public CompletableFuture<OwnerGroup<S>> joinGroupOnLoop(GroupLoop loop) {
    return startMember(
        loop,
        new LogHost.Executors(
            callbackExecutor == null ? loop : callbackExecutor,
            MIN_CALLBACK_THREAD_COUNT,
            loop,
            loop),
        new CompletableFuture<>(),
        Duration.ZERO);
  }

  private CompletableFuture<OwnerGroup<S>> startMember(
      GroupLoop loop,
      LogHost.Executors executors,
      CompletableFuture<Throwable> fatalError,
      Duration warmUp) {
    if (logs == null) {
      throw new IllegalStateException("Call setLogNames before joining the group.");
    }
    Executor executor = executors.callbacks();
    String defaultName =
        address.isEmpty() ? "member-%016x".formatted(loop.getRandom().nextLong()) : address;
    MemberSettings settings =
        new MemberSettings(
            names,
            memberName == null ? defaultName : memberName,
            zone,
            address,
            logs,
            failureTimeout,
            rebalanceDelay,
            acceptsStandbys);
    var hostSettings =
        new LogHost.Settings<>(
            stateFactory,
            snapshotStore == null
                ? new LogSnapshotStore(
                    client,
                    names.groupName(),
                    executor,
                    check -> loop.schedule(SnapshotSave.CHECK_INTERVAL.toNanos(), check))
                : snapshotStore,
            snapshotIntervalBytes,
            executors,
            callbackTimeout);
    CompletableFuture<OwnerGroup<S>> result = new SerialExecutor.CallbackFuture<>();
    Runnable start =
        () -> {
          LogHost<S> host = new LogHost<>(client, loop, hostSettings);
          Membership membership = new Membership(client, loop, settings, host);
          OwnerGroup<S> group = new OwnerGroup<>(settings, host, membership);
          var unusedStop =
              fatalError.thenAccept(
                  cause -> {
                    LOG.error("Member stopped after an error: group={}", group.getName(), cause);
                    membership.stop(cause);
                  });
          // The application's stages must not run on the loop, which sends the heartbeats.
          var unusedAdmission =
              membership
                  .getAdmission()
                  .whenCompleteAsync(
                      (admitted, failure) -> {
                        if (failure == null) {
                          result.complete(group);
                        } else {
                          result.completeExceptionally(failure);
                        }
                      },
                      executor);
          var unusedLeave =
              result.exceptionallyCompose(failure -> group.leaveGroup().thenApply(cause -> group));
        };
    var unused = warmUpClient(settings, warmUp).thenRun(() -> loop.execute(start));
    return result;
  }

  /** Never fails, because the member's first open then reports the cause. */
  private CompletableFuture<?> warmUpClient(MemberSettings settings, Duration duration) {
    if (duration.isZero()) {
      return CompletableFuture.completedFuture(true);
    }
    return client
        .prepareTakeovers(names.getWarmUpPrefix(settings.memberName()), duration)
        .handle((result, failure) -> true)
        .completeOnTimeout(false, duration.plus(WARM_UP_OVERRUN).toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Each log has few tasks in a queue. Idle threads exit, so they need no shutdown. */
  private LogHost.Executors createExecutors(GroupLoop loop) {
    int threadCount =
        Math.max(MIN_CALLBACK_THREAD_COUNT, 2 * Runtime.getRuntime().availableProcessors());
    Executor threads =
        Executors.newCachedThreadPool(
            ThreadedLoop.createThreadFactory("puffin-group-callback-" + names.groupName()));
    return new LogHost.Executors(
        callbackExecutor == null
            ? new CallbackPool(loop, threads, threadCount, MAX_BLOCKED_CALLBACK_COUNT)
            : callbackExecutor,
        callbackExecutor == null ? threadCount : MAX_WAITING_THREAD_COUNT,
        new CallbackPool(loop, threads, MAX_WAITING_THREAD_COUNT, MAX_BLOCKED_STORE_CALL_COUNT),
        new CallbackPool(loop, threads, threadCount, MAX_BLOCKED_CALLBACK_COUNT));
  }

  static Duration checkDuration(String parameterName, Duration value, Duration minValue) {
    if (value.compareTo(minValue) < 0 || value.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          "%s must be from %s to %s: value=%s"
              .formatted(parameterName, minValue, MAX_DURATION, value));
    }
    return value;
  }
}
