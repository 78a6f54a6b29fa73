package io.puffinwal.backup;

/** A backup cannot do what was asked. The message names the cause and the remedy. */
public final class BackupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  BackupException(String message) {
    super(message);
  }
}
