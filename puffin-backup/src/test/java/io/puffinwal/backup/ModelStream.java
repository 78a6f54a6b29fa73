package io.puffinwal.backup;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogChange.Kind;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.SlotProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** The events of one assignment of a slot of a {@link ModelCluster}. */
final class ModelStream {
  /** What the stream has delivered of one log, and what its next progress event needs. */
  private static final class Position {
    final ModelLog log;
    long nextSequence;
    long epoch;
    long deletedEpoch;
    long truncationPoint;
    long roundEndSequence;

    Position(ModelLog log) {
      this.log = log;
    }
  }

  private final ModelCluster cluster;
  private final Random random;
  private final int slot;
  private final List<Position> positions;
  private long roundMillis;

  ModelStream(ModelCluster cluster, Random random, int slot) {
    this.cluster = cluster;
    this.random = random;
    this.slot = slot;
    positions = cluster.logs.stream().filter(log -> log.slot == slot).map(Position::new).toList();
  }

  List<ConsumerEvent> pollEvents() {
    if (roundMillis == 0) {
      roundMillis = cluster.nowMillis;
      positions.forEach(position -> position.roundEndSequence = position.log.getEndSequence());
    }
    List<ConsumerEvent> events = new ArrayList<>();
    positions.forEach(position -> pollLog(position, events));
    if (positions.stream()
        .allMatch(position -> position.nextSequence >= position.roundEndSequence)) {
      events.add(new SlotProgress(slot, roundMillis));
      roundMillis = 0;
    }
    return events;
  }

  private void pollLog(Position position, List<ConsumerEvent> events) {
    ModelLog log = position.log;
    if (position.deletedEpoch < log.deletedEpoch) {
      position.deletedEpoch = log.deletedEpoch;
      position.epoch = log.deletedEpoch;
      position.nextSequence = log.deletedSequence;
      position.truncationPoint = log.deletedSequence;
      events.add(createChange(Kind.DELETED, position));
    }
    if (!log.isOpen()) {
      return;
    }
    boolean isNew = position.epoch == position.deletedEpoch;
    long startSequence = Math.max(log.storedSequence, isNew ? log.backupCursor : 0);
    position.nextSequence = Math.max(position.nextSequence, startSequence);
    if (position.epoch < log.epoch) {
      position.epoch = log.epoch;
      events.add(createChange(isNew ? Kind.CREATED : Kind.OPENED, position));
    }
    long endSequence = log.findBoundary(position.nextSequence + random.nextInt(12));
    if (endSequence > position.nextSequence) {
      events.add(
          new LogPage(
              log.name,
              log.entries.subList((int) position.nextSequence, (int) endSequence).stream()
                  .map(ModelLog.Entry::record)
                  .toList()));
      position.nextSequence = endSequence;
    }
    long truncationPoint = log.getTruncationPoint(cluster.nowMillis);
    if (truncationPoint > position.truncationPoint && truncationPoint <= position.nextSequence) {
      position.truncationPoint = truncationPoint;
      events.add(createChange(Kind.TRUNCATED, position));
    }
  }

  private LogChange createChange(Kind kind, Position position) {
    return new LogChange(
        kind,
        position.log.name,
        position.epoch,
        0,
        position.truncationPoint,
        position.nextSequence,
        cluster.nowMillis);
  }
}
