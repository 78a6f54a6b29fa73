package io.puffinwal.server.config;

import io.puffinwal.runtime.InputFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.Map;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** The content of a configuration file at one time, and the variables that override it. */
public record ConfigSource(Path file, String text, Map<String, String> environment) {
  /**
   * Reads {@code file} as UTF-8, or in the encoding of its byte order mark.
   *
   * @throws ConfigException if it cannot be read or decoded
   */
  static ConfigSource readFile(Path file, Map<String, String> environment) {
    try (Reader reader = new UnicodeReader(new ByteArrayInputStream(InputFiles.readBytes(file)))) {
      return new ConfigSource(file, reader.readAllAsString(), environment);
    } catch (CharacterCodingException e) {
      throw new ConfigException("%s is not valid YAML in UTF-8: %s".formatted(file, e));
    } catch (IllegalArgumentException e) {
      throw new ConfigException("configuration file " + e.getMessage());
    } catch (IOException e) {
      throw new ConfigException(
          "cannot read configuration file %s: %s".formatted(file, e.getClass().getSimpleName()));
    }
  }

  /** Omits {@code environment}, which may hold secrets. */
  @Override
  public String toString() {
    return file.toString();
  }
}
