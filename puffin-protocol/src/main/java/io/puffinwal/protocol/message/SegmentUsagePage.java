package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link ListSegmentUsage}.
 *
 * @param missingRecordCount the records that the voter lacks in the whole partition
 * @param resumeAfterId null in the partition's last page
 */
public record SegmentUsagePage(
    @Field(1) List<Entry> entries,
    @Field(2) long missingRecordCount,
    @Field(3) @Nullable QuorumLogId resumeAfterId)
    implements Message {
  /**
   * One replica of a segment.
   *
   * @param discardedBytes the bytes trimmed since the node started
   * @param limitBytes the limit on the log's retained bytes, or 0
   * @param isRefusing whether the replica refuses appends for that limit
   * @param writerPrincipal empty on plaintext connections, and if {@code writerHost} is
   * @param writerHost empty if no writer has appended to this replica since the node started
   */
  public record Entry(
      @Field(1) QuorumLogId id,
      @Field(2) long trimIndex,
      @Field(3) long endIndex,
      @Field(4) long retainedBytes,
      @Field(5) long discardedBytes,
      @Field(6) long limitBytes,
      @Field(7) boolean isRefusing,
      @Field(8) String writerPrincipal,
      @Field(9) String writerHost) {}
}
