package io.puffinwal.cli.log;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.console.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the output of {@code node export} line by line. */
final class ExportFile implements AutoCloseable {
  /**
   * A line with a null payload states the end sequence of a log that has no readable records.
   *
   * @param lastEpoch 0 in an export of version 0.3.0, which lacks the field
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Line(
      @Nullable String log,
      @Nullable Long sequence,
      long epoch,
      long lastEpoch,
      boolean truncated,
      boolean deleted,
      long timestampMillis,
      @JsonProperty(required = true) byte @Nullable [] payloadBase64) {}

  /**
   * The sequences [start, end) of one log, which are none if it is deleted, and its greatest epoch.
   */
  record Range(long start, long end, boolean isDeleted, long lastEpoch) {}

  private final Path path;
  private final JsonParser parser;
  private long lineNumber;

  ExportFile(Path path) throws IOException {
    this.path = path;
    parser = new ObjectMapper().createParser(path.toFile());
  }

  /** Validates the whole file, and returns the logs in its order. */
  static Map<String, Range> readRanges(Path path) throws IOException {
    Map<String, Range> ranges = new LinkedHashMap<>();
    try (ExportFile file = new ExportFile(path)) {
      String previousName = null;
      long previousTimestampMillis = 0;
      for (Line line = file.readLine(); line != null; line = file.readLine()) {
        if (line.log == null || line.sequence == null || line.sequence < 0) {
          throw file.createLineFailure("it needs a log and a sequence");
        }
        Range range = ranges.get(line.log);
        if (range == null
            ? line.deleted && line.payloadBase64 != null
            : line.deleted || range.isDeleted) {
          throw file.createLineFailure(
              "log=%s is deleted, so it must have one line without a payload".formatted(line.log));
        }
        if (range != null && (range.end != line.sequence || !line.log.equals(previousName))) {
          throw file.createLineFailure(
              "the records of log=%s are not consecutive: sequence=%d expectedSequence=%d"
                  .formatted(line.log, line.sequence, range.end));
        }
        if (line.payloadBase64 != null && line.payloadBase64.length > LogWriter.MAX_PAYLOAD_BYTES) {
          throw file.createLineFailure(
              "the payload exceeds maxBytes=" + LogWriter.MAX_PAYLOAD_BYTES);
        }
        long minTimestampMillis = range == null ? 0 : previousTimestampMillis;
        if (line.timestampMillis < minTimestampMillis) {
          throw file.createLineFailure(
              "the timestamps of log=%s decrease: timestampMillis=%d minTimestampMillis=%d"
                  .formatted(line.log, line.timestampMillis, minTimestampMillis));
        }
        previousTimestampMillis = line.timestampMillis;
        long end = line.sequence + (line.payloadBase64 == null ? 0 : 1);
        long lastEpoch = Math.max(line.epoch, line.lastEpoch);
        ranges.put(
            line.log,
            new Range(
                range == null ? line.sequence : range.start,
                end,
                line.deleted,
                Math.max(lastEpoch, range == null ? 0 : range.lastEpoch)));
        previousName = line.log;
      }
    }
    return ranges;
  }

  /** Returns the next record, with epoch 0. */
  LogRecord readRecord() throws IOException {
    for (Line line = readLine(); line != null; line = readLine()) {
      if (line.payloadBase64 != null) {
        return new LogRecord(
            Objects.requireNonNull(line.sequence), 0, line.payloadBase64, line.timestampMillis);
      }
    }
    throw new CommandException("the file changed during the import, or is a pipe: path=" + path);
  }

  /** Skips the truncated records, which the source cluster kept only for its consumers. */
  private @Nullable Line readLine() throws IOException {
    try {
      Line line;
      do {
        lineNumber++;
        line = parseLine();
      } while (line != null && line.truncated);
      return line;
    } catch (JacksonException e) {
      throw createLineFailure(e.getOriginalMessage());
    }
  }

  /** Accepts any sequence of objects and arrays of objects. Returns null at the end of the file. */
  private @Nullable Line parseLine() throws IOException {
    JsonToken token = parser.nextToken();
    while (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY) {
      token = parser.nextToken();
    }
    if (token != null && token != JsonToken.START_OBJECT) {
      throw createLineFailure("expected a JSON object, but found " + token);
    }
    return token == null ? null : parser.readValueAs(Line.class);
  }

  private CommandException createLineFailure(String reason) {
    return new CommandException(
        "record %d of %s is invalid: %s".formatted(lineNumber, path, reason));
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }
}
