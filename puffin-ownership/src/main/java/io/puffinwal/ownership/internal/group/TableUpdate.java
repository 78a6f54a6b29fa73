package io.puffinwal.ownership.internal.group;

import io.puffinwal.ownership.internal.io.Decoder;
import io.puffinwal.ownership.internal.io.Encoder;
import io.puffinwal.ownership.internal.io.Message;
import java.util.List;
import java.util.Map;

/**
 * One message of the assignment log. An update without changes is the coordinator's heartbeat. The
 * fields are encoded in this order.
 *
 * @param isCheckpoint true if it holds the whole table
 */
record TableUpdate(
    boolean isCheckpoint,
    CoordinatorStatus status,
    List<Map.Entry<Integer, MemberInfo>> members,
    List<Integer> removedMemberIds,
    List<Map.Entry<Long, Assignment>> assignments,
    List<Long> removedUnitKeys) {
  static final long TAG = 3;

  static TableUpdate decodeMessage(Message message) {
    Decoder decoder = new Decoder(message.body());
    return new TableUpdate(
        decoder.readBoolean(),
        CoordinatorStatus.readFrom(decoder),
        decoder.readList(() -> Map.entry(decoder.readInt(), MemberInfo.readFrom(decoder))),
        decoder.readList(decoder::readInt),
        decoder.readList(() -> Map.entry(decoder.readLong(), Assignment.readFrom(decoder))),
        decoder.readList(decoder::readLong));
  }

  Message encodeMessage() {
    Encoder encoder = new Encoder();
    encoder.writeBoolean(isCheckpoint);
    status.writeTo(encoder);
    encoder.writeList(
        members,
        entry -> {
          encoder.writeLong(entry.getKey());
          entry.getValue().writeTo(encoder);
        });
    encoder.writeList(removedMemberIds, id -> encoder.writeLong(id));
    encoder.writeList(
        assignments,
        entry -> {
          encoder.writeLong(entry.getKey());
          entry.getValue().writeTo(encoder);
        });
    encoder.writeList(removedUnitKeys, encoder::writeLong);
    return new Message(TAG, encoder.toByteArray());
  }
}
