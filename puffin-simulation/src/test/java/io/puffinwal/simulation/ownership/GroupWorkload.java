package io.puffinwal.simulation.ownership;

import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.NotOwnerException;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends appends and reads to every member that believes it serves a log, outdated ones included,
 * and has the oracle check the responses.
 */
final class GroupWorkload {
  private final GroupSimulation simulation;
  private final Scheduler scheduler;
  private final RandomSource random;
  private final Map<Long, SimulatedMember> pendingRequests = new LinkedHashMap<>();
  private long lastRequestId;
  private long generation;
  int payloadBytes = 100;

  /** The requests that failed for another reason than that their member was not the owner. */
  int interruptedCount;

  GroupWorkload(GroupSimulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    random = scheduler.getRandom().split();
  }

  /** Sends one request per {@code meanInterval}. */
  void start(Duration meanInterval) {
    scheduleRequest(++generation, meanInterval.toNanos());
  }

  void stop() {
    generation++;
  }

  /** Returns the number of unanswered requests to running processes. */
  long countPendingRequests() {
    return pendingRequests.values().stream().filter(member -> member.process.isAlive()).count();
  }

  /** Returns a future with the end of the state from which the member has answered. */
  CompletableFuture<Long> sendRequest(SimulatedMember member, String logName, boolean isAppend) {
    GroupOracle.History history = simulation.oracle.getHistory(logName);
    long minEndSequence = history.respondedEndSequence + (isAppend ? 1 : 0);
    long requestId = ++lastRequestId * GroupOracle.IDS_PER_REQUEST;
    int recordCount = random.pickInt(1, 1, GroupOracle.IDS_PER_REQUEST);
    List<byte[]> payloads =
        IntStream.range(0, recordCount)
            .mapToObj(
                index ->
                    ByteBuffer.allocate(payloadBytes)
                        .putLong(requestId + index)
                        .putInt(recordCount - 1 - index)
                        .array())
            .toList();
    CompletableFuture<Long> response =
        isAppend
            ? member
                .getGroup()
                .submitRequest(
                    logName,
                    (state, log) ->
                        (recordCount == 1
                                ? log.appendRecord(payloads.getFirst())
                                : log.appendBatch(payloads))
                            .thenApply(
                                sequence -> {
                                  history.checkRecord(sequence, requestId);
                                  return state.readEndSequence();
                                }))
            : member.getGroup().readState(logName, CheckedState::readEndSequence);
    pendingRequests.put(requestId, member);
    return response.whenComplete(
        (endSequence, failure) -> {
          pendingRequests.remove(requestId);
          switch (failure) {
            case null -> history.checkResponse(minEndSequence, endSequence);
            case NotOwnerException _ -> history.checkRejection(requestId);
            case AppendRejectedException _, BackpressureException _ -> {
              interruptedCount++;
              history.checkRejection(requestId);
            }
            case OutcomeUnknownException _, UnavailableException _ -> interruptedCount++;
            default ->
                scheduler.reportViolation(
                    Invariant.NO_UNEXPECTED_ERROR, "A request failed: " + failure, failure);
          }
        });
  }

  private void scheduleRequest(long expectedGeneration, long meanNanos) {
    scheduler.schedule(
        random.nextLong(2 * meanNanos),
        () -> {
          if (generation == expectedGeneration) {
            sendRandomRequest();
            scheduleRequest(expectedGeneration, meanNanos);
          }
        });
  }

  private void sendRandomRequest() {
    List<SimulatedMember> members = simulation.listMembers();
    if (members.isEmpty()) {
      return;
    }
    SimulatedMember member = random.pickElement(members);
    List<String> logNames = member.listServedLogs();
    if (!logNames.isEmpty()) {
      // The first logs of a member are far busier than its last.
      var _ =
          sendRequest(
              member,
              logNames.get(random.nextInt(1 + random.nextInt(logNames.size()))),
              random.drawChance(0.75));
    }
  }
}
