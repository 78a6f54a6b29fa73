package io.puffinwal.cli.export;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.Map;

/** Converts an {@link ExportLine} to JSON and back. Thread-safe. */
final class ExportJson {
  /** The digests of existing exports depend on the bytes that this mapper writes. */
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .withConfigOverride(
              String.class,
              override -> override.setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.FAIL)))
          .build();

  private static final Map<String, Class<? extends ExportLine>> TYPES_BY_FIELD_NAME =
      Map.of(
          "header", ExportLine.Header.class,
          "consumer", ExportLine.ConsumerLine.class,
          "cursor", ExportLine.CursorLine.class,
          "problem", ExportLine.Problem.class,
          "trailer", ExportLine.Trailer.class);

  private ExportJson() {}

  /** Returns compact JSON without a line feed. */
  static byte[] encodeLine(ExportLine line) throws JsonProcessingException {
    for (var type : TYPES_BY_FIELD_NAME.entrySet()) {
      if (type.getValue().isInstance(line)) {
        return MAPPER.writeValueAsBytes(Map.of(type.getKey(), line));
      }
    }
    return MAPPER.writeValueAsBytes(line);
  }

  static ExportLine decodeLine(JsonNode object) throws JsonProcessingException {
    for (var type : TYPES_BY_FIELD_NAME.entrySet()) {
      if (object.path(type.getKey()).isObject()) {
        return MAPPER.treeToValue(object.get(type.getKey()), type.getValue());
      }
    }
    return MAPPER.treeToValue(object, ExportLine.RecordLine.class);
  }
}
