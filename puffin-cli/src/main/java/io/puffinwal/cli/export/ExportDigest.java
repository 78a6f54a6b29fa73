package io.puffinwal.cli.export;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * Computes the trailer of an export. The digest covers each line as compact JSON in UTF-8 with a
 * line feed, which is how the export writes it. A reader encodes each parsed line again, so line
 * ends, indentation and the character encoding do not matter. Not thread-safe.
 */
final class ExportDigest {
  private final MessageDigest digest;
  private long lineCount;

  ExportDigest() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  void addLine(byte[] compactJson) {
    digest.update(compactJson);
    digest.update((byte) '\n');
    lineCount++;
  }

  /** Call it once, after the last line. */
  ExportLine.Trailer computeTrailer() {
    return new ExportLine.Trailer(lineCount, HexFormat.of().formatHex(digest.digest()));
  }
}
