package io.puffinwal.server.metadata;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The version vector of a cluster state. Versions alone cannot order two states, because a restored
 * metadata store assigns them again. See journal/metadata-rollback.md. Immutable.
 *
 * <p>Invariant: the applied writes of one writer id form a chain. A writer builds only on states
 * that include its previous write, and takes a new id after a write with an unknown outcome.
 *
 * @param horizonVersion the writers of versions up to this one may no longer be listed
 * @param writes the last write of each recent writer, in version order
 * @param lastJoin the last write that completed a join, or merged histories that each had their own
 * @param gaps the versions that rebuilds have skipped. Only histories that they did not merge use
 *     them
 */
public record Lineage(long horizonVersion, List<Write> writes, Write lastJoin, List<Gap> gaps) {
  /** The lineage of a new cluster, and of a state that was stored without one. */
  static final Lineage EMPTY = new Lineage(0, List.of(), new Write(0, 0), List.of());

  /** The creation of state {@code version} by {@code writerId}. */
  public record Write(long writerId, long version) {
    static Write decode(ByteBuf in) {
      return new Write(in.readLong(), Wire.readVarLong(in));
    }

    void encode(ByteBuf out) {
      Wire.writeVarLong(out.writeLong(writerId), version);
    }
  }

  /** The versions from {@code startVersion} to before {@code rebuiltVersion}. */
  public record Gap(long startVersion, long rebuiltVersion) {
    private static Gap decode(ByteBuf in) {
      return new Gap(Wire.readVarLong(in), Wire.readVarLong(in));
    }

    private void encode(ByteBuf out) {
      Wire.writeVarLong(out, startVersion);
      Wire.writeVarLong(out, rebuiltVersion);
    }
  }

  public Lineage {
    writes = List.copyOf(writes);
    gaps = List.copyOf(gaps);
  }

  static Lineage decode(ByteBuf in) {
    return new Lineage(
        Wire.readVarLong(in),
        Wire.readList(in, Write::decode),
        Write.decode(in),
        Wire.readList(in, Gap::decode));
  }

  void encode(ByteBuf out) {
    Wire.writeVarLong(out, horizonVersion);
    Wire.writeList(out, writes, Write::encode);
    lastJoin.encode(out);
    Wire.writeList(out, gaps, Gap::encode);
  }

  /**
   * Returns the lineage of a rebuild, which descends from {@code heads} and from no other state.
   * The caller adds the rebuild's own write.
   */
  static Lineage mergeHeads(List<StoredClusterState> heads, Write rebuild) {
    List<Lineage> lineages = heads.stream().map(StoredClusterState::lineage).toList();
    long horizonVersion = lineages.stream().mapToLong(Lineage::horizonVersion).max().orElseThrow();
    List<Write> writes = new ArrayList<>();
    lineages.forEach(lineage -> writes.addAll(lineage.writes));
    writes.sort(Comparator.comparingLong(Write::version).reversed());
    Set<Long> writerIds = new HashSet<>();
    writes.removeIf(write -> write.version <= horizonVersion || !writerIds.add(write.writerId));
    List<Gap> gaps = List.of(new Gap(0, rebuild.version));
    for (StoredClusterState head : heads) {
      List<Gap> unusedRanges = new ArrayList<>(head.lineage().gaps);
      unusedRanges.add(new Gap(head.state().version() + 1, rebuild.version));
      gaps = intersectGaps(gaps, unusedRanges);
    }
    return new Lineage(
        horizonVersion, writes.reversed(), findLastJoin(lineages).orElse(rebuild), gaps);
  }

  /** Returns the last join of a history that includes the joins of all, if one does. */
  private static Optional<Write> findLastJoin(List<Lineage> lineages) {
    return lineages.stream()
        .filter(lineage -> lineages.stream().allMatch(lineage::includesJoins))
        .map(Lineage::lastJoin)
        .findFirst();
  }

  private static List<Gap> intersectGaps(List<Gap> gaps, List<Gap> otherGaps) {
    List<Gap> intersection = new ArrayList<>();
    for (Gap gap : gaps) {
      for (Gap other : otherGaps) {
        intersection.add(
            new Gap(
                Math.max(gap.startVersion, other.startVersion),
                Math.min(gap.rebuiltVersion, other.rebuiltVersion)));
      }
    }
    intersection.removeIf(gap -> gap.startVersion >= gap.rebuiltVersion);
    return intersection;
  }

  /** Returns the lineage after {@code write}, without the writers beyond {@code maxWriterCount}. */
  Lineage addWrite(Write write, boolean isJoin, int maxWriterCount) {
    List<Write> newWrites = new ArrayList<>(writes);
    newWrites.removeIf(earlier -> earlier.writerId == write.writerId);
    newWrites.add(write);
    long newHorizonVersion = horizonVersion;
    // Merged histories can each have a write at the horizon's version.
    while (newWrites.size() > maxWriterCount || newWrites.getFirst().version <= newHorizonVersion) {
      newHorizonVersion = newWrites.removeFirst().version;
    }
    return new Lineage(newHorizonVersion, newWrites, isJoin ? write : lastJoin, gaps);
  }

  /** Returns the horizon, the last join, and only the writes of {@code firstVersion} and later. */
  Lineage selectWritesFrom(long firstVersion) {
    return new Lineage(
        horizonVersion,
        writes.stream().filter(write -> write.version >= firstVersion).toList(),
        lastJoin,
        List.of());
  }

  /**
   * Returns the lineage of a descendant, of which {@code recent} has all writes after this one's.
   * None of them may be a rebuild.
   */
  Lineage addRecentWrites(Lineage recent) {
    List<Write> newWrites = new ArrayList<>(writes);
    for (Write write : recent.writes) {
      newWrites.removeIf(
          earlier ->
              earlier.writerId == write.writerId || earlier.version <= recent.horizonVersion);
    }
    newWrites.addAll(recent.writes);
    return new Lineage(recent.horizonVersion, newWrites, recent.lastJoin, gaps);
  }

  /** Returns true if this history is known to include every join of {@code other}. */
  public boolean includesJoins(Lineage other) {
    Write join = other.lastJoin;
    return join.version == 0
        || join.equals(lastJoin)
        || (join.version > horizonVersion && includesWrite(join));
  }

  /**
   * Returns true if this history is known to include {@code write}, which {@code other} includes.
   * Below the horizon, that needs a common write that descends from it.
   */
  boolean provesInclusion(Write write, Lineage other) {
    if (write.version > horizonVersion) {
      return includesWrite(write);
    }
    Map<Long, Long> versionByWriterId = new HashMap<>();
    writes.forEach(own -> versionByWriterId.put(own.writerId, own.version));
    // A rebuild merges histories with overlapping versions, so only later writes form a chain.
    long requiredVersion = Math.max(write.version, other.getRebuiltVersion());
    return write.version == 0
        || other.writes.stream()
            .anyMatch(
                last ->
                    Math.min(last.version, versionByWriterId.getOrDefault(last.writerId, 0L))
                        >= requiredVersion);
  }

  /**
   * Unlike {@link #includesWrite}, this does not assume descent below the horizon, and returns
   * false if a rebuild has followed {@code write}.
   */
  public boolean provesDescentFrom(Write write) {
    return write.version > getSupersededVersion() && includesWrite(write);
  }

  /** Returns the version of the last rebuild of this history, or 0. */
  public long getRebuiltVersion() {
    return gaps.stream().mapToLong(Gap::rebuiltVersion).max().orElse(0);
  }

  /** Returns the greatest version that is not above the horizon, or precedes the last rebuild. */
  long getSupersededVersion() {
    return Math.max(horizonVersion, getRebuiltVersion() - 1);
  }

  /** Returns true if a rebuild has assigned {@code incarnation}, which no process has. */
  public boolean isAssignedByRebuild(long incarnation) {
    return gaps.stream().anyMatch(gap -> gap.rebuiltVersion - 1 == incarnation);
  }

  /** Returns the write that created the state. */
  public Write getLastWrite() {
    return writes.isEmpty() ? new Write(0, 0) : writes.getLast();
  }

  /**
   * Returns true if the state descends from {@code write}, or that is not above the horizon and in
   * no gap.
   */
  boolean includesWrite(Write write) {
    if (write.version <= horizonVersion) {
      return gaps.stream()
          .noneMatch(
              gap -> write.version >= gap.startVersion && write.version < gap.rebuiltVersion);
    }
    return writes.reversed().stream()
        .anyMatch(last -> last.writerId == write.writerId && last.version >= write.version);
  }
}
