package io.puffinwal.codegen;

import static io.puffinwal.codegen.MessageSchema.expandTemplate;
import static io.puffinwal.codegen.MessageSchema.getFlatName;

import io.puffinwal.codegen.MessageSchema.Encoding;
import io.puffinwal.codegen.MessageSchema.Field;
import io.puffinwal.codegen.MessageSchema.RecordType;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.TypeElement;

/** Generates the Protocol Buffers schema file that describes the codec's output. */
final class SchemaFileWriter {
  static final String FILE_NAME = "messages.proto";

  private SchemaFileWriter() {}

  static String generateSource(MessageSchema schema) {
    StringBuilder out = new StringBuilder("syntax = \"proto2\";\n\npackage puffinwal;\n");
    for (RecordType type : schema.records()) {
      out.append("\nmessage %s {\n".formatted(getFlatName(type.element())));
      type.fields().forEach(field -> out.append(generateField(field)));
      out.append("}\n");
    }
    for (TypeElement type : schema.enums()) {
      // Constants are scoped by the enclosing message, and several enums share names.
      out.append("\nmessage %s {\n  enum Value {\n".formatted(getFlatName(type)));
      int number = 0;
      for (Element constant : type.getEnclosedElements()) {
        if (constant.getKind() == ElementKind.ENUM_CONSTANT) {
          out.append("    %s = %d;\n".formatted(constant, number++));
        }
      }
      out.append("  }\n}\n");
    }
    return out.toString();
  }

  private static String generateField(Field field) {
    Encoding encoding = field.encoding();
    boolean isRequired = !field.isNullable() && encoding.defaultValue.equals("null");
    return "  %s %s %s = %d;%s\n"
        .formatted(
            field.isRepeated() ? "repeated" : isRequired ? "required" : "optional",
            expandTemplate(encoding.schemaType, field, ""),
            field.name(),
            field.number(),
            encoding == Encoding.OPAQUE ? " // " + getFlatName(field.javaType()) : "");
  }
}
