package io.puffinwal.ownership.internal.group;

import io.puffinwal.ownership.internal.io.Decoder;
import io.puffinwal.ownership.internal.io.Encoder;
import java.util.List;

/**
 * The item counts of one member. The fields are encoded in this order.
 *
 * @param assignedCount the items of which the table makes it the owner
 * @param servedCount the items that it serves
 * @param standbyCount the items that it follows as a standby or a successor
 * @param unservedNames a few of the items that are assigned but not served
 */
public record MemberStatus(
    int assignedCount, int servedCount, int standbyCount, List<String> unservedNames) {
  public static final MemberStatus EMPTY = new MemberStatus(0, 0, 0, List.of());

  static MemberStatus readFrom(Decoder decoder) {
    return new MemberStatus(
        decoder.readInt(),
        decoder.readInt(),
        decoder.readInt(),
        decoder.readList(decoder::readString));
  }

  void writeTo(Encoder encoder) {
    encoder.writeLong(assignedCount);
    encoder.writeLong(servedCount);
    encoder.writeLong(standbyCount);
    encoder.writeList(unservedNames, encoder::writeString);
  }
}
