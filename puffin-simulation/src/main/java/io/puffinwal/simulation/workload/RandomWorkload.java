package io.puffinwal.simulation.workload;

import io.puffinwal.client.LogWriter;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.ConsumerHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes random API calls from random clients, with a mix that is drawn once per seed. */
public final class RandomWorkload {
  private static final int MAX_STREAMS_PER_CLIENT = 3;
  private static final int MAX_PENDING_CALLS_PER_CLIENT = 12;
  private static final int MAX_PENDING_APPENDS = 80;
  private static final int MAX_BATCH_SIZE = 12;

  private enum Action {
    APPEND(100),
    OPEN(12),
    RACE_OPENS(6),
    ROLL(15),
    TRUNCATE(12),
    WAIT_FOR_COMMIT(3),
    VERIFY_OWNERSHIP(15),
    REPLAY_AS_OWNER(3),
    DELETE(1),
    CLOSE_WRITER(1),
    GET_RANGE(20),
    READ(10),
    REPLAY(3),
    TAIL(3),
    CANCEL_STREAM(1),
    RESOLVE(10),
    DESCRIBE(1),
    LIST(1),
    USE_CONSUMER(20);

    private final int maxWeight;

    Action(int maxWeight) {
      this.maxWeight = maxWeight;
    }
  }

  private final Scheduler scheduler;
  private final RandomSource random;
  private final Supplier<List<SimulatedClient>> clients;
  private final List<LogHistory> logs;
  private final int[] weights;
  private final int maxBurstCount;
  private final int maxPayloadBytes;
  private final double maxGapMillis;
  private final double batchChance;
  private long remainingPayloadBytes;
  private EventLoop.@Nullable Timer timer;

  /** Creates a workload that appends about {@code payloadBudgetBytes} at most. */
  public RandomWorkload(
      Scheduler scheduler,
      Supplier<List<SimulatedClient>> clients,
      List<LogHistory> logs,
      int maxPayloadBytes,
      long payloadBudgetBytes) {
    this.scheduler = scheduler;
    this.clients = clients;
    this.logs = logs;
    this.maxPayloadBytes = maxPayloadBytes;
    remainingPayloadBytes = payloadBudgetBytes;
    random = scheduler.getRandom().split();
    weights = Arrays.stream(Action.values()).mapToInt(this::drawWeight).toArray();
    maxBurstCount = random.pickInt(1, 2, 4, 16);
    maxGapMillis = random.pickInt(50, 100, 200);
    batchChance = random.pickInt(0, 0, 10, 50, 100) / 100.0;
    scheduler.writeTrace("action weights:", List.of(Action.values()), Arrays.toString(weights));
  }

  public void start() {
    timer =
        scheduler.schedule(
            random.drawNanos(0.05, maxGapMillis),
            () -> {
              start();
              performAction(random.pickWeighted(Action.values(), weights));
            });
  }

  public void stop() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private int drawWeight(Action action) {
    if (action == Action.APPEND) {
      return random.nextInt(20, action.maxWeight);
    }
    if (action == Action.USE_CONSUMER) {
      return random.drawChance(0.4) ? random.nextInt(4, action.maxWeight) : 0;
    }
    return random.drawChance(0.25) ? 0 : (int) random.drawLogUniform(1, action.maxWeight);
  }

  private void performAction(Action action) {
    List<SimulatedClient> running =
        clients.get().stream().filter(client -> client.getProcess().isRunning()).toList();
    if (running.isEmpty()) {
      return;
    }
    SimulatedClient client = random.pickElement(running);
    LogHistory log = random.pickElement(logs);
    switch (action) {
      case APPEND,
          ROLL,
          TRUNCATE,
          WAIT_FOR_COMMIT,
          VERIFY_OWNERSHIP,
          REPLAY_AS_OWNER,
          DELETE,
          CLOSE_WRITER -> {
        List<SimulatedWriter> writers =
            running.stream()
                .flatMap(other -> other.listWriters().stream())
                .filter(writer -> writer.getLog() == log)
                .toList();
        if (!writers.isEmpty()) {
          performWriterAction(action, random.pickElement(writers));
        } else if (client.listPendingOperations().isEmpty() && random.drawChance(0.3)) {
          client.openWriter(log, 0);
        }
      }
      case RACE_OPENS -> {
        long epoch = random.nextBoolean() ? 0 : log.getMaxSealEpoch() + 1;
        for (int count = random.nextInt(2, 4); count > 0; count--) {
          SimulatedClient opener = random.pickElement(running);
          opener
              .getProcess()
              .schedule(random.drawNanos(0.01, 5), () -> openWriter(opener, log, epoch));
        }
      }
      default -> {
        if (client.listPendingOperations().size() < MAX_PENDING_CALLS_PER_CLIENT) {
          performClientAction(action, client, log);
        }
      }
    }
  }

  private static void openWriter(SimulatedClient client, LogHistory log, long epoch) {
    if (!client.isClosed()
        && client.listPendingOperations().size() < MAX_PENDING_CALLS_PER_CLIENT) {
      client.openWriter(log, epoch);
    }
  }

  private void performWriterAction(Action action, SimulatedWriter writer) {
    switch (action) {
      case APPEND -> {
        for (int count = random.nextInt(1, maxBurstCount + 1);
            count > 0
                && remainingPayloadBytes > 0
                && writer.getPendingCount() < MAX_PENDING_APPENDS;
            count--) {
          boolean isBatch = random.drawChance(batchChance);
          List<Integer> sizes =
              drawPayloadSizes(isBatch ? (int) random.drawLogUniform(2, MAX_BATCH_SIZE) : 1);
          int sizeBytes = sizes.stream().mapToInt(Integer::intValue).sum();
          if (isBatch
              ? writer.appendBatch(sizes).isEmpty()
              : writer.appendRecord(sizeBytes) == null) {
            writer.waitForCapacity(sizeBytes);
            return;
          }
          remainingPayloadBytes -= sizeBytes;
        }
      }
      case TRUNCATE ->
          writer.truncateLog(
              Math.max(0, writer.getCommittedEndSequence() + 1 - random.drawLogUniform(1, 30)));
      case ROLL ->
          writer.rollSegment(
              random.nextInt(writer.getClient().oracle.getClusterState().partitions().size()));
      case REPLAY_AS_OWNER ->
          writer.replayRecords(
              Math.min(drawSequence(writer.getLog()), writer.getSettledEndSequence()));
      case WAIT_FOR_COMMIT -> writer.waitForCommit();
      case VERIFY_OWNERSHIP -> writer.verifyOwnership();
      case DELETE -> writer.deleteLog();
      default -> writer.close();
    }
  }

  /** Returns {@code count} sizes, or fewer if a further one would exceed the limit of a batch. */
  private List<Integer> drawPayloadSizes(int count) {
    List<Integer> sizes = new ArrayList<>();
    for (long byteCount = 0; sizes.size() < count; ) {
      int sizeBytes =
          (int) random.drawLogUniform(Math.max(8, maxPayloadBytes >> 10), maxPayloadBytes);
      byteCount += sizeBytes;
      if (byteCount > LogWriter.MAX_BATCH_BYTES) {
        break;
      }
      sizes.add(sizeBytes);
    }
    return sizes;
  }

  private void performClientAction(Action action, SimulatedClient client, LogHistory log) {
    boolean hasStreamCapacity = client.listStreams().size() < MAX_STREAMS_PER_CLIENT;
    long startSequence = drawSequence(log);
    long endSequence = random.nextBoolean() ? Long.MAX_VALUE : startSequence + random.nextInt(20);
    switch (action) {
      case OPEN ->
          client.openWriter(
              log,
              random.nextBoolean()
                  ? 0
                  : Math.max(1, log.getMaxSealEpoch() + random.nextInt(-1, 4)));
      case GET_RANGE -> client.getRange(log);
      case READ -> {
        int maxBytes = (int) random.drawLogUniform(1, 1 << 16);
        if (maxBytes % 3 == 0 && startSequence < log.getBounds().endSequence()) {
          client.findSequence(
              log, log.getCommittedAppend(startSequence).getTimestampMillis() + maxBytes % 2);
        } else {
          client.readRecords(log, startSequence, endSequence, maxBytes);
        }
      }
      case REPLAY -> {
        if (hasStreamCapacity) {
          client.replayRecords(log, startSequence, endSequence);
        }
      }
      case TAIL -> {
        if (hasStreamCapacity && startSequence % 2 == 1) {
          client.tailCoalescedRecords(log, startSequence);
        } else if (hasStreamCapacity) {
          client.tailRecords(log, startSequence);
        }
      }
      case CANCEL_STREAM -> {
        if (!client.listStreams().isEmpty()) {
          random.pickElement(client.listStreams()).cancel();
        }
      }
      case RESOLVE -> {
        List<AppendHistory> appends = log.listAcceptedAppends();
        if (!appends.isEmpty()) {
          client.resolveAppend(
              appends.get(appends.size() - (int) random.drawLogUniform(1, appends.size())));
        }
      }
      case USE_CONSUMER -> performConsumerAction(client);
      case DESCRIBE -> client.describeLog(log);
      default -> client.listLogs();
    }
  }

  private void performConsumerAction(SimulatedClient client) {
    ConsumerHistory history =
        random.drawChance(0.8)
            ? client.oracle.getConsumer("all", "log")
            : client.oracle.getConsumer("first", "log0");
    if (random.drawChance(0.1)) {
      client.dropConsumer(history);
    } else if (random.drawChance(0.2)) {
      client.listConsumerCursors(history);
    } else if (client.listConsumers().isEmpty()) {
      client.openConsumer(
          history,
          consumer ->
              consumer.pollContinuously(
                  random.pickInt(10, 300, 5000), random.pickInt(0, 30, 100) / 100.0));
    } else {
      random.pickElement(client.listConsumers()).close();
    }
  }

  /** Returns a sequence near the truncation point, near the end or between them. */
  private long drawSequence(LogHistory log) {
    LogHistory.Bounds bounds = log.getBounds();
    long sequence =
        switch (random.nextInt(3)) {
          case 0 -> bounds.startSequence();
          case 1 -> bounds.endSequence();
          default -> random.nextLong(bounds.startSequence(), bounds.endSequence() + 1);
        };
    return Math.max(0, sequence + random.pickInt(0, 0, 0, -2, -1, 1));
  }
}
