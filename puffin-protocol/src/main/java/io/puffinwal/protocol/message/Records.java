package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.Wire;

/**
 * Answers a {@link Read}, or carries a push of a subscription. Any result but OK ends a
 * subscription.
 *
 * @param records empty unless the result is OK. Its first index is then the trim index for TRIMMED,
 *     and the next stored index for NOT_STORED.
 */
public record Records(Result result, RecordBatch records) implements Message {
  static Records decode(ByteBuf in) {
    return new Records(Result.decode(in), RecordBatch.decode(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.RECORDS;
  }

  void encode(ByteBuf out) {
    Wire.writeEnum(out, result);
    records.encode(out);
  }
}
