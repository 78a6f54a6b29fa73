package io.puffinwal.cli.log;

import picocli.CommandLine.Option;

/** The {@code --encoding} flag of {@code log append} and {@code log read}. */
final class EncodingOptions {
  @Option(
      names = "--encoding",
      paramLabel = "text|base64|hex",
      description =
          "How a line represents a record. Use base64 or hex for records that contain line feeds."
              + " Default: text, the bytes as they are.")
  RecordEncoding encoding = RecordEncoding.TEXT;
}
