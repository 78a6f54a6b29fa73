package io.puffinwal.bench.load.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.runtime.InputFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads workloads from YAML. Every error names the key and, in a file, the line. */
public final class WorkloadFile {
  private static final ObjectMapper YAML =
      YAMLMapper.builder()
          .addModule(
              new SimpleModule()
                  .addDeserializer(Duration.class, new DurationParser())
                  .addSerializer(Duration.class, new DurationFormatter()))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .build();

  private WorkloadFile() {}

  /** Returns the defaults overridden by the keys in {@code file}, without checking ranges. */
  public static Workload readWorkload(Path file) {
    try {
      return YAML.readValue(
          UTF_8.newDecoder().decode(ByteBuffer.wrap(InputFiles.readBytes(file))).toString(),
          Workload.class);
    } catch (JsonProcessingException exception) {
      int line = exception.getLocation() == null ? 1 : exception.getLocation().getLineNr();
      throw new WorkloadException(
          "%s, line %d: %s".formatted(file, line, describeError(exception)));
    } catch (IOException exception) {
      throw new WorkloadException(
          "Cannot read workload file %s as UTF-8 text: %s".formatted(file, exception));
    }
  }

  /**
   * Returns a copy with a dotted {@code key}, such as {@code tailing.logFraction}, set to a YAML
   * {@code value}.
   */
  public static Workload overrideKey(Workload workload, String key, String value) {
    ObjectNode root = YAML.valueToTree(workload);
    List<String> names = List.of(key.split("\\.", -1));
    ObjectNode section = root;
    for (String name : names.subList(0, names.size() - 1)) {
      section =
          section.get(name) instanceof ObjectNode existing ? existing : section.putObject(name);
    }
    try {
      section.set(names.getLast(), YAML.readTree(value));
      return YAML.treeToValue(root, Workload.class);
    } catch (JsonProcessingException exception) {
      throw new WorkloadException(
          "--set %s=%s: %s".formatted(key, value, describeError(exception)));
    }
  }

  /** Returns every key with its effective value, for the result. */
  public static JsonNode describeWorkload(Workload workload) {
    return YAML.valueToTree(workload);
  }

  private static String describeError(JsonProcessingException exception) {
    if (!(exception instanceof JsonMappingException mapping)) {
      return exception.getOriginalMessage().strip();
    }
    if (mapping.getPath().isEmpty()) {
      return "expected one YAML document of keys and values, such as 'logs: 1000'";
    }
    String key =
        mapping.getPath().stream()
            .map(
                step ->
                    step.getFieldName() == null
                        ? "[" + step.getIndex() + "]"
                        : "." + step.getFieldName())
            .collect(Collectors.joining())
            .substring(1);
    return switch (mapping) {
      case UnrecognizedPropertyException unknown ->
          "unknown key %s; expected one of %s"
              .formatted(
                  key,
                  unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList());
      case InvalidNullException _ -> key + " has no value; give one or remove the key";
      case InvalidFormatException invalid ->
          "%s is '%s'; expected %s"
              .formatted(key, invalid.getValue(), describeType(invalid.getTargetType()));
      case MismatchedInputException mismatch when isWrongStructure(mismatch) ->
          "%s has the wrong form; expected %s"
              .formatted(key, describeType(mismatch.getTargetType()));
      default -> key + ": " + mapping.getOriginalMessage().strip();
    };
  }

  /** The same exception type also reports a missing key, with a message that is clear as it is. */
  private static boolean isWrongStructure(MismatchedInputException exception) {
    return exception.getTargetType() != null
        && exception.getOriginalMessage().startsWith("Cannot ");
  }

  private static String describeType(Class<?> type) {
    if (type == Workload.Replay.class) {
      return "none, before-append or background";
    }
    if (type == boolean.class) {
      return "true or false";
    }
    if (List.class.isAssignableFrom(type)) {
      return "a list";
    }
    if (!type.isPrimitive()) {
      return type == String.class ? "text" : "a section of keys and values";
    }
    return type == double.class ? "a number such as 0.25" : "a whole number such as 40000";
  }

  private static <T> T parseScalar(JsonParser parser, Function<String, T> converter)
      throws IOException {
    try {
      return converter.apply(parser.getText());
    } catch (IllegalArgumentException exception) {
      throw JsonMappingException.from(parser, exception.getMessage());
    }
  }

  /** Parses {@code 1KiB}. */
  static final class SizeParser extends JsonDeserializer<Long> {
    @Override
    public Long deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      return parseScalar(parser, Units::parseByteSize);
    }
  }

  /** Writes an exact size that {@link SizeParser} accepts. */
  static final class SizeFormatter extends JsonSerializer<Long> {
    @Override
    public void serialize(Long value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeString(value + "B");
    }
  }

  private static final class DurationParser extends JsonDeserializer<Duration> {
    @Override
    public Duration deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return parseScalar(parser, Units::parseDuration);
    }
  }

  private static final class DurationFormatter extends JsonSerializer<Duration> {
    @Override
    public void serialize(Duration value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      // Units.formatDuration rounds, and this text is parsed again.
      generator.writeString(
          BigDecimal.valueOf(value.toNanos(), 9).stripTrailingZeros().toPlainString() + "s");
    }
  }
}
