package io.puffinwal.server.hold;

import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.server.quorum.QuorumRequest;
import io.puffinwal.server.replica.MetadataEntries;
import io.puffinwal.server.replica.NodeContext;
import java.util.List;
import java.util.function.Consumer;

/**
 * R26: finds the consumers whose cursor exceeds the end of a log. Single use.
 *
 * <p>A cursor counts only committed records, and each read follows the previous one. So a quorum's
 * entry lists the segments of those records, and a quorum of its open segment has their position,
 * unless they are lost. One replica proves nothing, because it can receive a cursor before either.
 */
final class LostCursorQuery {
  private final NodeContext context;
  private final LogName name;
  private final Consumer<List<Long>> onConsumerIds;

  /** {@code onConsumerIds} runs in a later task, with an empty list if a read has no quorum. */
  LostCursorQuery(NodeContext context, LogName name, Consumer<List<Long>> onConsumerIds) {
    this.context = context;
    this.name = name;
    this.onConsumerIds = onConsumerIds;
  }

  void start() {
    readMetadataLog(
        cursorState ->
            readMetadataLog(entryState -> compareCursors(cursorState.cursors(), entryState)));
  }

  private void readMetadataLog(Consumer<ReplicaState> onState) {
    readState(context.cluster().getState().getMetadataLogId(name), onState);
  }

  private void compareCursors(Cursors cursors, ReplicaState metadataLog) {
    MetadataEntry entry = MetadataEntries.decodeEntry(metadataLog);
    Segment segment = entry == null ? null : entry.findOpenSegment();
    // A stored entry can predate the validation of its partitions.
    if (entry == null
        || segment == null
        || segment.partition() >= context.cluster().getState().partitions().size()) {
      onConsumerIds.accept(List.of());
    } else {
      readState(
          segment.getId(name),
          state ->
              onConsumerIds.accept(
                  cursors.listIdsAbove(
                      entry.getHistoryNumber(), segment.startSequence() + state.position().end())));
    }
  }

  private void readState(QuorumLogId id, Consumer<ReplicaState> onState) {
    QuorumRequest.readState(
        context,
        id,
        TrafficClass.CONTROL,
        state -> {
          if (state == null || state.isDeleted()) {
            onConsumerIds.accept(List.of());
          } else {
            onState.accept(state);
          }
        });
  }
}
