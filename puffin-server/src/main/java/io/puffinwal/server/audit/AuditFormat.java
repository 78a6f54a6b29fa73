package io.puffinwal.server.audit;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Map;
import java.util.TreeMap;

/** Formats entries. It is separate from them because the test kit runs nodes without Jackson. */
public final class AuditFormat {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  /** No Unicode line separator or terminal control in a name reaches the file unescaped. */
  private static final JsonFactory JSON =
      JsonFactory.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

  private AuditFormat() {}

  /** Returns JSON in ASCII, ending with its only line break. Lines sort by {@code time}. */
  public static String formatLine(AuditEntry entry, Instant time) {
    StringWriter line = new StringWriter(256);
    try (JsonGenerator json = JSON.createGenerator(line)) {
      json.writeStartObject();
      json.writeStringField("time", TIME_FORMAT.format(time));
      json.writeStringField("event", entry.event());
      json.writeStringField("principal", entry.principal());
      json.writeStringField("address", entry.address());
      json.writeStringField("result", entry.result());
      for (Map.Entry<String, ?> detail : new TreeMap<>(entry.details()).entrySet()) {
        json.writeObjectField(detail.getKey(), detail.getValue());
      }
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return line.toString();
  }
}
