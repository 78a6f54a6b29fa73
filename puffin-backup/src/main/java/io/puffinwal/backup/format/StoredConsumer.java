package io.puffinwal.backup.format;

/**
 * An application's consumer that follows some of the backup's logs.
 *
 * @param id differs between two registrations of one name
 * @param principal its owner, or empty
 * @param absenceMillis a time at which it was not yet registered, or 0 if none is known
 */
public record StoredConsumer(
    long id,
    String name,
    String logPrefix,
    String principal,
    boolean isExpired,
    long absenceMillis) {
  public boolean holdsLog(String logName) {
    return !isExpired && logName.startsWith(logPrefix);
  }

  static StoredConsumer decode(Decoder input) {
    return new StoredConsumer(
        input.readLong(),
        input.readString(),
        input.readString(),
        input.readString(),
        input.readBoolean(),
        input.readLong());
  }

  void encode(Encoder output) {
    output
        .writeLong(id)
        .writeString(name)
        .writeString(logPrefix)
        .writeString(principal)
        .writeBoolean(isExpired)
        .writeLong(absenceMillis);
  }
}
