package io.puffinwal.ownership.internal.group;

import io.puffinwal.ownership.internal.io.Decoder;
import io.puffinwal.ownership.internal.io.Encoder;

/**
 * What a member states about itself. The fields are encoded in this order.
 *
 * @param incarnation a random number that distinguishes the processes that have used {@code name}
 * @param failureTimeoutNanos the silence after which this member may be evicted
 */
public record MemberInfo(
    String name,
    long incarnation,
    String zone,
    String address,
    long failureTimeoutNanos,
    long catalogDigest,
    boolean acceptsStandbys,
    boolean isLeaving) {

  static MemberInfo readFrom(Decoder decoder) {
    return new MemberInfo(
        decoder.readString(),
        decoder.readLong(),
        decoder.readString(),
        decoder.readString(),
        decoder.readLong(),
        decoder.readLong(),
        decoder.readBoolean(),
        decoder.readBoolean());
  }

  void writeTo(Encoder encoder) {
    encoder.writeString(name);
    encoder.writeLong(incarnation);
    encoder.writeString(zone);
    encoder.writeString(address);
    encoder.writeLong(failureTimeoutNanos);
    encoder.writeLong(catalogDigest);
    encoder.writeBoolean(acceptsStandbys);
    encoder.writeBoolean(isLeaving);
  }

  MemberInfo withLeaving(boolean newValue) {
    return new MemberInfo(
        name,
        incarnation,
        zone,
        address,
        failureTimeoutNanos,
        catalogDigest,
        acceptsStandbys,
        newValue);
  }
}
