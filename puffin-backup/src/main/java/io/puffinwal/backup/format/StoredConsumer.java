package io.puffinwal.backup.format;

import io.puffinwal.client.ConsumerDescription;
import org.jspecify.annotations.Nullable;

/**
 * An application's consumer that follows some of the backup's logs.
 *
 * @param id differs between two registrations of one name
 * @param principal its owner, or empty
 * @param includesInternalLogs like {@code isExemptFromCap}, false in an upload of release 0.4.0
 * @param absenceMillis a time at which it was not yet registered, or 0 if none is known
 */
public record StoredConsumer(
    long id,
    String name,
    String logPrefix,
    String principal,
    boolean isExpired,
    boolean includesInternalLogs,
    boolean isExemptFromCap,
    long absenceMillis) {
  // The bits of one byte. Format 1 has only the first, so its uploads keep their hashes.
  private static final int IS_EXPIRED = 1;
  private static final int INCLUDES_INTERNAL_LOGS = 2;
  private static final int IS_EXEMPT_FROM_CAP = 4;

  public StoredConsumer(ConsumerDescription consumer, long absenceMillis) {
    this(
        consumer.id(),
        consumer.name(),
        consumer.logPrefix(),
        consumer.principal(),
        consumer.isExpired(),
        consumer.includesInternalLogs(),
        consumer.isExemptFromCap(),
        absenceMillis);
  }

  public boolean holdsLog(String logName) {
    return new ConsumerDescription(
            id, name, logPrefix, principal, isExpired, includesInternalLogs, isExemptFromCap)
        .holdsLog(logName);
  }

  /**
   * Returns true if it holds the log in {@code version}, where null precedes the log's creation.
   * Release 0.4.0 stored no flags, but the cluster reported cursors only in the logs that a
   * consumer held, so a stored cursor proves that too.
   */
  public boolean holdsVersion(String logName, @Nullable LogVersion version) {
    return version == null
        ? holdsLog(logName)
        : holdsLog(logName) || (!version.isDeleted() && version.cursors().containsKey(id));
  }

  boolean hasFlags() {
    return includesInternalLogs || isExemptFromCap;
  }

  static StoredConsumer decode(Decoder input) {
    long id = input.readLong();
    String name = input.readString();
    String logPrefix = input.readString();
    String principal = input.readString();
    int bits = input.readByte();
    return new StoredConsumer(
        id,
        name,
        logPrefix,
        principal,
        (bits & IS_EXPIRED) != 0,
        (bits & INCLUDES_INTERNAL_LOGS) != 0,
        (bits & IS_EXEMPT_FROM_CAP) != 0,
        input.readLong());
  }

  void encode(Encoder output) {
    output
        .writeLong(id)
        .writeString(name)
        .writeString(logPrefix)
        .writeString(principal)
        .writeByte(
            (isExpired ? IS_EXPIRED : 0)
                | (includesInternalLogs ? INCLUDES_INTERNAL_LOGS : 0)
                | (isExemptFromCap ? IS_EXEMPT_FROM_CAP : 0))
        .writeLong(absenceMillis);
  }
}
