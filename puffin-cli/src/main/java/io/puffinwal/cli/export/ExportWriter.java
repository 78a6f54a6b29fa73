package io.puffinwal.cli.export;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Writes an export. One that stops before {@link #writeTrailer} cannot be verified. */
public final class ExportWriter {
  private final OutputStream output;
  private final ExportDigest digest = new ExportDigest();

  public ExportWriter(OutputStream output) {
    this.output = output;
  }

  /** Throws {@link UncheckedIOException} if the output fails. */
  public void writeLine(ExportLine line) {
    try {
      byte[] json = ExportJson.encodeLine(line);
      digest.addLine(json);
      output.write(json);
      output.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the export and flushes the output. */
  public void writeTrailer() throws IOException {
    writeLine(digest.computeTrailer());
    output.flush();
  }
}
