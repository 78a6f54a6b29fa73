package io.puffinwal.protocol.cluster;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * R26: the consumers of a cluster. Immutable.
 *
 * @param droppedIds the ids of the latest drops, oldest first. They distinguish a dropped consumer
 *     from one that another history has registered
 * @param isMigrated false until the registrations of format 2 have been copied from partition 0
 */
public record ConsumerRegistry(
    List<ConsumerRegistration> registrations, List<Long> droppedIds, boolean isMigrated) {
  public static final ConsumerRegistry EMPTY = new ConsumerRegistry(List.of(), List.of(), true);

  /** The registry of a cluster state of format 1 or 2. */
  public static final ConsumerRegistry UNMIGRATED =
      new ConsumerRegistry(List.of(), List.of(), false);

  private static final int MAX_DROPPED_ID_COUNT = 256;

  public ConsumerRegistry {
    registrations = List.copyOf(registrations);
    droppedIds =
        List.copyOf(
            droppedIds.subList(
                Math.max(0, droppedIds.size() - MAX_DROPPED_ID_COUNT), droppedIds.size()));
  }

  public @Nullable ConsumerRegistration findById(long consumerId) {
    return registrations.stream()
        .filter(consumer -> consumer.ids().contains(consumerId))
        .findFirst()
        .orElse(null);
  }

  /** Returns the id that the latest drop has removed, or 0. */
  public long getLastDroppedId() {
    return droppedIds.isEmpty() ? 0 : droppedIds.get(droppedIds.size() - 1);
  }

  /** Returns true while a metadata log may lack a cursor that a consumer stored in format 2. */
  public boolean hasUnmigratedCursors() {
    return registrations.stream().anyMatch(consumer -> consumer.format2Id() != 0);
  }

  /** Format 2 and forked histories can have several, with different prefixes. */
  public List<ConsumerRegistration> listByName(String name) {
    return registrations.stream().filter(consumer -> consumer.name().name().equals(name)).toList();
  }

  public List<ConsumerRegistration> listByLog(LogName log) {
    return registrations.stream().filter(consumer -> consumer.holdsLog(log)).toList();
  }

  /** Adds {@code consumer}, or replaces its earlier revision. */
  public ConsumerRegistry putConsumer(ConsumerRegistration consumer) {
    return new ConsumerRegistry(
        Stream.concat(streamOthers(consumer), Stream.of(consumer)).toList(),
        droppedIds,
        isMigrated);
  }

  public ConsumerRegistry dropConsumer(ConsumerRegistration consumer) {
    return new ConsumerRegistry(
        streamOthers(consumer).toList(),
        Stream.concat(droppedIds.stream(), consumer.ids().stream()).toList(),
        isMigrated);
  }

  /** Drops the consumer {@code consumerId}, if any, and marks its name under {@code newId}. */
  public ConsumerRegistry expireConsumer(long consumerId, long newId) {
    ConsumerRegistration consumer = findById(consumerId);
    return consumer == null
        ? this
        : dropConsumer(consumer)
            .putConsumer(
                ConsumerRegistration.createExpired(newId, consumer.name(), consumer.principal()));
  }

  /**
   * R26: replaces the ids of each consumer, because its cursors may count the records of a history
   * that was given up. Running instances fail, and an open starts at the first stored records. It
   * has no effect until the registry is migrated.
   *
   * @param stateVersion makes the new ids differ from those of every other reset
   */
  public ConsumerRegistry resetCursors(long stateVersion) {
    return resetCursors(stateVersion, consumer -> true);
  }

  /** The same, for the consumers that match {@code filter}. */
  public ConsumerRegistry resetCursors(long stateVersion, Predicate<ConsumerRegistration> filter) {
    if (!isMigrated) {
      return this;
    }
    List<ConsumerRegistration> newRegistrations = new ArrayList<>();
    List<Long> newDroppedIds = new ArrayList<>(droppedIds);
    for (ConsumerRegistration consumer : registrations) {
      if (consumer.isExpired() || !filter.test(consumer)) {
        newRegistrations.add(consumer);
        continue;
      }
      long newId = Wire.mixBits(Wire.mixBits(stateVersion) + consumer.getId()) >>> 1 | 1;
      newDroppedIds.addAll(consumer.ids());
      newRegistrations.add(
          new ConsumerRegistration(
              List.of(newId),
              consumer.name(),
              consumer.principal(),
              0,
              false,
              false,
              0,
              consumer.flags()));
    }
    return new ConsumerRegistry(newRegistrations, newDroppedIds, isMigrated);
  }

  public List<ConsumerRegistration> listExpired(String name) {
    return listByName(name).stream().filter(ConsumerRegistration::isExpired).toList();
  }

  private Stream<ConsumerRegistration> streamOthers(ConsumerRegistration consumer) {
    return registrations.stream().filter(other -> other.getId() != consumer.getId());
  }

  /** Returns the consumers of both histories that neither has dropped. */
  public ConsumerRegistry mergeFork(ConsumerRegistry other) {
    List<Long> mergedDroppedIds =
        Stream.concat(droppedIds.stream(), other.droppedIds.stream()).distinct().toList();
    Map<ConsumerName, ConsumerRegistration> byName = new LinkedHashMap<>();
    Stream.concat(registrations.stream(), other.registrations.stream())
        .filter(consumer -> Collections.disjoint(consumer.ids(), mergedDroppedIds))
        .forEach(
            consumer -> byName.merge(consumer.name(), consumer, ConsumerRegistration::mergeFork));
    return new ConsumerRegistry(
        List.copyOf(byName.values()), mergedDroppedIds, isMigrated || other.isMigrated);
  }

  static ConsumerRegistry decode(ByteBuf in) {
    return new ConsumerRegistry(
        Wire.readList(in, ConsumerRegistration::decode),
        Wire.readList(in, Wire::readVarLong),
        in.readBoolean());
  }

  public void encode(ByteBuf out) {
    Wire.writeList(out, registrations, ConsumerRegistration::encode);
    Wire.writeList(out, droppedIds, (id, buffer) -> Wire.writeVarLong(buffer, id));
    out.writeBoolean(isMigrated);
  }
}
