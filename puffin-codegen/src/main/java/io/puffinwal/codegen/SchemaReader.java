package io.puffinwal.codegen;

import io.puffinwal.codegen.MessageSchema.Encoding;
import io.puffinwal.codegen.MessageSchema.Field;
import io.puffinwal.codegen.MessageSchema.MessageType;
import io.puffinwal.codegen.MessageSchema.RecordType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.RecordComponentElement;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeKind;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;

/** Reads the {@link MessageSchema} from the message table and the records that it names. */
final class SchemaReader {
  /** A declaration that has no valid encoding. */
  static final class SchemaException extends RuntimeException {
    SchemaException(Element element, String message) {
      super("%s: element=%s.%s".formatted(message, element.getEnclosingElement(), element));
    }
  }

  private final Elements elements;
  private final Map<TypeElement, RecordType> records = new LinkedHashMap<>();
  private final Set<TypeElement> enums = new LinkedHashSet<>();

  SchemaReader(Elements elements) {
    this.elements = elements;
  }

  MessageSchema readSchema(Element table) {
    String packageName = elements.getPackageOf(table).getQualifiedName().toString();
    List<MessageType> messageTypes = new ArrayList<>();
    for (Element constant : table.getEnclosedElements()) {
      if (constant.getKind() == ElementKind.ENUM_CONSTANT) {
        String className = packageName + "." + convertToCamelCase(constant.toString());
        TypeElement element = elements.getTypeElement(className);
        if (element == null) {
          throw new SchemaException(constant, "Message type has no class " + className);
        }
        messageTypes.add(new MessageType(constant.toString(), element, hasDecoder(element)));
        if (!hasDecoder(element)) {
          addRecord(element);
        }
      }
    }
    return new MessageSchema(
        packageName, messageTypes, List.copyOf(records.values()), List.copyOf(enums));
  }

  private void addRecord(TypeElement element) {
    if (element.getKind() != ElementKind.RECORD) {
      throw new SchemaException(element, "Type is neither a record nor has a decode method");
    }
    Map<Integer, Field> fieldByNumber = new LinkedHashMap<>();
    for (RecordComponentElement component : element.getRecordComponents()) {
      Field field = readField(component);
      if (field.number() < 1 || fieldByNumber.put(field.number(), field) != null) {
        throw new SchemaException(
            component, "Field number %d is repeated or not positive".formatted(field.number()));
      }
    }
    records.put(element, new RecordType(element, List.copyOf(fieldByNumber.values())));
  }

  private Field readField(RecordComponentElement component) {
    Map<String, Object> options = new HashMap<>();
    component.getAnnotationMirrors().stream()
        .filter(mirror -> mirror.getAnnotationType().toString().endsWith(".Field"))
        .flatMap(mirror -> mirror.getElementValues().entrySet().stream())
        .forEach(
            entry ->
                options.put(
                    entry.getKey().getSimpleName().toString(), entry.getValue().getValue()));
    if (!(options.get("value") instanceof Integer number)) {
      throw new SchemaException(component, "Record component has no @Field number");
    }
    TypeMirror type = component.asType();
    boolean isNullable = type.getAnnotationMirrors().toString().contains("Nullable");
    boolean isRepeated = getTypeName(type).equals(List.class.getName());
    if (isRepeated) {
      type = ((DeclaredType) type).getTypeArguments().getFirst();
    }
    Encoding encoding =
        selectEncoding(component, type, Boolean.TRUE.equals(options.get("isFixed")));
    return new Field(
        component.getSimpleName().toString(),
        number,
        encoding,
        getTypeName(type),
        isRepeated,
        isNullable);
  }

  private Encoding selectEncoding(Element component, TypeMirror type, boolean isFixed) {
    return switch (getTypeName(type)) {
      case "long", "java.lang.Long" -> isFixed ? Encoding.FIXED_LONG : Encoding.LONG;
      case "int", "java.lang.Integer" -> isFixed ? Encoding.FIXED_INT : Encoding.INT;
      case "boolean" -> Encoding.BOOLEAN;
      case "byte[]" -> Encoding.BYTES;
      case "java.lang.String" -> Encoding.STRING;
      case "java.util.UUID" -> Encoding.UUID;
      default -> {
        if (type.getKind() != TypeKind.DECLARED) {
          throw new SchemaException(component, "Type %s has no encoding".formatted(type));
        }
        TypeElement element = (TypeElement) ((DeclaredType) type).asElement();
        if (element.getKind() == ElementKind.ENUM) {
          enums.add(element);
          yield Encoding.ENUM;
        }
        if (hasDecoder(element)) {
          yield Encoding.OPAQUE;
        }
        addRecord(element);
        yield Encoding.RECORD;
      }
    };
  }

  /** Returns the qualified name without type arguments and annotations. */
  private static String getTypeName(TypeMirror type) {
    return type instanceof DeclaredType declared
        ? declared.asElement().toString()
        : type.toString();
  }

  private static boolean hasDecoder(TypeElement element) {
    return ElementFilter.methodsIn(element.getEnclosedElements()).stream()
        .anyMatch(method -> method.getSimpleName().contentEquals("decode"));
  }

  private static String convertToCamelCase(String constant) {
    return Arrays.stream(constant.split("_"))
        .map(word -> word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT))
        .collect(Collectors.joining());
  }
}
