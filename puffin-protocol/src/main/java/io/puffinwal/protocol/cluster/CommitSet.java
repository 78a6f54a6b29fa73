package io.puffinwal.protocol.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * R21: the nodes that may have been in a quorum of one partition since its last barrier, also in a
 * history that the metadata store has lost. A mask has one bit per index of {@code entries}.
 * Immutable. See journal/standbys.md.
 *
 * @param entries the nodes of the installed set and of all pending sets, in zone order
 * @param installedMask the set that the last join or barrier installed
 * @param pendingMasks the sets that were proposed since, each of which a lost history may have
 *     installed. The last one is the target set
 */
public record CommitSet(List<Entry> entries, long installedMask, List<Long> pendingMasks) {
  /** No proposal adds a node to a zone that has this many. */
  static final int MAX_ZONE_ENTRY_COUNT = 4;

  static final int MAX_PENDING_SET_COUNT = 4;

  /**
   * One node.
   *
   * @param isContinuous true if no process has started on the node since it joined or was named
   * @param isLost true if the node was a given-up member (R20) when a substitute replaced it, and
   *     has not started since. Set only from feature level 6 on, and never together with {@code
   *     isContinuous}
   */
  public record Entry(int zoneIndex, String nodeId, boolean isContinuous, boolean isLost) {
    public Entry(int zoneIndex, String nodeId, boolean isContinuous) {
      this(zoneIndex, nodeId, isContinuous, false);
    }
  }

  public CommitSet {
    entries = List.copyOf(entries);
    pendingMasks = List.copyOf(pendingMasks);
  }

  /** Returns a commit set without pending sets. */
  static CommitSet createInstalled(List<Entry> entries) {
    List<Entry> ordered = new ArrayList<>(entries);
    ordered.sort(Comparator.comparingInt(Entry::zoneIndex));
    return new CommitSet(ordered, (1L << entries.size()) - 1, List.of());
  }

  public boolean containsNode(String nodeId) {
    return selectEntries(entry -> entry.nodeId.equals(nodeId)) != 0;
  }

  /** Returns true if the node has an entry, and no process has started on it since. */
  public boolean isContinuous(String nodeId) {
    return selectEntries(entry -> entry.isContinuous && entry.nodeId.equals(nodeId)) != 0;
  }

  /** Returns false if a proposal that names the node would exceed its zone's limit. */
  public boolean canNameNode(int zoneIndex, String nodeId) {
    return containsNode(nodeId)
        || Long.bitCount(selectEntries(entry -> entry.zoneIndex == zoneIndex))
            < MAX_ZONE_ENTRY_COUNT;
  }

  public List<String> listNodeIds() {
    return entries.stream().map(Entry::nodeId).toList();
  }

  /** Returns the set that a join or barrier at this generation installs. */
  public List<Entry> listTargetEntries() {
    return listEntries(getTargetMask());
  }

  public boolean hasPendingSet() {
    return !pendingMasks.isEmpty();
  }

  /** Returns the number of zones in the installed set. */
  public int countInstalledZones() {
    return countZones(installedMask);
  }

  long getTargetMask() {
    return pendingMasks.isEmpty() ? installedMask : pendingMasks.get(pendingMasks.size() - 1);
  }

  long selectEntries(Predicate<Entry> filter) {
    long mask = 0;
    for (int index = 0; index < entries.size(); index++) {
      mask |= filter.test(entries.get(index)) ? 1L << index : 0;
    }
    return mask;
  }

  List<Entry> listEntries(long mask) {
    return IntStream.range(0, entries.size())
        .filter(index -> (mask & 1L << index) != 0)
        .mapToObj(entries::get)
        .toList();
  }

  int countZones(long mask) {
    int zoneMask = 0;
    for (int index = 0; index < entries.size(); index++) {
      zoneMask |= (mask & 1L << index) != 0 ? 1 << entries.get(index).zoneIndex : 0;
    }
    return Integer.bitCount(zoneMask);
  }

  /**
   * Returns the entries of the quorums that have no continuous source, and that are unread in part
   * or lost as a whole. A quorum is one entry from each of {@code quorumSize} zones.
   */
  long findUncoveredEntries(long answeredMask, long lostMask, int quorumSize) {
    long doubtfulMask = findDoubtfulEntries(answeredMask, quorumSize);
    if ((doubtfulMask & ~answeredMask) != 0) {
      return doubtfulMask;
    }
    return countZones(lostMask) >= quorumSize ? lostMask : 0;
  }

  /** Returns the entries of the quorums in which no continuous node has answered. */
  long findDoubtfulEntries(long answeredMask, int quorumSize) {
    long doubtfulMask = getFullMask() & ~(answeredMask & selectEntries(Entry::isContinuous));
    return countZones(doubtfulMask) >= quorumSize ? doubtfulMask : 0;
  }

  /**
   * Returns the entries of the sets that lack witnesses in {@code quorumSize} zones. An
   * intersection with fewer zones needs all entries. A partition that is not initialized needs no
   * witness.
   */
  long findUnwitnessedEntries(long witnessMask, int quorumSize) {
    if (witnessMask == getFullMask() || countInstalledZones() < quorumSize) {
      return 0;
    }
    long resultMask =
        countZones(installedMask & witnessMask) < quorumSize
            ? installedMask
            : findCloneableEntries(witnessMask, quorumSize);
    for (long mask : pendingMasks) {
      if (countZones(mask & witnessMask) < quorumSize) {
        resultMask |= countZones(mask) < quorumSize ? getFullMask() : mask;
      }
    }
    return resultMask;
  }

  /**
   * A node and its clone can be witnesses in two histories. Returns the installed entries without a
   * continuous witness, unless any two such sets of witnesses share a continuous process, or nodes
   * in more zones than may be faulty. With three zones, the rule for sources implies that. See
   * journal/cloned-witnesses.md.
   */
  private long findCloneableEntries(long witnessMask, int quorumSize) {
    long continuousMask = witnessMask & selectEntries(Entry::isContinuous);
    int zoneCount = countInstalledZones();
    int continuousZoneCount = zoneCount - countZones(installedMask & ~continuousMask);
    int silentZoneCount = zoneCount - countZones(installedMask & witnessMask);
    boolean excludesClones =
        (installedMask & ~witnessMask) == 0
            || countZones(installedMask & continuousMask) >= quorumSize
            || 2 * continuousZoneCount > zoneCount
            || 2 * (continuousZoneCount - silentZoneCount) >= quorumSize;
    return excludesClones ? 0 : installedMask & ~continuousMask;
  }

  /**
   * Makes the nodes of {@code zoneIndexByNodeId} the target set. Beyond the limit, the two oldest
   * pending sets become their intersection, whose witnesses are witnesses of both.
   */
  CommitSet addPendingSet(Map<String, Integer> zoneIndexByNodeId) {
    List<Entry> added = new ArrayList<>();
    zoneIndexByNodeId.forEach((nodeId, zoneIndex) -> added.add(new Entry(zoneIndex, nodeId, true)));
    CommitSet extended = addEntries(added);
    long targetMask = extended.selectEntries(entry -> zoneIndexByNodeId.containsKey(entry.nodeId));
    List<Long> masks = new ArrayList<>(extended.pendingMasks);
    masks.removeIf(mask -> (targetMask & ~mask) == 0);
    masks.add(targetMask);
    if (masks.size() > MAX_PENDING_SET_COUNT) {
      long oldestMask = masks.remove(0);
      masks.set(0, masks.get(0) & oldestMask);
    }
    return new CommitSet(extended.entries, extended.installedMask, masks);
  }

  /** Adds those of {@code candidates} whose nodes have no entry, and changes no set. */
  CommitSet addEntries(List<Entry> candidates) {
    List<Entry> newEntries = new ArrayList<>(entries);
    candidates.stream().filter(entry -> !containsNode(entry.nodeId)).forEach(newEntries::add);
    newEntries.sort(Comparator.comparingInt(Entry::zoneIndex));
    return withEntries(newEntries);
  }

  CommitSet removeEntries(Predicate<Entry> filter) {
    return withEntries(entries.stream().filter(filter.negate()).toList());
  }

  CommitSet endContinuity(String nodeId) {
    return replaceEntries(
        entry ->
            entry.nodeId.equals(nodeId)
                ? new Entry(entry.zoneIndex, nodeId, false, entry.isLost)
                : entry);
  }

  /**
   * Sets {@link Entry#isLost} for the entries in {@code lostMask}, and clears it for all others.
   */
  CommitSet withLostEntries(long lostMask) {
    List<Entry> lostEntries = listEntries(lostMask);
    return replaceEntries(
        entry ->
            new Entry(
                entry.zoneIndex, entry.nodeId, entry.isContinuous, lostEntries.contains(entry)));
  }

  private CommitSet replaceEntries(UnaryOperator<Entry> change) {
    return new CommitSet(entries.stream().map(change).toList(), installedMask, pendingMasks);
  }

  /** See {@link Membership#equals}. */
  @Override
  public boolean equals(@Nullable Object other) {
    if (!(other instanceof CommitSet set
        && installedMask == set.installedMask
        && pendingMasks.equals(set.pendingMasks)
        && entries.size() == set.entries.size())) {
      return false;
    }
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      Entry otherEntry = set.entries.get(index);
      if (!entry.nodeId.equals(otherEntry.nodeId)
          || entry.isContinuous != otherEntry.isContinuous
          || entry.isLost != otherEntry.isLost) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(addToHash(0));
  }

  long addToHash(long initialHash) {
    long hash = Membership.mixHash(initialHash, installedMask);
    for (Entry entry : entries) {
      hash =
          Membership.mixHash(
              hash, (long) entry.nodeId.hashCode() << 1 | (entry.isContinuous ? 1 : 0));
      hash = entry.isLost ? Membership.mixHash(hash, 1) : hash;
    }
    return Membership.mixHash(hash, pendingMasks.hashCode());
  }

  private long getFullMask() {
    return (1L << entries.size()) - 1;
  }

  private CommitSet withEntries(List<Entry> newEntries) {
    var reordered = new CommitSet(newEntries, 0, List.of());
    return new CommitSet(
        newEntries,
        translateMask(installedMask, reordered),
        pendingMasks.stream().map(mask -> translateMask(mask, reordered)).toList());
  }

  private long translateMask(long mask, CommitSet destination) {
    return destination.selectEntries(
        entry -> (mask & selectEntries(own -> own.nodeId.equals(entry.nodeId))) != 0);
  }
}
