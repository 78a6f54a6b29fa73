package io.puffinwal.simulation.statement;

import io.puffinwal.client.LogRecord;
import java.nio.ByteBuffer;

/**
 * A payload that names the preceding record of its writer's history. A reader that receives a
 * record without that predecessor has therefore skipped one, whatever the log has lost.
 *
 * @param id positive and unique in a run
 * @param predecessorId {@link #NO_ID} at sequence 0
 */
record ChainedRecord(long id, long predecessorId) {
  static final long NO_ID = 0;

  static ChainedRecord decode(LogRecord record) {
    ByteBuffer payload = ByteBuffer.wrap(record.payload());
    return new ChainedRecord(payload.getLong(), payload.getLong());
  }

  byte[] encode() {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(id).putLong(predecessorId).array();
  }
}
