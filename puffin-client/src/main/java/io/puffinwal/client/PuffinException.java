package io.puffinwal.client;

import org.jspecify.annotations.Nullable;

/** The base class of the client's failures. */
public abstract class PuffinException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Omits the stack trace, which would show only an I/O thread and is costly under overload. */
  PuffinException(String message, @Nullable Throwable cause) {
    super(message, cause, true, false);
  }
}
