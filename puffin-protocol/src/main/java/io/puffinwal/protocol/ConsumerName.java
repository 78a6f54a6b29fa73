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
        validateName(name) + (logPrefix.isEmpty() ? 0 : validateText("logPrefix", logPrefix));
    if (totalBytes > MAX_TOTAL_BYTES) {
      throw new IllegalArgumentException(
          "Consumer name and logPrefix must have at most %d bytes of UTF-8 together: length=%d"
              .formatted(MAX_TOTAL_BYTES, totalBytes));
    }
    return new ConsumerName(name, logPrefix);
  }

  /** Returns the bytes of a consumer's {@code name}, or throws {@link IllegalArgumentException}. */
  public static int validateName(String name) {
    return validateText("name", name);
  }

  public boolean followsLog(LogName log) {
    return log.toString().startsWith(logPrefix);
  }

  private static int validateText(String parameterName, String text) {
    try {
      return LogName.of(text).getLength();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "A consumer's %s follows the rules of a log name. %s"
              .formatted(parameterName, e.getMessage()),
          e);
    }
  }
}
