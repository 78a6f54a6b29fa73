package io.puffinwal.server.audit;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One event of the audit log; see docs/security.md.
 *
 * @param principal null if the other end is not authenticated
 * @param details immutable values, which another thread serializes
 */
public record AuditEntry(
    String event,
    @Nullable String principal,
    String address,
    String result,
    Map<String, ?> details) {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  /** Loaded on the first use, which is not on the event loop. */
  private static final class Json {
    /** No Unicode line separator or terminal control in a name reaches the file unescaped. */
    static final JsonMapper MAPPER =
        JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();
  }

  /** Returns one line of ASCII, without a line break. Lines sort by {@code time}. */
  public String formatJson(Instant time) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("time", TIME_FORMAT.format(time));
    fields.put("event", event);
    fields.put("principal", principal);
    fields.put("address", address);
    fields.put("result", result);
    fields.putAll(new TreeMap<>(details));
    try {
      return Json.MAPPER.writeValueAsString(fields);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
