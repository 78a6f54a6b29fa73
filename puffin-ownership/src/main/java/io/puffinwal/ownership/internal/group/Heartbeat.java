package io.puffinwal.ownership.internal.group;

import io.puffinwal.ownership.internal.io.Decoder;
import io.puffinwal.ownership.internal.io.Encoder;
import io.puffinwal.ownership.internal.io.Message;
import java.util.List;

/**
 * The periodic message of a member. The fields are encoded in this order.
 *
 * @param tableSequence how far it has read the assignment log
 * @param firstEpoch the epoch at which the process first opened its heartbeat log, which orders the
 *     processes with one name. Release 0.4.0 does not write it, which reads as 0
 */
record Heartbeat(
    MemberInfo member,
    MemberStatus status,
    List<Report> reports,
    long tableSequence,
    long firstEpoch) {
  static final long TAG = 1;

  static Heartbeat decodeMessage(Message message) {
    Decoder decoder = new Decoder(message.body());
    return new Heartbeat(
        MemberInfo.readFrom(decoder),
        MemberStatus.readFrom(decoder),
        decoder.readList(() -> Report.readFrom(decoder)),
        decoder.readLong(),
        decoder.readTrailingLong());
  }

  Message encodeMessage() {
    Encoder encoder = new Encoder();
    member.writeTo(encoder);
    status.writeTo(encoder);
    encoder.writeList(reports, report -> report.writeTo(encoder));
    encoder.writeLong(tableSequence);
    encoder.writeLong(firstEpoch);
    return new Message(TAG, encoder.toByteArray());
  }
}
