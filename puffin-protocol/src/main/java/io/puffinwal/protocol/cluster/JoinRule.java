package io.puffinwal.protocol.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * R21: the answers that a join or barrier of one partition needs, from every node that may hold
 * later state. Joins, health and {@code trust-disks} all use this class. Immutable.
 *
 * <p>It adds two conditions to {@link Membership#hasSufficientSources}, which depend on the
 * registered nodes. See journal/whole-zone-witnesses.md.
 *
 * <ul>
 *   <li>A lost member counts as having answered only while its node is {@link NodeInfo#isGivenUp
 *       given up}. Below feature level 6, the membership does not record a later start.
 *   <li>If a quorum has no continuous source, every node of a majority of zones must answer, except
 *       the given-up ones. Such a node is a <em>zone witness</em>, and need only have stored the
 *       state that created the generation.
 * </ul>
 */
public final class JoinRule {
  private final Membership membership;
  private final Map<String, NodeInfo> nodes;

  /** {@code nodes} are the registered nodes by id, from a state at the membership's generation. */
  public JoinRule(Membership membership, Map<String, NodeInfo> nodes) {
    Membership result = membership;
    for (int zoneIndex = 0; zoneIndex < membership.members().size(); zoneIndex++) {
      Member member = membership.members().get(zoneIndex);
      NodeInfo node = nodes.get(member.nodeId());
      if (member.isGivenUp() && node != null && !node.isGivenUp()) {
        result = result.requireAnswer(zoneIndex, member.nodeId());
      }
    }
    this.membership = result;
    this.nodes = nodes;
  }

  public boolean hasSufficientAnswers(Predicate<String> hasAnswered) {
    return membership.hasSufficientSources(hasAnswered) && !lacksZoneWitnesses(hasAnswered);
  }

  /** Returns true if only the answers of zone witnesses are missing. */
  public boolean awaitsOnlyZoneWitnesses(Predicate<String> hasAnswered) {
    return membership.hasSufficientSources(hasAnswered) && lacksZoneWitnesses(hasAnswered);
  }

  /** Returns true if a join needs zone witnesses even if the whole commit set answers. */
  public boolean needsZoneWitnesses() {
    return !membership.listNodesWithoutContinuousSource(nodeId -> true).isEmpty();
  }

  /**
   * Returns the nodes that have not answered and that the join waits for. Zone witnesses are
   * included only if the answers of the awaited sources would not be sufficient without them.
   */
  public List<String> listAwaitedNodes(Predicate<String> hasAnswered) {
    List<String> sourceIds =
        membership.listUncoveredNodes(hasAnswered).stream()
            .filter(nodeId -> !hasAnswered.test(nodeId) && !membership.countsAsAnswered(nodeId))
            .toList();
    List<String> nodeIds = new ArrayList<>(sourceIds);
    listMissingZoneWitnesses(hasAnswered.or(sourceIds::contains))
        .forEach(node -> nodeIds.add(node.id()));
    return nodeIds;
  }

  /**
   * Returns the nodes of the commit set, answering or not, whose quorums lack sufficient answers.
   */
  public List<String> listUncoveredNodes(Predicate<String> hasAnswered) {
    return awaitsOnlyZoneWitnesses(hasAnswered)
        ? membership.listNodesWithoutContinuousSource(hasAnswered)
        : membership.listUncoveredNodes(hasAnswered);
  }

  boolean lacksZoneWitnesses(Predicate<String> hasAnswered) {
    return !listMissingZoneWitnesses(hasAnswered).isEmpty();
  }

  /** Returns no node if the join needs no zone witnesses, or a majority of zones is complete. */
  private List<NodeInfo> listMissingZoneWitnesses(Predicate<String> hasAnswered) {
    if (membership.listNodesWithoutContinuousSource(hasAnswered).isEmpty()) {
      return List.of();
    }
    List<NodeInfo> missingNodes =
        nodes.values().stream()
            .filter(node -> !node.isGivenUp() && !hasAnswered.test(node.id()))
            .toList();
    long incompleteZoneCount = missingNodes.stream().map(NodeInfo::zone).distinct().count();
    return incompleteZoneCount < membership.getQuorumSize() ? List.of() : missingNodes;
  }
}
