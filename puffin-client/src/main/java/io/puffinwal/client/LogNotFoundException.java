package io.puffinwal.client;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The log was never created or has been deleted. */
public final class LogNotFoundException extends PuffinException {
  private static final long serialVersionUID = 1;

  private final @Nullable Long deletedEndSequence;

  /** Creates the failure for {@code logName}. */
  public LogNotFoundException(String logName) {
    this(logName, null);
  }

  /** Creates the failure for a log that was deleted at {@code deletedEndSequence}, if not null. */
  public LogNotFoundException(String logName, @Nullable Long deletedEndSequence) {
    super("Log does not exist: log=" + logName, null);
    this.deletedEndSequence = deletedEndSequence;
  }

  /**
   * Returns the sequence at which a deleted log continues if it is created again. {@link
   * LogReader#getRange} reports it for every log that has existed; other calls may omit it.
   */
  public OptionalLong getDeletedEndSequence() {
    return deletedEndSequence == null ? OptionalLong.empty() : OptionalLong.of(deletedEndSequence);
  }
}
