package io.puffinwal.cli.consumer;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A consumer's totals over its logs. They are null if the query of its cursors failed. */
record ConsumerSummary(
    String name,
    String logPrefix,
    @Nullable Integer logCount,
    @Nullable Long lagRecordCount,
    @Nullable Long heldRecordCount) {
  static ConsumerSummary sumCursors(ConsumerInfo consumer, List<ConsumerCursor> cursors) {
    return new ConsumerSummary(
        consumer.name(),
        consumer.logPrefix(),
        cursors.size(),
        cursors.stream().mapToLong(ConsumerCursor::getLagRecordCount).sum(),
        cursors.stream().mapToLong(ConsumerCursor::getHeldRecordCount).sum());
  }
}
