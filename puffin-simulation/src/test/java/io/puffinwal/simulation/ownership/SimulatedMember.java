package io.puffinwal.simulation.ownership;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.OwnerGroup;
import io.puffinwal.ownership.OwnerGroupBuilder;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** One application process with a production client and a production group member. */
final class SimulatedMember {
  static final Duration CALLBACK_TIMEOUT = Duration.ofSeconds(4);

  final GroupSimulation simulation;
  final String name;
  final List<String> logNames;
  final SimulatedProcess process;
  final PuffinClient client;
  final CompletableFuture<OwnerGroup<CheckedState>> join;

  /** Selects the callbacks and logs that throw. */
  BiPredicate<CheckedState.StateMethod, String> isFailing = (_, _) -> false;

  /** Runs in each callback. It may block if {@link #hasBlockableCallbacks} is set. */
  BiConsumer<CheckedState.StateMethod, String> onCallback = (_, _) -> {};

  boolean hasBlockableCallbacks;
  int openStateCount;
  int loadedSnapshotCount;
  long appliedBytes;
  boolean isLeaving;
  private final List<Runnable> blockedTasks = new ArrayList<>();
  private int tasksToBlockCount;

  SimulatedMember(
      GroupSimulation simulation,
      String name,
      Host host,
      List<String> logNames,
      Consumer<OwnerGroupBuilder<CheckedState>> configuration) {
    this.simulation = simulation;
    this.name = name;
    this.logNames = logNames;
    process = simulation.cluster.createProcess(host);
    client = simulation.createClient(process);
    OwnerGroupBuilder<CheckedState> builder =
        OwnerGroup.createBuilder(
                client,
                GroupSimulation.GROUP_NAME,
                logName -> new CheckedState(this, logName, simulation.oracle.getHistory(logName)))
            .setLogNames(logNames)
            .setZone(GroupSimulation.getZoneName(host.zoneIndex()))
            .setMemberName(name)
            .setAddress(host.name())
            .setSnapshotIntervalBytes(2000)
            .setCallbackTimeout(CALLBACK_TIMEOUT)
            .setCallbackExecutor(this::executeCallback);
    configuration.accept(builder);
    join = builder.joinGroupOnLoop(new ProcessLoop(process));
  }

  boolean hasJoined() {
    return join.isDone() && !join.isCompletedExceptionally();
  }

  OwnerGroup<CheckedState> getGroup() {
    return join.resultNow();
  }

  int getZoneIndex() {
    return process.getHost().zoneIndex();
  }

  List<String> listServedLogs() {
    return hasJoined() ? getGroup().listServedLogs() : List.of();
  }

  void kill() {
    simulation.cluster.getNetwork().killProcess(process, false);
  }

  /** Leaves the group, and then ends the process. */
  void leave() {
    simulation.scheduler.writeTrace(this, "leaves");
    isLeaving = true;
    var _ =
        join.thenCompose(OwnerGroup::leaveGroup)
            .whenComplete((_, _) -> process.execute(this::kill));
  }

  /** Holds all traffic of this member until the returned task runs. */
  Runnable disconnect() {
    Host host = process.getHost();
    return simulation
        .cluster
        .getNetwork()
        .addPartition((source, destination) -> source.equals(host) || destination.equals(host));
  }

  /** Makes the next tasks of the callback executor wait, as if their first callback blocked. */
  void blockCallbacks(int taskCount) {
    tasksToBlockCount = taskCount;
  }

  void unblockCallbacks() {
    tasksToBlockCount = 0;
    blockedTasks.forEach(process::execute);
    blockedTasks.clear();
  }

  void injectFailure(CheckedState.StateMethod callback, String logName) {
    onCallback.accept(callback, logName);
    if (isFailing.test(callback, logName)) {
      throw new IllegalStateException("Injected failure: callback=" + callback);
    }
  }

  /** Throws {@code failure} even if it is checked, as Kotlin code can. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  static <T, E extends Throwable> T throwUnchecked(Throwable failure) throws E {
    throw (E) failure;
  }

  private void executeCallback(Runnable task) {
    if (tasksToBlockCount > 0) {
      tasksToBlockCount--;
      blockedTasks.add(task);
    } else {
      // Tasks of different logs overtake each other, as on a thread pool.
      process.deliverAfter(
          process.getRandom().nextLong(100_000),
          hasBlockableCallbacks ? () -> BlockableTask.runTask(process, task) : task);
    }
  }

  @Override
  public String toString() {
    return name + "@" + process;
  }
}
