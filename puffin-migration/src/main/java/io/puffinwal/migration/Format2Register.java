package io.puffinwal.migration;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.Wire;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's registration or cursor shard in format 2, which is only read. It is a metadata log
 * whose name starts with {@link LogName#REGISTER_SEPARATOR}, written as {@code |}. Every field
 * without a type is a varint.
 *
 * <pre>
 * registrationName = |r|logPrefix|name
 * shardName        = |shardIndex|logPrefix|name
 * value            = formatVersion:u8  isEmpty:u8  consumerId  cursorCount  cursor*
 * cursor           = sharedPrefixLength  suffixLength  suffix  sequence
 * </pre>
 *
 * @param consumerId the same in a registration and in its shards; 0 in an empty register
 */
public record Format2Register(long consumerId, Map<LogName, Long> cursors) {

  public static final int SHARD_COUNT = 32;

  private static final Format2Register EMPTY = new Format2Register(0, Map.of());
  private static final String SEPARATOR = String.valueOf(LogName.REGISTER_SEPARATOR);

  /** Returns the consumer that owns {@code register}, or null if the name has another layout. */
  public static @Nullable ConsumerName parseName(LogName register) {
    String[] fields = register.toString().split(SEPARATOR, -1);
    return fields.length == 4 && !fields[3].isEmpty()
        ? new ConsumerName(fields[3], fields[2])
        : null;
  }

  public static int getShardIndex(LogName log) {
    return Math.floorMod(log.getStableHash(), SHARD_COUNT);
  }

  public static LogName getShardName(ConsumerName consumer, int shardIndex) {
    return LogName.ofLogOrRegister(
        SEPARATOR + shardIndex + SEPARATOR + consumer.logPrefix() + SEPARATOR + consumer.name());
  }

  /** Returns the value in {@code state}. An undecodable one has no id and no cursors. */
  public static Format2Register decodeValue(ReplicaState state) {
    try {
      return state.entry().length == 0
          ? EMPTY
          : Wire.decode(
              Unpooled.wrappedBuffer(state.copyEntryPayload()), Format2Register::readValue);
    } catch (MalformedDataException e) {
      return EMPTY;
    }
  }

  private static Format2Register readValue(ByteBuf in) {
    long consumerId = Wire.readVarLong(in.skipBytes(2));
    Map<LogName, Long> cursors = new HashMap<>();
    byte[] name = new byte[0];
    for (int count = Wire.readLength(in); count > 0; count--) {
      int sharedLength = Math.min(Wire.readVarInt(in), name.length);
      int suffixLength = Wire.readLength(in);
      name = Arrays.copyOf(name, sharedLength + suffixLength);
      in.readBytes(name, sharedLength, suffixLength);
      cursors.put(LogName.of(new String(name, StandardCharsets.UTF_8)), Wire.readVarLong(in));
    }
    return new Format2Register(consumerId, cursors);
  }
}
