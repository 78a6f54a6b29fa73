package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.driver.PuffinDriver;
import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.ResultLine;
import io.puffinwal.bench.load.result.ResultWriter;
import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.GroupFailure;
import io.puffinwal.ownership.GroupMember;
import io.puffinwal.ownership.GroupMetrics;
import io.puffinwal.ownership.OwnerGroup;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One process's part of a run in which an owner group assigns the logs: {@link #joinInitialGroup},
 * then {@link #runLoad}. Not thread-safe.
 */
public final class GroupProcess implements AutoCloseable {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** Exceeds the longest rebalance delay of a member that the group has evicted repeatedly. */
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int BULK_CONCURRENCY = 64;

  /** The initial rebalancing has ended when no member's log count has changed for this long. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(1);

  /** The results are written this long before each full second, and so before a failure. */
  private static final long FLUSH_LEAD_NANOS = Duration.ofMillis(300).toNanos();

  /** Lets the logs that move at the end of the load reach a member that still verifies them. */
  private static final Duration LINGER = Duration.ofSeconds(3);

  /** Lets the other members stop before their group's logs are deleted. */
  private static final Duration DELETION_DELAY = Duration.ofSeconds(10);

  private final MemberContext member;
  private final RunPlan plan;
  private final Workload workload;
  private final LoadProcess.Settings settings;
  private final Supplier<PuffinClient> clientFactory;
  private final String zone;
  private final String groupName;
  private final BulkOperation bulk;
  private @Nullable PuffinClient client;
  private @Nullable OwnerGroup<GroupLogState> group;
  private long reportedFailureCount;

  public GroupProcess(
      RunPlan plan,
      LoadProcess.Settings settings,
      Function<String, PuffinClient> connectInZone,
      ResultWriter results) {
    this.plan = plan;
    this.settings = settings;
    zone = GroupFailures.getZone(plan, settings.processIndex());
    clientFactory = () -> connectInZone.apply(zone);
    member = new MemberContext(plan, settings.runId(), results);
    workload = plan.getWorkload();
    groupName = "bench-" + settings.runId();
    bulk = new BulkOperation(BULK_CONCURRENCY, workload.drainTimeout);
  }

  /**
   * Returns when the group is balanced and serves all logs, or at once if this process joins in a
   * deploy. A member that joins late gets its logs only after the group's rebalance delay.
   */
  public void joinInitialGroup() throws IOException, InterruptedException {
    if (!isInitialMember(settings.processIndex())) {
      return;
    }
    OwnerGroup<GroupLogState> joined = joinGroup();
    long startNanos = System.nanoTime();
    long stableSinceNanos = startNanos;
    Map<String, Long> previousCounts = Map.of();
    while (System.nanoTime() - stableSinceNanos < STABLE_DURATION.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
      Map<String, Long> counts = countLogsByOwner(joined);
      GroupMetrics metrics = joined.getMetrics();
      if (!counts.equals(previousCounts) || !isBalanced(counts, metrics)) {
        stableSinceNanos = System.nanoTime();
        if (stableSinceNanos - startNanos > JOIN_TIMEOUT.toNanos()) {
          throw new IOException(
              "The group is not balanced after %d s: logCountByOwner=%s metrics=%s"
                  .formatted(JOIN_TIMEOUT.toSeconds(), counts, metrics));
        }
      }
      previousCounts = counts;
    }
  }

  /** Runs the warm-up before {@code startTime} and the measured load from it, then verifies. */
  public void runLoad(Instant startTime) throws IOException, InterruptedException {
    var clock = new RunClock(startTime);
    member.results.addLine(new ResultLine.Start(startTime.toEpochMilli()));
    member.results.flushResults();
    OwnerGroup<GroupLogState> joined = group;
    if (joined == null) {
      clock.sleepUntil(
          plan.getActivationNanos(settings.processIndex()) - workload.group.joinLead.toNanos());
      joined = joinGroup();
    }
    var run =
        new RunContext(
            plan,
            settings.processIndex(),
            member.logNames,
            new PuffinDriver(Objects.requireNonNull(client)),
            member.results,
            member.codec,
            clock);
    var generator = new GroupGenerator(member, run, joined);
    Thread thread = Thread.ofPlatform().name("generator-0").daemon().start(generator);
    try {
      runSeconds(run, joined, generator.getLoads(), thread);
      verifyStates(run, generator.getLoads());
    } finally {
      thread.interrupt();
    }
    generator.getLoads().forEach(GroupLogLoad::failPendingRequests);
    generator.getLoads().forEach(GroupLogLoad::reportOwnership);
    run.addCount(Counter.SNAPSHOTS, joined.getMetrics().snapshotCount());
    reportNewFailures(run, joined);
    List<String> servedLogs = joined.listServedLogs();
    close();
    if (!settings.keepLogs() && !member.results.hasViolations() && !servedLogs.isEmpty()) {
      deleteLogs(servedLogs);
    }
    member.results.finishResults();
  }

  /** Stops the member without a handover. */
  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }

  private boolean isInitialMember(int processIndex) {
    return plan.getActivationNanos(processIndex) == Long.MIN_VALUE;
  }

  private static String getMemberName(int processIndex) {
    return "process-" + processIndex;
  }

  private Map<String, Long> countLogsByOwner(OwnerGroup<GroupLogState> joined) {
    return IntStream.range(0, workload.logs)
        .mapToObj(logIndex -> joined.findOwner(member.logNames.getName(logIndex)))
        .flatMap(Optional::stream)
        .collect(Collectors.groupingBy(GroupMember::name, Collectors.counting()));
  }

  /**
   * Returns true if all logs are served and each initial member owns at least half an even share.
   * The group's own tolerance is smaller, so the caller also waits until the counts stop changing.
   */
  private boolean isBalanced(Map<String, Long> logCountByOwner, GroupMetrics metrics) {
    List<String> memberNames =
        IntStream.range(0, plan.getProcessCount())
            .filter(this::isInitialMember)
            .mapToObj(GroupProcess::getMemberName)
            .toList();
    int minLogCount = workload.logs / memberNames.size() / 2;
    return metrics.memberCount() >= memberNames.size()
        && metrics.logCount() >= workload.logs
        && metrics.unservedLogCount() == 0
        && metrics.servedLogCount()
            == logCountByOwner.getOrDefault(getMemberName(settings.processIndex()), 0L)
        && memberNames.stream()
            .allMatch(name -> logCountByOwner.getOrDefault(name, 0L) >= minLogCount);
  }

  private OwnerGroup<GroupLogState> joinGroup() throws IOException {
    PuffinClient connected = clientFactory.get();
    client = connected;
    try {
      OwnerGroup<GroupLogState> joined =
          OwnerGroup.createBuilder(
                  connected,
                  groupName,
                  logName -> new GroupLogState(member, member.logNames.parseIndex(logName)))
              .setLogNames(
                  IntStream.range(0, workload.logs).mapToObj(member.logNames::getName).toList())
              .setMemberName(getMemberName(settings.processIndex()))
              .setZone(zone)
              .setStandbysEnabled(workload.group.standbys)
              .setSnapshotIntervalBytes(workload.group.snapshotInterval)
              .joinGroup()
              .join();
      group = joined;
      return joined;
    } catch (CompletionException e) {
      throw new IOException("Cannot join group %s: %s".formatted(groupName, e.getCause()), e);
    }
  }

  /** Samples and writes the results each second, and injects the failures and the deploy. */
  private void runSeconds(
      RunContext run, OwnerGroup<GroupLogState> joined, Queue<GroupLogLoad> loads, Thread thread)
      throws IOException, InterruptedException {
    var sampler = new ResourceSampler(List.of(thread), run.driver(), settings.clusterDirectory());
    Queue<Workload.MemberFailure> failures =
        new ArrayDeque<>(GroupFailures.listFailures(plan, run.processIndex()));
    long leaveNanos = plan.getLossNanos(run.processIndex());
    long firstSecond = Math.ceilDiv(run.clock().getNanos(), NANOS_PER_SECOND);
    for (long second = firstSecond; second <= workload.duration.toSeconds(); second++) {
      long secondNanos = second * NANOS_PER_SECOND;
      run.clock().sleepUntil(secondNanos - FLUSH_LEAD_NANOS);
      loads.removeIf(GroupProcess::reportIfStopped);
      reportNewFailures(run, joined);
      member.results.flushResults();
      if (!failures.isEmpty() && failures.element().at.toNanos() <= secondNanos) {
        loads.forEach(GroupLogLoad::reportOwnership);
        GroupFailures.injectFailure(run, failures.remove());
      }
      run.clock().sleepUntil(secondNanos);
      sampler.sampleResources(member.results.getThreadBuffer(), secondNanos - 1);
      if (secondNanos >= leaveNanos) {
        leaveNanos = Long.MAX_VALUE;
        var _ = joined.leaveGroup().thenRunAsync(this::close);
      }
    }
  }

  private void reportNewFailures(RunContext run, OwnerGroup<GroupLogState> joined) {
    for (GroupFailure failure : joined.listRecentFailures()) {
      if (failure.index() >= reportedFailureCount) {
        // The member no longer retains the causes of the skipped indexes.
        run.addCount(Counter.OPERATION_FAILURES, failure.index() - reportedFailureCount);
        run.reportFailure(
            Counter.OPERATION_FAILURES,
            failure.operation().name().toLowerCase(Locale.ROOT),
            member.logNames.parseIndex(failure.logName()),
            failure.cause());
        reportedFailureCount = failure.index() + 1;
      }
    }
  }

  private static boolean reportIfStopped(GroupLogLoad load) {
    boolean isStopped = load.isStopped();
    if (isStopped) {
      load.reportOwnership();
    }
    return isStopped;
  }

  private void verifyStates(RunContext run, Queue<GroupLogLoad> loads) throws InterruptedException {
    long lingerNanos = workload.duration.plus(LINGER).toNanos();
    long deadlineNanos = run.clock().getNanos() + workload.drainTimeout.toNanos();
    do {
      Thread.sleep(POLL_INTERVAL);
      // A log that fails here has moved. The merged results count those that nobody has verified.
      bulk.applyToAll(List.copyOf(loads), GroupLogLoad::verifyState, (_, _) -> {});
    } while (run.clock().getNanos()
        < (loads.stream().allMatch(GroupLogLoad::isFinished) ? lingerNanos : deadlineNanos));
  }

  /** Deletes {@code logNames} and their snapshots, but not the group's few own logs. */
  private void deleteLogs(List<String> logNames) throws InterruptedException {
    Thread.sleep(DELETION_DELAY);
    try (var driver = new PuffinDriver(clientFactory.get())) {
      bulk.applyToAll(
          logNames.stream()
              .flatMap(name -> Stream.of(name, "_snapshots/" + groupName + "/" + name))
              .toList(),
          driver::deleteLog,
          (name, cause) ->
              member.results.reportFailure(Counter.OPERATION_FAILURES, 0, "deletion", name, cause));
    }
  }
}
