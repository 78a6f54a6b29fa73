package io.puffinwal.simulation.server;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Generates and mutates messages by their record components, so a new message or field is covered
 * without a change here. Its methods throw if a constructor refuses the values.
 */
final class MessageGenerator {
  private static final long[] LARGE_VALUES = {
    99, Integer.MAX_VALUE, 1L << 32, 1L << 60, Long.MAX_VALUE, -1
  };
  private static final List<String> STRINGS =
      List.of("", "a0", "b0", "c0", "a", "ledger/1", "\0", "x:1");

  private final RandomGenerator random;

  MessageGenerator(RandomGenerator random) {
    this.random = random;
  }

  Message generateMessage(MessageType type) throws ReflectiveOperationException {
    StringBuilder name = new StringBuilder(Message.class.getPackageName()).append('.');
    for (String word : type.name().split("_", -1)) {
      name.append(word.charAt(0)).append(word.substring(1).toLowerCase(Locale.ROOT));
    }
    return (Message) generateValue(Class.forName(name.toString()));
  }

  /** Returns a copy of {@code message} in which one value differs. */
  Message mutateMessage(Message message) throws ReflectiveOperationException {
    return (Message) mutateValue(message, message.getClass());
  }

  QuorumLogId generateId() {
    LogName name = LogName.of("ledger/" + random.nextInt(2));
    return random.nextInt(4) == 0
        ? QuorumLogId.ofMetadataLog(name, ScriptedCluster.PARTITION_COUNT)
        : new QuorumLogId(name, random.nextInt(3), random.nextInt(3), random.nextInt(3));
  }

  private Object mutateValue(Object value, Type type) throws ReflectiveOperationException {
    if (value instanceof List<?> list && !list.isEmpty() && random.nextInt(4) > 0) {
      List<Object> copy = new ArrayList<>(list);
      int index = random.nextInt(copy.size());
      copy.set(index, mutateValue(copy.get(index), getTypeArgument(type, 0)));
      return copy;
    }
    if (!(value instanceof Record) || value instanceof RecordBatch) {
      return generateValue(type);
    }
    RecordComponent[] components = value.getClass().getRecordComponents();
    int mutatedIndex = random.nextInt(components.length);
    Object[] values = new Object[components.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = components[index].getAccessor().invoke(value);
    }
    values[mutatedIndex] =
        mutateValue(values[mutatedIndex], components[mutatedIndex].getGenericType());
    return createRecord(value.getClass(), values);
  }

  private Object generateValue(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      List<Object> items = new ArrayList<>();
      for (int count = random.nextInt(4); count > 0; count--) {
        items.add(generateValue(getTypeArgument(type, 0)));
      }
      return generic.getRawType() == Map.class ? Map.of() : items;
    }
    Class<?> target = (Class<?>) type;
    if (target == long.class || target == Long.class) {
      return generateNumber();
    } else if (target == int.class || target == Integer.class) {
      return (int) Math.min(generateNumber(), Integer.MAX_VALUE);
    } else if (target == boolean.class || target == Boolean.class) {
      return random.nextBoolean();
    } else if (target == String.class) {
      return STRINGS.get(random.nextInt(STRINGS.size()));
    } else if (target == byte[].class) {
      return new byte[random.nextInt(3) * 4];
    } else if (target == long[].class) {
      return random.longs(random.nextInt(3)).toArray();
    } else if (target == UUID.class) {
      return new UUID(0, random.nextInt(2));
    } else if (target == LogName.class) {
      return generateId().name();
    } else if (target == QuorumLogId.class) {
      return generateId();
    } else if (target == Position.class) {
      return new Position(generateNumber(), generateNumber());
    } else if (target == RecordBatch.class) {
      return RecordBatch.create(
          generateId(), generateNumber(), Collections.nCopies(random.nextInt(3), new byte[4]));
    } else if (target.isEnum()) {
      List<?> constants = List.of(target.getEnumConstants());
      return constants.get(random.nextInt(constants.size()));
    } else if (target.isInterface()) {
      List<MessageType> types = List.of(MessageType.values());
      return generateMessage(types.get(random.nextInt(types.size())));
    } else if (!target.isRecord()) {
      throw new InstantiationException("No generator for " + target);
    }
    List<Object> values = new ArrayList<>();
    for (RecordComponent component : target.getRecordComponents()) {
      values.add(generateValue(component.getGenericType()));
    }
    return createRecord(target, values.toArray());
  }

  private long generateNumber() {
    return random.nextInt(5) == 0
        ? LARGE_VALUES[random.nextInt(LARGE_VALUES.length)]
        : random.nextInt(4);
  }

  private static Type getTypeArgument(Type type, int index) {
    return ((ParameterizedType) type).getActualTypeArguments()[index];
  }

  private static Object createRecord(Class<?> type, Object[] values)
      throws ReflectiveOperationException {
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
    return constructor.newInstance(values);
  }
}
