package io.puffinwal.simulation.scenario;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Measures what a client holds, independently of its own accounting: it follows the references of
 * the client's classes and of collections, and so stops at the simulator's classes.
 */
final class ClientHeap {
  private static final ClassValue<List<Field>> REFERENCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          if (type.getName().startsWith("io.puffinwal.client.")) {
            fields.addAll(get(type.getSuperclass()));
            Arrays.stream(type.getDeclaredFields())
                .filter(field -> !field.getType().isPrimitive())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .forEach(fields::add);
          }
          return fields;
        }
      };

  private ClientHeap() {}

  /** Returns the total length of the byte arrays that {@code roots} reference. */
  static long sumArrayBytes(Object... roots) {
    return listObjects(byte[].class, roots).stream().mapToLong(array -> array.length).sum();
  }

  /** Returns the total capacity of the buffers that {@code roots} reference. */
  static long sumBufferBytes(Object... roots) {
    return listObjects(ByteBuf.class, roots).stream()
        .filter(buffer -> buffer.refCnt() > 0)
        .mapToLong(ByteBuf::capacity)
        .sum();
  }

  /** Returns the instances of {@code type} that {@code roots} reference. */
  static <T> List<T> listObjects(Class<T> type, Object... roots) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    ArrayDeque<Object> pending = new ArrayDeque<>(List.of(roots));
    Consumer<Object> addReference =
        reference -> {
          if (reference != null && visited.add(reference)) {
            pending.add(reference);
          }
        };
    while (!pending.isEmpty()) {
      switch (pending.remove()) {
        case Collection<?> collection -> collection.forEach(addReference);
        case Map<?, ?> map -> {
          map.keySet().forEach(addReference);
          map.values().forEach(addReference);
        }
        case Object[] array -> Arrays.asList(array).forEach(addReference);
        case Object object -> {
          for (Field field : REFERENCE_FIELDS.get(object.getClass())) {
            ReflectionSupport.tryToReadFieldValue(field, object).ifSuccess(addReference);
          }
        }
      }
    }
    return visited.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
