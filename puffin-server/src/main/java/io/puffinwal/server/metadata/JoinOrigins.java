package io.puffinwal.server.metadata;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.server.metadata.Lineage.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * R23: for each partition, the write that created the generation at which its last join ran. A
 * history that includes that write covers the join, even if it lacks the join's completion (R21).
 * Unlike member ids, two histories cannot both assign one write. See
 * journal/cursors-after-a-lossless-fork.md. Immutable.
 *
 * <p>Invariant: each write is the true origin or descends from it, so an inexact one can only cause
 * a needless conflict. Below feature level 6 nothing is stored, and every partition has the last
 * join of the whole cluster.
 *
 * <pre>
 * origins = list(write)  (joinIndex generationIndex)*     one pair per selected partition
 * </pre>
 */
public record JoinOrigins(List<Entry> entries) {
  /** Bounds the encoded size. */
  public static final int MAX_WRITE_COUNT = 1024;

  /**
   * The origins of one partition.
   *
   * @param generationOrigin created the current generation. It equals {@code joinOrigin} while no
   *     zone is vacant, because that generation permits no join
   */
  public record Entry(Write joinOrigin, Write generationOrigin) {
    private static Entry create(Membership membership, Write joinOrigin, Write generationOrigin) {
      boolean hasVacancy = membership.countVoters() < membership.members().size();
      return new Entry(joinOrigin, hasVacancy ? generationOrigin : joinOrigin);
    }
  }

  public JoinOrigins {
    entries = List.copyOf(entries);
  }

  /** Returns true if the feature level of {@code state} stores the origins. */
  private static boolean areStored(ClusterState state) {
    return state.featureLevel() >= Release.RELEASE_040_FEATURE_LEVEL;
  }

  /** Returns the origins that follow from {@code lineage} alone. */
  static JoinOrigins createUniform(ClusterState state, Lineage lineage) {
    return new JoinOrigins(
        Collections.nCopies(
            state.partitions().size(), new Entry(lineage.lastJoin(), lineage.getLastWrite())));
  }

  /** Returns the origins of {@code rebuilt}, which merges {@code heads}. */
  static JoinOrigins createRebuilt(
      ClusterState rebuilt, Lineage lineage, List<StoredClusterState> heads) {
    if (!areStored(rebuilt)) {
      return createUniform(rebuilt, lineage);
    }
    Write write = lineage.getLastWrite();
    List<Optional<Write>> joinOrigins = findLastJoinOrigins(heads);
    return new JoinOrigins(
            IntStream.range(0, joinOrigins.size())
                .mapToObj(
                    partition ->
                        Entry.create(
                            rebuilt.getMembership(partition),
                            joinOrigins.get(partition).orElse(write),
                            write))
                .toList())
        .limitWriteCount(lineage);
  }

  /** Returns the partitions in which no history of {@code heads} covers the joins of all others. */
  public static List<Integer> listRivalPartitions(List<StoredClusterState> heads) {
    List<Optional<Write>> joinOrigins = findLastJoinOrigins(heads);
    return IntStream.range(0, joinOrigins.size())
        .filter(partition -> joinOrigins.get(partition).isEmpty())
        .boxed()
        .toList();
  }

  /** Returns, by partition, the join origin of a head that covers the joins of all others. */
  private static List<Optional<Write>> findLastJoinOrigins(List<StoredClusterState> heads) {
    // Most partitions share their origins, and a comparison scans the lineages.
    Map<List<Write>, Optional<Write>> resultByOrigins = new HashMap<>();
    return IntStream.range(0, heads.getFirst().state().partitions().size())
        .mapToObj(
            partition ->
                resultByOrigins.computeIfAbsent(
                    heads.stream().map(head -> getJoinOrigin(head, partition)).toList(),
                    _ -> findLastJoinOrigin(heads, partition)))
        .toList();
  }

  private static Optional<Write> findLastJoinOrigin(List<StoredClusterState> heads, int partition) {
    return heads.stream()
        .filter(head -> heads.stream().allMatch(other -> coversJoins(head, other, partition)))
        .map(head -> getJoinOrigin(head, partition))
        .max(Comparator.comparingLong(Write::version));
  }

  private static boolean coversJoins(
      StoredClusterState head, StoredClusterState other, int partition) {
    Write origin = getJoinOrigin(other, partition);
    return origin.equals(getJoinOrigin(head, partition))
        || head.lineage().includesJoins(other.lineage())
        || head.lineage().provesInclusion(origin, other.lineage());
  }

  private static Write getJoinOrigin(StoredClusterState stored, int partition) {
    return stored.joinOrigins().entries.get(partition).joinOrigin;
  }

  /** Returns the origins of {@code next}, the version after {@code state}, whose these are. */
  JoinOrigins createSuccessor(ClusterState state, ClusterState next, Lineage nextLineage) {
    if (!areStored(next)) {
      return createUniform(next, nextLineage);
    }
    Write write = nextLineage.getLastWrite();
    List<Entry> nextEntries = new ArrayList<>(entries);
    for (int partition = 0; partition < entries.size(); partition++) {
      long generation = state.getMembership(partition).generation();
      Membership membership = next.getMembership(partition);
      if (membership.generation() != generation) {
        // A member id is the generation that its join created.
        long joinGeneration = StoredClusterState.getLatestMemberId(membership) - 1;
        Entry entry = entries.get(partition);
        Write joinOrigin =
            joinGeneration < generation
                ? entry.joinOrigin
                : joinGeneration == generation ? entry.generationOrigin : write;
        nextEntries.set(partition, Entry.create(membership, joinOrigin, write));
      }
    }
    return new JoinOrigins(nextEntries);
  }

  /**
   * Returns this object if it has at most {@link #MAX_WRITE_COUNT} writes. Otherwise replaces the
   * older half by a write that descends from all of them.
   */
  JoinOrigins limitWriteCount(Lineage lineage) {
    List<Write> writes = List.copyOf(indexWrites(_ -> true).keySet());
    if (writes.size() <= MAX_WRITE_COUNT) {
      return this;
    }
    // Only the writes since the last rebuild form a chain.
    Write floor =
        writes.stream()
            .sorted(Comparator.comparingLong(Write::version))
            .skip(writes.size() - MAX_WRITE_COUNT / 2)
            .filter(write -> write.version() >= lineage.getRebuiltVersion())
            .findFirst()
            .orElse(lineage.getLastWrite());
    return new JoinOrigins(
        entries.stream()
            .map(
                entry ->
                    new Entry(
                        selectLater(entry.joinOrigin, floor),
                        selectLater(entry.generationOrigin, floor)))
            .toList());
  }

  private static Write selectLater(Write write, Write floor) {
    return write.version() < floor.version() ? floor : write;
  }

  /** Numbers the distinct writes of the selected partitions. */
  private Map<Write, Integer> indexWrites(IntPredicate isPartitionSelected) {
    Map<Write, Integer> indexByWrite = new LinkedHashMap<>();
    streamWrites(isPartitionSelected)
        .forEach(write -> indexByWrite.putIfAbsent(write, indexByWrite.size()));
    return indexByWrite;
  }

  private Stream<Write> streamWrites(IntPredicate isPartitionSelected) {
    return IntStream.range(0, entries.size())
        .filter(isPartitionSelected)
        .mapToObj(entries::get)
        .mapMulti(
            (entry, writes) -> {
              writes.accept(entry.joinOrigin);
              writes.accept(entry.generationOrigin);
            });
  }

  /** Writes the entries of the selected partitions, or nothing below feature level 6. */
  void encode(ClusterState state, IntPredicate isPartitionSelected, ByteBuf out) {
    if (areStored(state)) {
      Map<Write, Integer> indexByWrite = indexWrites(isPartitionSelected);
      Wire.writeList(out, indexByWrite.keySet(), Write::encode);
      streamWrites(isPartitionSelected)
          .forEach(
              write -> Wire.writeVarLong(out, Objects.requireNonNull(indexByWrite.get(write))));
    }
  }

  /** Reads the output of {@link #encode} for all partitions. */
  static JoinOrigins decode(ClusterState state, Lineage lineage, ByteBuf in) {
    return createUniform(state, lineage).applyChanges(state, lineage, _ -> true, in);
  }

  /** Returns the origins of {@code next}, given the output of its {@link #encode}. */
  JoinOrigins applyChanges(
      ClusterState next, Lineage nextLineage, IntPredicate isPartitionSelected, ByteBuf in) {
    if (!areStored(next)) {
      return createUniform(next, nextLineage);
    }
    List<Write> writes = Wire.readList(in, Write::decode);
    List<Entry> nextEntries = new ArrayList<>(entries);
    for (int partition = 0; partition < entries.size(); partition++) {
      if (isPartitionSelected.test(partition)) {
        nextEntries.set(
            partition, new Entry(writes.get(Wire.readVarInt(in)), writes.get(Wire.readVarInt(in))));
      }
    }
    return new JoinOrigins(nextEntries);
  }
}
