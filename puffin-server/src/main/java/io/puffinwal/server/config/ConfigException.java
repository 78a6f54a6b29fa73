package io.puffinwal.server.config;

/** An invalid configuration. The message names the setting and, if it has one, its source. */
public final class ConfigException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message);
  }
}
