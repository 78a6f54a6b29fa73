package io.puffinwal.cli.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;

/** How a record is represented as one line of stdin or stdout. */
enum RecordEncoding {
  /** The line's bytes are the record, with no character set conversion. */
  TEXT,
  BASE64,
  HEX;

  /** The form that shell completion offers. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the record in {@code line}, or throws {@link IllegalArgumentException}. */
  byte[] decodeLine(byte[] line) {
    return switch (this) {
      case TEXT -> line;
      case BASE64 -> Base64.getDecoder().decode(new String(line, US_ASCII).strip());
      case HEX -> HexFormat.of().parseHex(new String(line, US_ASCII).strip());
    };
  }

  byte[] encodeRecord(byte[] payload) {
    return switch (this) {
      case TEXT -> payload;
      case BASE64 -> Base64.getEncoder().encode(payload);
      case HEX -> HexFormat.of().formatHex(payload).getBytes(US_ASCII);
    };
  }
}
