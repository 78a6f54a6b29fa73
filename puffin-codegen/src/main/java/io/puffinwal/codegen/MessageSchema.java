package io.puffinwal.codegen;

import java.util.List;
import javax.lang.model.element.TypeElement;

/**
 * The validated content of the message records.
 *
 * @param records every record with a generated codec, nested ones included
 * @param enums every enum that one of their fields uses
 */
record MessageSchema(
    String packageName,
    List<MessageType> messageTypes,
    List<RecordType> records,
    List<TypeElement> enums) {
  /** One constant of the message table, and the class that has its name. */
  record MessageType(String constant, TypeElement element, boolean isHandWritten) {}

  record RecordType(TypeElement element, List<Field> fields) {}

  /**
   * One record component.
   *
   * @param javaType the qualified type of the value, or of an element if {@code isRepeated}
   */
  record Field(
      String name,
      int number,
      Encoding encoding,
      String javaType,
      boolean isRepeated,
      boolean isNullable) {
    int getTag() {
      return number << 3 | encoding.wireType;
    }
  }

  /**
   * How one value is written and read. In the templates, argument 1 is the value, 2 its Java type
   * and 3 that type's flat name.
   */
  enum Encoding {
    LONG("uint64", 0, "0", "Wire.writeVarLong(out, %1$s)", "Wire.readVarLong(in)"),
    FIXED_LONG("sfixed64", 1, "0", "out.writeLongLE(%1$s)", "in.readLongLE()"),
    INT("uint32", 0, "0", "Wire.writeVarLong(out, %1$s)", "Wire.readVarInt(in)"),
    FIXED_INT("sfixed32", 5, "0", "out.writeIntLE(%1$s)", "in.readIntLE()"),
    BOOLEAN("bool", 0, "false", "out.writeBoolean(%1$s)", "Wire.readVarLong(in) != 0"),
    STRING("string", 2, "\"\"", "Wire.writeString(out, %1$s)", "Wire.readString(in)"),
    BYTES("bytes", 2, "new byte[0]", "Wire.writeBytes(out, %1$s)", "Wire.readBytes(in)"),
    ENUM("%3$s.Value", 0, "null", "Wire.writeEnum(out, %1$s)", "Wire.readEnum(in, VALUES_%3$s)"),
    UUID("bytes", 2, "null", "Wire.writeUuid(out, %1$s)", "Wire.readUuid(in)"),
    /** A type with its own encoding, which the disk format shares. */
    OPAQUE("bytes", 2, "null", "%1$s.encode(out)", "%2$s.decode(in)"),
    RECORD("%3$s", 2, "null", "encode%3$s(%1$s, out)", "decode%3$s(in)");

    final String schemaType;
    final int wireType;
    final String defaultValue;
    final String writeTemplate;
    final String readTemplate;

    Encoding(
        String schemaType,
        int wireType,
        String defaultValue,
        String writeTemplate,
        String readTemplate) {
      this.schemaType = schemaType;
      this.wireType = wireType;
      this.defaultValue = defaultValue;
      this.writeTemplate = writeTemplate;
      this.readTemplate = readTemplate;
    }

    /** Returns true if the templates leave the length prefix to their caller. */
    boolean isNested() {
      return this == UUID || this == OPAQUE || this == RECORD;
    }
  }

  /** Returns {@code OuterInner} for the type {@code some.pkg.Outer.Inner}. */
  static String getFlatName(Object qualifiedName) {
    return qualifiedName.toString().replaceAll("^([a-z0-9]+\\.)*|\\.", "");
  }

  static String expandTemplate(String template, Field field, String value) {
    return template.formatted(value, field.javaType(), getFlatName(field.javaType()));
  }
}
