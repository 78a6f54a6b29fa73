package io.puffinwal.simulation.ownership;

import static java.util.stream.Collectors.joining;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.ownership.ConsumerGroup;
import io.puffinwal.ownership.ConsumerGroupBuilder;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One process of a consumer group. It polls, processes the events after a delay, and then commits
 * them, so a pause makes it commit pages of slots that it has lost.
 */
final class SimulatedInstance {
  final String name;
  final SimulatedProcess process;
  final PuffinClient client;
  final CompletableFuture<ConsumerGroup> join;
  final ConsumerOracle.Stream stream;
  double maxProcessingMillis = 20;
  boolean isLeaving;
  Throwable failure;
  private final ConsumerSimulation simulation;

  /** The slots whose pages it discards until their revocation. */
  private final List<SlotAssigned> restartedAssignments = new ArrayList<>();

  /** The assignments that have lost a poll, and that it restarts only after the next one. */
  private final List<SlotAssigned> lostAssignments = new ArrayList<>();

  private boolean isBlocked;
  private Runnable blockedStep;

  SimulatedInstance(ConsumerSimulation simulation, String name, Host host) {
    this.simulation = simulation;
    this.name = name;
    process = simulation.base.cluster.createProcess(host);
    client =
        drawChanceIfLosingPolls(0.5)
            ? createClientWithExecutor()
            : simulation.base.createClient(process);
    stream = simulation.oracle.createStream(simulation.options.reportsChanges());
    ConsumerGroupBuilder builder =
        ConsumerGroup.createBuilder(
                client, ConsumerSimulation.CONSUMER_NAME, ConsumerSimulation.LOG_PREFIX)
            .setZone(GroupSimulation.getZoneName(host.zoneIndex()))
            .setOptions(simulation.options)
            .setMemberName(name);
    simulation.configuration.accept(builder);
    join = builder.joinGroupOnLoop(new ProcessLoop(process));
    var _ =
        join.whenComplete(
            (_, cause) -> process.execute(cause == null ? this::pollEvents : () -> exit(cause)));
  }

  List<Integer> listSlots() {
    return join.state() == CompletableFuture.State.SUCCESS ? getGroup().listSlots() : List.of();
  }

  ConsumerGroup getGroup() {
    return join.resultNow();
  }

  void kill() {
    simulation.base.cluster.getNetwork().killProcess(process, false);
  }

  /** Leaves the group, and exits when a poll fails. */
  void leave() {
    isLeaving = true;
    var _ = join.thenCompose(ConsumerGroup::leaveGroup);
  }

  /** Stops the application's thread, but not the group's, until the returned task runs. */
  Runnable blockApplication() {
    isBlocked = true;
    return () -> {
      isBlocked = false;
      if (blockedStep != null) {
        process.execute(blockedStep);
        blockedStep = null;
      }
    };
  }

  /** Drops the further pages of {@code assignment}, and asks for the slot again. */
  void restartSlot(SlotAssigned assignment, long usedEpoch) {
    restartedAssignments.add(assignment);
    getGroup().restartSlot(assignment, usedEpoch);
  }

  private PuffinClient createClientWithExecutor() {
    SimulatedCluster cluster = simulation.base.cluster;
    return PuffinClient.createBuilder(
            cluster.listNodes().stream().map(SimulatedNode::getAddress).collect(joining(",")))
        .setCallbackExecutor(task -> process.schedule(drawNanos(50), task))
        .build(process, cluster.getNetwork().createEndpoint(process));
  }

  private void pollEvents() {
    CompletableFuture<List<ConsumerEvent>> poll = getGroup().pollEvents(Duration.ofSeconds(1));
    if (drawChanceIfLosingPolls(0.2)) {
      process.schedule(drawNanos(50), () -> poll.cancel(false));
    }
    var _ =
        poll.whenComplete(
            (events, cause) ->
                process.schedule(
                    drawNanos(maxProcessingMillis),
                    cause == null
                        ? () -> processEvents(events)
                        : poll.isCancelled() ? this::pollEvents : () -> exit(cause)));
  }

  private void processEvents(List<ConsumerEvent> events) {
    if (isBlocked) {
      blockedStep = () -> processEvents(events);
      return;
    }
    List<SlotAssigned> earlierLosses = List.copyOf(lostAssignments);
    lostAssignments.clear();
    boolean isDiscarded = drawChanceIfLosingPolls(0.03);
    List<LogPage> committedPages = new ArrayList<>();
    for (ConsumerEvent event : events) {
      simulation.base.scheduler.writeTrace(this, event, isDiscarded);
      stream.checkEvent(event);
      SlotAssigned assignment = stream.findAssignment(event.getSlot());
      if (!(event instanceof LogPage page) || restartedAssignments.contains(assignment)) {
        continue;
      }
      if (earlierLosses.contains(assignment)) {
        // Like a response of a gateway that was in flight during the restart.
        committedPages.add(page);
      } else if (isDiscarded) {
        lostAssignments.add(assignment);
      } else {
        simulation.oracle.processPage(page);
        committedPages.add(page);
      }
    }
    earlierLosses.forEach(assignment -> getGroup().restartSlot(assignment, 0));
    if (drawChanceIfLosingPolls(0.5)) {
      lostAssignments.forEach(assignment -> getGroup().restartSlot(assignment, 0));
      lostAssignments.clear();
    }
    var _ = getGroup().commitEvents(committedPages);
    pollEvents();
  }

  private boolean drawChanceIfLosingPolls(double probability) {
    return simulation.losesPolls && simulation.base.scheduler.getRandom().drawChance(probability);
  }

  private long drawNanos(double maxMillis) {
    return simulation.base.scheduler.getRandom().drawNanos(0.1, maxMillis);
  }

  private void exit(Throwable cause) {
    failure = cause;
    kill();
  }

  @Override
  public String toString() {
    return name + "@" + process;
  }
}
