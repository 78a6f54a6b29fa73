package io.puffinwal.codegen;

import static io.puffinwal.codegen.MessageSchema.expandTemplate;
import static io.puffinwal.codegen.MessageSchema.getFlatName;

import io.puffinwal.codegen.MessageSchema.Field;
import io.puffinwal.codegen.MessageSchema.MessageType;
import io.puffinwal.codegen.MessageSchema.RecordType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Generates the source of the codec: straight-line code without reflection or lambdas. */
final class CodecWriter {
  static final String CLASS_NAME = "MessageCodec";

  private CodecWriter() {}

  static String generateSource(MessageSchema schema) {
    return """
    package %s;

    import io.netty.buffer.ByteBuf;
    import io.puffinwal.protocol.Wire;

    @javax.annotation.processing.Generated("%s")
    final class %s {
    %s
      static MessageType getType(Message message) {
        return switch (message.getClass().getSimpleName()) {
    %s      default -> throw new IllegalArgumentException("Not in MessageType: " + message.getClass());
        };
      }

      static void encodeMessage(Message message, ByteBuf out) {
        switch (message.getType()) {
    %s    }
      }

      static Message decodeMessage(MessageType type, ByteBuf in) {
        return switch (type) {
    %s    };
      }
    %s%s}
    """
        .formatted(
            schema.packageName(),
            MessageProcessor.class.getName(),
            CLASS_NAME,
            joinAll(
                schema.enums(),
                element ->
                    "  private static final %1$s[] VALUES_%2$s = %1$s.values();\n"
                        .formatted(element, getFlatName(element))),
            joinAll(
                schema.messageTypes(),
                type ->
                    "      case \"%s\" -> MessageType.%s;\n"
                        .formatted(type.element().getSimpleName(), type.constant())),
            joinAll(schema.messageTypes(), CodecWriter::generateEncodeCase),
            joinAll(schema.messageTypes(), CodecWriter::generateDecodeCase),
            joinAll(schema.records(), CodecWriter::generateEncoder),
            joinAll(schema.records(), CodecWriter::generateDecoder));
  }

  private static String generateEncodeCase(MessageType type) {
    String call =
        type.isHandWritten() ? "((%2$s) message).encode(out)" : "encode%2$s((%2$s) message, out)";
    return ("      case %1$s -> " + call + ";\n")
        .formatted(type.constant(), type.element().getSimpleName());
  }

  private static String generateDecodeCase(MessageType type) {
    String call = type.isHandWritten() ? "%2$s.decode(in)" : "decode%2$s(in)";
    return ("      case %1$s -> " + call + ";\n")
        .formatted(type.constant(), type.element().getSimpleName());
  }

  private static String generateEncoder(RecordType type) {
    return "\n  static void encode%s(%s value, ByteBuf out) {\n%s  }\n"
        .formatted(
            getFlatName(type.element()),
            type.element(),
            joinAll(type.fields(), CodecWriter::generateFieldWrite));
  }

  private static String generateFieldWrite(Field field) {
    String accessor = "value.%s()".formatted(field.name());
    String write =
        expandTemplate(field.encoding().writeTemplate, field, field.isRepeated() ? "e" : accessor);
    if (field.encoding().isNested()) {
      write =
          "int start = Fields.startWrite(out); %s; Fields.endWrite(out, start)".formatted(write);
    }
    String header =
        field.isRepeated()
            ? "for (var e : %s) ".formatted(accessor)
            : field.isNullable() ? "if (%s != null) ".formatted(accessor) : "";
    return "    %s{ Wire.writeVarLong(out, %d); %s; }\n".formatted(header, field.getTag(), write);
  }

  private static String generateDecoder(RecordType type) {
    return """

      static %1$s decode%2$s(ByteBuf in) {
    %3$s    while (in.isReadable()) {
          int tag = Wire.readVarInt(in);
          switch (tag) {
    %4$s        default -> Fields.skipField(in, tag);
          }
        }
        return new %1$s(%5$s);
      }
    """
        .formatted(
            type.element(),
            getFlatName(type.element()),
            joinAll(type.fields(), CodecWriter::generateVariable),
            joinAll(type.fields(), CodecWriter::generateFieldRead),
            type.fields().stream()
                .map(CodecWriter::generateArgument)
                .collect(Collectors.joining(", ")));
  }

  private static String generateVariable(Field field) {
    if (field.isRepeated()) {
      return "    var f%d = new java.util.ArrayList<%s>();\n"
          .formatted(field.number(), field.javaType());
    }
    String initialValue = field.isNullable() ? "null" : field.encoding().defaultValue;
    return "    %s f%d = %s;\n".formatted(field.javaType(), field.number(), initialValue);
  }

  private static String generateFieldRead(Field field) {
    String read =
        (field.isRepeated() ? "f%d.add(%s)" : "f%d = %s")
            .formatted(field.number(), expandTemplate(field.encoding().readTemplate, field, ""));
    if (field.encoding().isNested()) {
      read = "int end = Fields.startRead(in); %s; Fields.endRead(in, end)".formatted(read);
    }
    return "        case %d -> { %s; }\n".formatted(field.getTag(), read);
  }

  private static String generateArgument(Field field) {
    if (field.isRepeated()) {
      return "java.util.Collections.unmodifiableList(f%d)".formatted(field.number());
    }
    return field.isNullable() || !field.encoding().defaultValue.equals("null")
        ? "f" + field.number()
        : "Fields.requireField(f%d, \"%s\")".formatted(field.number(), field.name());
  }

  private static <T> String joinAll(List<T> values, Function<T, String> generator) {
    return values.stream().map(generator).collect(Collectors.joining());
  }
}
