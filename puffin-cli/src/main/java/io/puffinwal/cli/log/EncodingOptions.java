package io.puffinwal.cli.log;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --encoding} flag of {@code log append} and {@code log read}. */
final class EncodingOptions {
  @Option(
      names = "--encoding",
      paramLabel = "text|base64|hex",
      description =
          "How a line represents a record. Use base64 or hex for records that contain line feeds."
              + " Default: text, the bytes as they are, except that a read refuses such a record.")
  private @Nullable RecordEncoding encoding;

  RecordEncoding getEncoding() {
    return encoding == null ? RecordEncoding.TEXT : encoding;
  }

  /** Returns true if {@code payload} contains a line feed, and the user has chosen no encoding. */
  boolean isAmbiguous(byte[] payload) {
    if (encoding == null) {
      for (byte value : payload) {
        if (value == '\n') {
          return true;
        }
      }
    }
    return false;
  }
}
