package io.puffinwal.ownership.internal.group;

import io.puffinwal.ownership.internal.io.Decoder;
import io.puffinwal.ownership.internal.io.Encoder;
import io.puffinwal.ownership.internal.io.Message;
import java.util.List;

/** The periodic message of a member. The fields are encoded in this order. */
record Heartbeat(MemberInfo member, MemberStatus status, List<Report> reports) {
  static final long TAG = 1;

  static Heartbeat decodeMessage(Message message) {
    Decoder decoder = new Decoder(message.body());
    return new Heartbeat(
        MemberInfo.readFrom(decoder),
        MemberStatus.readFrom(decoder),
        decoder.readList(() -> Report.readFrom(decoder)));
  }

  Message encodeMessage() {
    Encoder encoder = new Encoder();
    member.writeTo(encoder);
    status.writeTo(encoder);
    encoder.writeList(reports, report -> report.writeTo(encoder));
    return new Message(TAG, encoder.toByteArray());
  }
}
