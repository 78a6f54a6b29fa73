package io.puffinwal.client.internal.reader;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.SchedulingGroup;

/**
 * Asks for a non-empty prefix of the committed sequences [start, end), within {@code segment}.
 *
 * @param recordBytes the expected size of one record, or 0 if it is unknown
 */
record PageRequest(
    LogName name,
    Segment segment,
    long start,
    long end,
    int maxBytes,
    long recordBytes,
    SchedulingGroup group) {

  Read createRead() {
    long base = segment.startSequence();
    long limit = segment.isClosed() ? Math.min(end, segment.endSequence()) : end;
    return new Read(
        segment.getId(name),
        start - base,
        limit - base,
        Math.min(maxBytes, Limits.MAX_READ_BYTES),
        group == SchedulingGroup.TAIL);
  }
}
