package io.puffinwal.protocol;

/** The name of a consumer, and the prefix of the logs that it follows. */
public record ConsumerName(String name, String logPrefix) {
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

  public boolean followsLog(LogName log) {
    return log.toString().startsWith(logPrefix);
  }
}
