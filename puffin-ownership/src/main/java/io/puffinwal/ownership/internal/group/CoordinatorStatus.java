package io.puffinwal.ownership.internal.group;

import io.puffinwal.ownership.internal.io.Decoder;
import io.puffinwal.ownership.internal.io.Encoder;
import java.util.List;

/**
 * The part of the table that every update repeats. The fields are encoded in this order.
 *
 * @param lastMemberId ids are never reused
 * @param itemCount the items that at least one member lists
 * @param unservedCount those that no member reports as served
 * @param catalogRequests the names of the members that are to send their catalogs
 */
public record CoordinatorStatus(
    String name,
    String zone,
    long failureTimeoutNanos,
    boolean hasResigned,
    int lastMemberId,
    int itemCount,
    int unservedCount,
    List<String> catalogRequests) {
  static final CoordinatorStatus NONE = new CoordinatorStatus("", "", 0, false, 0, 0, 0, List.of());

  static CoordinatorStatus readFrom(Decoder decoder) {
    return new CoordinatorStatus(
        decoder.readString(),
        decoder.readString(),
        decoder.readLong(),
        decoder.readBoolean(),
        decoder.readInt(),
        decoder.readInt(),
        decoder.readInt(),
        decoder.readList(decoder::readString));
  }

  void writeTo(Encoder encoder) {
    encoder.writeString(name);
    encoder.writeString(zone);
    encoder.writeLong(failureTimeoutNanos);
    encoder.writeBoolean(hasResigned);
    encoder.writeLong(lastMemberId);
    encoder.writeLong(itemCount);
    encoder.writeLong(unservedCount);
    encoder.writeList(catalogRequests, encoder::writeString);
  }
}
