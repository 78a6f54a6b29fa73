package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.Format2Register;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cursors that consumers stored in format 2, which remain a lower bound. Not thread-safe. */
final class Format2Cursors {
  private final Map<Long, Map<LogName, Long>> cursorsByConsumerId = new HashMap<>();

  private Format2Cursors() {}

  /** Reads the cursors of {@code consumers}: all, or at least those in {@code onlyLog}. */
  static void readCursors(
      CursorReader reader,
      Scope scope,
      List<ConsumerRegistration> consumers,
      @Nullable LogName onlyLog,
      Consumer<Format2Cursors> onRead) {
    var result = new Format2Cursors();
    var countdown = new Countdown(1, () -> onRead.accept(result));
    for (ConsumerRegistration consumer : consumers) {
      for (int index = 0;
          consumer.format2Id() != 0 && index < Format2Register.SHARD_COUNT;
          index++) {
        if (onlyLog == null || index == Format2Register.getShardIndex(onlyLog)) {
          countdown.addStep();
          reader.readMetadataLog(
              scope,
              Format2Register.getShardName(consumer.name(), index),
              state -> {
                result.addShard(consumer, Format2Register.decodeValue(state));
                countdown.finishStep();
              });
        }
      }
    }
    countdown.finishStep();
  }

  private void addShard(ConsumerRegistration consumer, Format2Register shard) {
    if (shard.consumerId() == consumer.format2Id()) {
      cursorsByConsumerId
          .computeIfAbsent(consumer.getId(), id -> new HashMap<>())
          .putAll(shard.cursors());
    }
  }

  /** Returns the greater of the consumer's cursors here and in {@code current}. */
  long getCursor(ConsumerRegistration consumer, LogName log, Cursors current) {
    return Math.max(
        current.getSequence(consumer.ids()),
        cursorsByConsumerId.getOrDefault(consumer.getId(), Map.of()).getOrDefault(log, 0L));
  }
}
