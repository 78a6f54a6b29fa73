package io.puffinwal.server.config;

/** An invalid configuration. The message names the file and line or the environment variable. */
public final class ConfigException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  ConfigException(String message) {
    super(message);
  }
}
