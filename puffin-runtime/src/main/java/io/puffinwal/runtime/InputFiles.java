package io.puffinwal.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the small files that an operator supplies: configurations, certificates and secrets. */
public final class InputFiles {
  public static final int MAX_FILE_BYTES = 4 << 20;

  private InputFiles() {}

  /**
   * Returns the content of {@code file}, which may also be a pipe or a device.
   *
   * @throws IllegalArgumentException if it exceeds {@link #MAX_FILE_BYTES}
   */
  public static byte[] readBytes(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(
            "%s is too large: the limit is %d MiB. Check that it is the intended file"
                .formatted(file, MAX_FILE_BYTES >> 20));
      }
      return bytes;
    }
  }
}
