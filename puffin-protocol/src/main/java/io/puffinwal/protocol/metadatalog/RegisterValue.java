package io.puffinwal.protocol.metadatalog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The entry of a consumer's registration or cursor shard (R26). Every field without a type is a
 * varint. The first two are those of a {@link MetadataEntry}, so nodes evict an empty register like
 * a deleted log.
 *
 * <pre>
 * value  = formatVersion:u8  isEmpty:u8  consumerId  cursorCount  cursor*
 * cursor = sharedPrefixLength  suffixLength  suffix  sequence
 * </pre>
 *
 * @param consumerId the epoch of the registration's first entry, so it grows each time that a name
 *     is registered; 0 in an empty register
 * @param cursors by log, the first sequence that the consumer has not committed. Never modified
 */
public record RegisterValue(long consumerId, Map<LogName, Long> cursors) {
  public static final RegisterValue EMPTY = new RegisterValue(0, Map.of());

  /** Distinct from the versions of a {@link MetadataEntry}. */
  private static final int FORMAT_VERSION = 66;

  /** Returns the cursors if they belong to {@code expectedConsumerId}, and otherwise none. */
  public Map<LogName, Long> getCursors(long expectedConsumerId) {
    return consumerId == expectedConsumerId ? cursors : Map.of();
  }

  /** Returns the payload of the record. It is smallest if {@code cursors} is sorted. */
  public byte[] encode() {
    return Wire.encode(
        out -> {
          out.writeByte(FORMAT_VERSION).writeBoolean(consumerId == 0);
          Wire.writeVarLong(out, consumerId);
          Wire.writeVarLong(out, cursors.size());
          byte[] previous = new byte[0];
          for (Map.Entry<LogName, Long> cursor : cursors.entrySet()) {
            byte[] name = cursor.getKey().toString().getBytes(StandardCharsets.UTF_8);
            int sharedLength = Arrays.mismatch(previous, name);
            Wire.writeVarLong(out, sharedLength);
            Wire.writeBytes(out, Arrays.copyOfRange(name, sharedLength, name.length));
            Wire.writeVarLong(out, cursor.getValue());
            previous = name;
          }
        });
  }

  /**
   * Decodes a payload.
   *
   * @throws MalformedDataException if it violates the format
   */
  public static RegisterValue decode(byte[] payload) {
    return Wire.decode(Unpooled.wrappedBuffer(payload), RegisterValue::readValue);
  }

  private static RegisterValue readValue(ByteBuf in) {
    int formatVersion = in.readUnsignedByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new MalformedDataException(
          "Unsupported register format: version=%d supportedVersion=%d. Upgrade the client."
              .formatted(formatVersion, FORMAT_VERSION));
    }
    long consumerId = Wire.readVarLong(in.skipBytes(1));
    Map<LogName, Long> cursors = new LinkedHashMap<>();
    byte[] name = new byte[0];
    for (int count = Wire.readLength(in); count > 0; count--) {
      int sharedLength = Wire.readVarInt(in);
      if (sharedLength > name.length) {
        throw new MalformedDataException(
            "Invalid register: sharedPrefixLength=%d previousNameLength=%d"
                .formatted(sharedLength, name.length));
      }
      int suffixLength = Wire.readLength(in);
      name = Arrays.copyOf(name, sharedLength + suffixLength);
      in.readBytes(name, sharedLength, suffixLength);
      cursors.put(LogName.of(new String(name, StandardCharsets.UTF_8)), Wire.readVarLong(in));
    }
    return new RegisterValue(consumerId, cursors);
  }
}
