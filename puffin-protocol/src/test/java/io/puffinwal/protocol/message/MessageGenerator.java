package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Fills the components of any message at random, so a new message type needs no new test. */
final class MessageGenerator {
  private final Random random;

  MessageGenerator(Random random) {
    this.random = random;
  }

  Message generateMessage(MessageType type) throws ClassNotFoundException {
    if (type == MessageType.APPEND_FRAME) {
      return generateAppendFrame();
    }
    String className =
        Arrays.stream(type.name().split("_"))
            .map(word -> word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT))
            .collect(Collectors.joining());
    return (Message) generateValue(Class.forName(Message.class.getPackageName() + "." + className));
  }

  private AppendFrame generateAppendFrame() {
    List<RecordBatch> batches =
        generateList(0, () -> (RecordBatch) generateValue(RecordBatch.class));
    ByteBuf out = Unpooled.buffer().writeZero(AppendFrame.HEADER_BYTES);
    batches.forEach(records -> out.writeBytes(records.data().duplicate()));
    int recordBytes = out.writerIndex() - AppendFrame.HEADER_BYTES;
    for (RecordBatch records : batches) {
      long firstIndex = records.firstIndex() / 4;
      long commitEnd = Math.max(0, firstIndex - random.nextInt(64));
      AppendFrame.writeEntry(
          out,
          random.nextInt(4096),
          commitEnd,
          firstIndex,
          records.count(),
          records.getSizeBytes());
    }
    AppendFrame.finishFrame(out, 0, recordBytes, generateRecord(AppendFrame.Header.class));
    return AppendFrame.decode(out.skipBytes(Frames.HEADER_BYTES + 2));
  }

  private Object generateValue(Type type) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return generateList(0, () -> generateValue(list.getActualTypeArguments()[0]));
    }
    Class<?> valueClass = (Class<?>) type;
    if (valueClass == long.class || valueClass == Long.class) {
      return generateLong();
    } else if (valueClass == int.class || valueClass == Integer.class) {
      return random.nextInt() >>> (1 + random.nextInt(31));
    } else if (valueClass == boolean.class) {
      return random.nextBoolean();
    } else if (valueClass == byte[].class) {
      return generateBytes();
    } else if (valueClass == String.class) {
      return generateString();
    } else if (valueClass == UUID.class) {
      return new UUID(random.nextLong(), random.nextLong());
    } else if (valueClass == LogName.class) {
      return LogName.of("log" + generateString());
    } else if (valueClass == RecordBatch.class) {
      return RecordBatch.create(
          generateRecord(QuorumLogId.class),
          generateLong() / 4,
          generateList(0, this::generateBytes));
    } else if (valueClass == ReplicaState.class) {
      ReplicaState state =
          new ReplicaState(
              generateLong(),
              generateLong(),
              generateRecord(Position.class),
              generateRecord(Position.class),
              generateLong(),
              random.nextBoolean(),
              generateBytes());
      return state.isDeleted() ? ReplicaState.TOMBSTONE : state;
    } else if (valueClass == ClusterState.class) {
      return generateClusterState();
    } else if (valueClass.isEnum()) {
      return selectElement(List.of(valueClass.getEnumConstants()));
    }
    return generateRecord(valueClass);
  }

  private <T> T generateRecord(Class<T> recordClass) {
    RecordComponent[] components = recordClass.getRecordComponents();
    Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class[]::new);
    Object[] values =
        Stream.of(components).map(component -> generateValue(component.getGenericType())).toArray();
    try {
      return recordClass.getDeclaredConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot construct " + recordClass, e);
    }
  }

  private ClusterState generateClusterState() {
    List<String> zones = List.of("a", "b", "c", "d", "e").subList(0, 1 + 2 * random.nextInt(3));
    SortedMap<String, NodeInfo> nodes = new TreeMap<>();
    for (String zone : zones) {
      for (String id : List.of(zone + 1, zone + 2)) {
        NodeInfo node = generateRecord(NodeInfo.class);
        nodes.put(
            id,
            new NodeInfo(
                id, zone, node.address(), node.incarnation(), node.mode(), node.condition()));
      }
    }
    List<String> nodeIds = List.copyOf(nodes.keySet());
    Supplier<Membership> generateMembership =
        () -> {
          List<Member> members = new ArrayList<>();
          for (String zone : zones) {
            Member.State state = selectElement(List.of(Member.State.values()));
            members.add(
                new Member(zone + 1, generateLong(), state, zone + (1 + random.nextInt(2))));
          }
          return new Membership(
              generateLong(), members, generateList(0, () -> selectElement(nodeIds)));
        };
    return new ClusterState(
            new UUID(random.nextLong(), random.nextLong()),
            generateLong(),
            generateLong(),
            selectElement(nodeIds),
            zones,
            nodes,
            generateList(1, generateMembership))
        .withIsRestored(random.nextBoolean())
        .withHistoryNumber(random.nextBoolean() ? 0 : generateLong());
  }

  /** Returns a non-negative value whose encoded length is about uniform. */
  private long generateLong() {
    return random.nextLong() >>> (1 + random.nextInt(63));
  }

  private byte[] generateBytes() {
    byte[] bytes = new byte[random.nextBoolean() ? 0 : random.nextInt(300)];
    random.nextBytes(bytes);
    return bytes;
  }

  private String generateString() {
    return String.join("", generateList(0, () -> selectElement(List.of("a", "/7", "é", "🐧"))));
  }

  private <T> List<T> generateList(int minSize, Supplier<T> generator) {
    return Stream.generate(generator).limit(minSize + (long) random.nextInt(4)).toList();
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
