package io.puffinwal.protocol;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Names the registers of one consumer (R26). Their names contain the log prefix, so that nodes can
 * apply the access rules to them. {@code |} stands for {@link LogName#REGISTER_SEPARATOR}.
 *
 * <pre>
 * registration = |r|logPrefix|name
 * cursor shard = |shardIndex|logPrefix|name
 * </pre>
 */
public record ConsumerName(String name, String logPrefix) {
  /** Part of the format. A consumer's cursors are divided among this many registers. */
  public static final int SHARD_COUNT = 32;

  /** Holds all registrations, so that one request lists them. */
  public static final int REGISTRY_PARTITION = 0;

  private static final String SEPARATOR = String.valueOf(LogName.REGISTER_SEPARATOR);

  /** The common prefix of the names of all registrations. */
  public static final String REGISTRY_PREFIX = SEPARATOR + "r" + SEPARATOR;

  private static final byte[] REGISTRY_PREFIX_BYTES =
      REGISTRY_PREFIX.getBytes(StandardCharsets.UTF_8);
  private static final int MAX_TOTAL_BYTES = 250;

  /**
   * Validates {@code name} and {@code logPrefix}.
   *
   * @throws IllegalArgumentException if one is not a valid log name, or both are too long together
   */
  public static ConsumerName of(String name, String logPrefix) {
    int totalBytes =
        LogName.of(name).getLength()
            + (logPrefix.isEmpty() ? 0 : LogName.of(logPrefix).getLength());
    if (totalBytes > MAX_TOTAL_BYTES) {
      throw new IllegalArgumentException(
          "Consumer name and logPrefix must have at most %d bytes of UTF-8 together: length=%d"
              .formatted(MAX_TOTAL_BYTES, totalBytes));
    }
    return new ConsumerName(name, logPrefix);
  }

  /** Returns the consumer that owns {@code register}, or null if the name has another layout. */
  public static @Nullable ConsumerName parseRegister(LogName register) {
    String[] fields = register.toString().split(SEPARATOR, -1);
    return fields.length == 4
            && !fields[3].isEmpty()
            && (fields[2] + fields[3]).getBytes(StandardCharsets.UTF_8).length <= MAX_TOTAL_BYTES
        ? new ConsumerName(fields[3], fields[2])
        : null;
  }

  public static boolean isRegistration(LogName register) {
    return register.isRegister() && register.startsWith(REGISTRY_PREFIX_BYTES);
  }

  /** Returns the index of the shard that holds the cursor of {@code log}. */
  public static int getShardIndex(LogName log) {
    return Math.floorMod(log.getStableHash(), SHARD_COUNT);
  }

  public LogName getRegistrationName() {
    return LogName.ofLogOrRegister(REGISTRY_PREFIX + logPrefix + SEPARATOR + name);
  }

  public LogName getShardName(int shardIndex) {
    return LogName.ofLogOrRegister(
        SEPARATOR + shardIndex + SEPARATOR + logPrefix + SEPARATOR + name);
  }

  public boolean followsLog(LogName log) {
    return log.toString().startsWith(logPrefix);
  }
}
