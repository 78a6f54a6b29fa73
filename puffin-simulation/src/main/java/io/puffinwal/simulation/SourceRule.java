package io.puffinwal.simulation;

import io.puffinwal.protocol.cluster.CommitSet;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The sufficient answers of docs/internals/protocol.md, by enumeration of quorums. It shares no
 * logic with {@link Membership}, so a rule that waits too often does not excuse itself.
 */
record SourceRule(Membership membership, Map<String, NodeInfo> nodes, Set<String> downNodeIds) {
  boolean hasSufficientAnswers() {
    long voterCount =
        membership.members().stream()
            .filter(member -> member.isVoter() && !downNodeIds.contains(member.nodeId()))
            .count();
    return voterCount >= getQuorumSize() || (coversQuorums(List.of()) && hasWitnesses());
  }

  private boolean hasCompleteMajorityOfZones() {
    return nodes.values().stream().collect(Collectors.groupingBy(NodeInfo::zone)).values().stream()
            .filter(
                zone ->
                    zone.stream()
                        .allMatch(node -> !downNodeIds.contains(node.id()) || node.isGivenUp()))
            .count()
        >= getQuorumSize();
  }

  /** Checks every quorum that starts with {@code prefix}, whose entries are in zone order. */
  private boolean coversQuorums(List<CommitSet.Entry> prefix) {
    if (prefix.size() == getQuorumSize()) {
      return prefix.stream().allMatch(this::countsAsAnswered)
          && !prefix.stream().allMatch(this::isLost)
          && hasCompleteMajorityOfZones();
    }
    // A continuous node that answers covers every quorum that includes it.
    return membership.commitSet().entries().stream()
        .filter(entry -> prefix.isEmpty() || entry.zoneIndex() > prefix.getLast().zoneIndex())
        .filter(entry -> !entry.isContinuous() || downNodeIds.contains(entry.nodeId()))
        .allMatch(
            entry -> coversQuorums(Stream.concat(prefix.stream(), Stream.of(entry)).toList()));
  }

  private boolean hasWitnesses() {
    CommitSet commitSet = membership.commitSet();
    List<Long> masks = new ArrayList<>(commitSet.pendingMasks());
    masks.add(commitSet.installedMask());
    return commitSet.entries().stream().allMatch(this::countsAsAnswered)
        || (masks.stream().allMatch(mask -> countWitnessZones(mask) >= getQuorumSize())
            && (membership.members().size() == 3 || excludesClones()));
  }

  /** The conditions of journal/cloned-witnesses.md. They excuse no wait with three zones. */
  private boolean excludesClones() {
    CommitSet commitSet = membership.commitSet();
    Collection<List<CommitSet.Entry>> zones =
        IntStream.range(0, commitSet.entries().size())
            .filter(index -> (commitSet.installedMask() & 1L << index) != 0)
            .mapToObj(commitSet.entries()::get)
            .collect(Collectors.groupingBy(CommitSet.Entry::zoneIndex))
            .values();
    Predicate<CommitSet.Entry> isContinuous =
        entry -> entry.isContinuous() && countsAsAnswered(entry);
    long continuousCount =
        zones.stream().filter(zone -> zone.stream().allMatch(isContinuous)).count();
    long silentCount = zones.size() - countWitnessZones(commitSet.installedMask());
    return zones.stream().flatMap(List::stream).allMatch(this::countsAsAnswered)
        || zones.stream().filter(zone -> zone.stream().anyMatch(isContinuous)).count()
            >= getQuorumSize()
        || 2 * continuousCount > zones.size()
        || 2 * (continuousCount - silentCount) >= getQuorumSize();
  }

  private long countWitnessZones(long mask) {
    List<CommitSet.Entry> entries = membership.commitSet().entries();
    return IntStream.range(0, entries.size())
        .filter(index -> (mask & 1L << index) != 0 && countsAsAnswered(entries.get(index)))
        .map(index -> entries.get(index).zoneIndex())
        .distinct()
        .count();
  }

  private boolean countsAsAnswered(CommitSet.Entry entry) {
    return !downNodeIds.contains(entry.nodeId())
        || (isLost(entry)
            && membership.members().get(entry.zoneIndex()).isGivenUp()
            && Objects.requireNonNull(nodes.get(entry.nodeId())).isGivenUp())
        || entry.isLost();
  }

  private boolean isLost(CommitSet.Entry entry) {
    Member member = membership.members().get(entry.zoneIndex());
    return member.isLost() && member.nodeId().equals(entry.nodeId()) && !entry.isContinuous();
  }

  private int getQuorumSize() {
    return membership.members().size() / 2 + 1;
  }
}
