package io.puffinwal.cli.export;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.cli.export.ExportLine.Header;
import io.puffinwal.cli.export.ExportLine.Trailer;
import io.puffinwal.console.CommandException;
import java.io.CharConversionException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Parses the lines of an export, and compares them with its trailer. Not thread-safe. */
final class ExportReader {
  /** Records whether the parser has needed more bytes than the input has. */
  private static final class EndDetector extends FilterInputStream {
    boolean isAtEnd;

    EndDetector(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int byteCount = super.read(buffer, offset, length);
      isAtEnd = byteCount < 0;
      return byteCount;
    }
  }

  private final EndDetector input;
  private final JsonParser parser;
  private final String inputName;
  private final ExportDigest digest = new ExportDigest();
  private boolean hasLine;
  private boolean isVerified;

  /** The line of the input at which the last object started. */
  private int lineNumber;

  /** {@code inputName} appears in errors. */
  ExportReader(InputStream input, String inputName) throws IOException {
    this.input = new EndDetector(input);
    parser = ExportJson.MAPPER.createParser(this.input);
    this.inputName = inputName;
  }

  /**
   * Returns the next line other than the trailer, or null at the end of the input. It omits a line
   * inside which the input ends; such an input has no trailer.
   */
  @Nullable ExportLine readLine() throws IOException {
    try {
      JsonNode object = startObject() ? parseObject() : null;
      if (object == null && !hasLine) {
        throw new CommandException(
            inputName + " is empty. Even the export of a cluster without logs has two lines.");
      } else if (object == null) {
        return null;
      }
      ExportLine line = ExportJson.decodeLine(object);
      if (line instanceof Header header) {
        verifyHeader(header);
      } else if (line instanceof Trailer trailer) {
        verifyTrailer(trailer);
        return null;
      }
      hasLine = true;
      digest.addLine(ExportJson.MAPPER.writeValueAsBytes(object));
      return line;
    } catch (JacksonException e) {
      throw createLineFailure(
          e.getOriginalMessage() + ". The file is cut, damaged, compressed or not an export");
    }
  }

  /** After the last line, returns true if the input had a trailer, which matches it. */
  boolean isVerified() {
    return isVerified;
  }

  CommandException createLineFailure(String reason) {
    return new CommandException(
        "line %d of %s is invalid: %s.".formatted(lineNumber, inputName, reason));
  }

  /** Accepts any sequence of objects and arrays of objects. Returns false at the end. */
  private boolean startObject() throws IOException {
    JsonToken token;
    try {
      do {
        token = parser.nextToken();
      } while (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY);
    } finally {
      lineNumber = parser.currentLocation().getLineNr();
    }
    if (token != null && token != JsonToken.START_OBJECT) {
      throw createLineFailure("expected a JSON object, but found " + token);
    }
    return token != null;
  }

  /** Returns null if the input ends inside the object, and an earlier one was complete. */
  private @Nullable JsonNode parseObject() throws IOException {
    try {
      return parser.readValueAsTree();
    } catch (JacksonException | CharConversionException e) {
      if (input.isAtEnd && hasLine) {
        return null;
      }
      throw e;
    }
  }

  private void verifyHeader(Header header) {
    if (hasLine) {
      throw createLineFailure("a header must be the first line. Import each export separately");
    }
    if (header.formatVersion() < Header.FORMAT_VERSION
        || header.formatVersion() > Header.FORMAT_VERSION_WITH_FLAGS) {
      throw createLineFailure(
          "formatVersion=%d, but supportedVersion=%d. Import it with the release that exported it"
              .formatted(header.formatVersion(), Header.FORMAT_VERSION_WITH_FLAGS));
    }
  }

  private void verifyTrailer(Trailer trailer) throws IOException {
    Trailer actual = digest.computeTrailer();
    if (!actual.equals(trailer)) {
      throw new CommandException(
          "%s has changed since its export: lineCount=%d expectedLineCount=%d sha256=%s expectedSha256=%s. A value, a line or the order of fields differs. Use an intact copy, and select logs with --prefix. If the change is intended, remove the trailer and pass --accept-unverified."
              .formatted(
                  inputName,
                  actual.lineCount(),
                  trailer.lineCount(),
                  actual.sha256(),
                  trailer.sha256()));
    }
    if (startObject()) {
      throw createLineFailure("it follows the trailer. Import each export separately");
    }
    isVerified = true;
  }
}
