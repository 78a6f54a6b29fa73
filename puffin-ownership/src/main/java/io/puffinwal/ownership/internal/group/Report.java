package io.puffinwal.ownership.internal.group;

import io.puffinwal.ownership.internal.io.Decoder;
import io.puffinwal.ownership.internal.io.Encoder;

/**
 * A condition that needs the coordinator. Every heartbeat repeats it until the assignment changes,
 * so a new coordinator needs no earlier heartbeat. The fields are encoded in this order.
 *
 * @param key a unit for {@code READY} and {@code RELEASED}, otherwise an item
 * @param token that of the assignment to which the report refers
 * @param epoch for {@code FENCED}, a value that the next token must exceed
 */
record Report(Kind kind, long key, long token, long epoch) {
  /** The ordinals are stored. */
  enum Kind {
    /** The successor has caught up. */
    READY,
    /** The owner has stopped serving. */
    RELEASED,
    /** The owner needs a new token. */
    FENCED,
    /** The owner or the successor cannot serve the item. */
    FAILED
  }

  static Report readFrom(Decoder decoder) {
    Kind[] kinds = Kind.values();
    return new Report(
        kinds[decoder.readInt(kinds.length - 1)],
        decoder.readLong(),
        decoder.readLong(),
        decoder.readLong());
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the format.
  void writeTo(Encoder encoder) {
    encoder.writeLong(kind.ordinal());
    encoder.writeLong(key);
    encoder.writeLong(token);
    encoder.writeLong(epoch);
  }
}
