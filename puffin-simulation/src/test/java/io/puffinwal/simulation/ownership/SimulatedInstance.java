package io.puffinwal.simulation.ownership;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.ownership.ConsumerGroup;
import io.puffinwal.ownership.ConsumerGroupBuilder;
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

  private boolean isBlocked;
  private Runnable blockedStep;

  SimulatedInstance(ConsumerSimulation simulation, String name, Host host) {
    this.simulation = simulation;
    this.name = name;
    process = simulation.base.cluster.createProcess(host);
    client = simulation.base.createClient(process);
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

  private void pollEvents() {
    var _ =
        getGroup()
            .pollEvents(Duration.ofSeconds(1))
            .whenComplete(
                (events, cause) ->
                    process.schedule(
                        simulation.base.scheduler.getRandom().drawNanos(0.1, maxProcessingMillis),
                        cause == null ? () -> processEvents(events) : () -> exit(cause)));
  }

  private void processEvents(List<ConsumerEvent> events) {
    if (isBlocked) {
      blockedStep = () -> processEvents(events);
      return;
    }
    List<LogPage> processedPages = new ArrayList<>();
    for (ConsumerEvent event : events) {
      simulation.base.scheduler.writeTrace(this, event);
      stream.checkEvent(event);
      if (event instanceof LogPage page
          && !restartedAssignments.contains(stream.findAssignment(page.getSlot()))) {
        simulation.oracle.processPage(page);
        processedPages.add(page);
      }
    }
    var _ = getGroup().commitEvents(processedPages);
    pollEvents();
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
