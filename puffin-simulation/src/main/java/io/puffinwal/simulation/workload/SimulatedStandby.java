package io.puffinwal.simulation.workload;

import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A standby whose records are checked, and must end exactly at its writer's settled end. */
public final class SimulatedStandby {
  private final SimulatedClient client;
  private final PuffinClient puffinClient;
  private final LogHistory log;
  private final LogHistory.Bounds before;
  private final LogStandby standby;
  private long nextSequence;
  private boolean hasResult;

  SimulatedStandby(
      SimulatedClient client, PuffinClient puffinClient, LogHistory log, long startSequence) {
    this.client = client;
    this.puffinClient = puffinClient;
    this.log = log;
    before = log.getBounds();
    nextSequence = startSequence;
    standby =
        puffinClient.openStandby(
            log.getName(), startSequence, page -> client.runCallback(() -> checkPage(page)));
  }

  /** See {@link PuffinClient#handOverLogs}. All {@code standbys} belong to one client. */
  public static List<Operation<SimulatedWriter>> handOverLogs(
      List<SimulatedStandby> standbys, Function<String, CompletableFuture<?>> releaseLog) {
    List<CompletableFuture<LogWriter>> writers =
        standbys
            .getFirst()
            .puffinClient
            .handOverLogs(
                standbys.stream().map(simulated -> simulated.standby).toList(), releaseLog);
    return IntStream.range(0, standbys.size())
        .mapToObj(index -> standbys.get(index).trackTakeover(writers.get(index)))
        .toList();
  }

  public long getNextSequence() {
    return nextSequence;
  }

  public Operation<SimulatedWriter> takeOverLog() {
    return trackTakeover(standby.takeOverLog());
  }

  public Operation<SimulatedWriter> takeOverLog(CompletableFuture<?> release) {
    return trackTakeover(standby.takeOverLog(release));
  }

  private void checkPage(List<LogRecord> page) {
    if (hasResult) {
      client.scheduler.reportViolation(Invariant.SEQUENCE_ORDER, "A page follows the takeover");
    }
    log.checkRecords(nextSequence, page);
    nextSequence += page.size();
  }

  private Operation<SimulatedWriter> trackTakeover(CompletableFuture<LogWriter> takeover) {
    LogHistory.Bounds beforeOpen = log.getBounds();
    return client.trackCall(
        "take over " + log.getName(),
        takeover,
        writer -> {
          hasResult = true;
          if (nextSequence != writer.getSettledEndSequence()) {
            client.scheduler.reportViolation(
                Invariant.SEQUENCE_ORDER,
                "The standby did not end at the settled end: nextSequence=%d settledEnd=%d"
                    .formatted(nextSequence, writer.getSettledEndSequence()));
          }
          return client.registerWriter(log, beforeOpen, writer);
        },
        failure -> {
          hasResult = true;
          return failure instanceof FencedException
              || client.checkReadFailure(log, before, nextSequence, failure);
        });
  }
}
