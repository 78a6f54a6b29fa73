package io.puffinwal.simulation.oracle;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks every change of the cluster state, and what a new voter has on disk (R17, R18). */
final class MembershipChecker {
  private record CommittedPosition(QuorumLogHistory log, Position position) {}

  private record Vacancy(int partition, String nodeId, long memberId) {}

  /**
   * A join or barrier at one of {@code exemptGenerations} may have read its sources before the
   * rebuild that recorded {@code positions}, because a restore can undo that rebuild.
   */
  private record RequiredCommits(Set<Long> exemptGenerations, List<CommittedPosition> positions) {}

  private final Oracle oracle;
  private final Map<Integer, List<QuorumLogHistory>> logsByPartition = new HashMap<>();

  /** The commit positions that were known when each member stopped voting, oldest first. */
  private final Map<Vacancy, List<RequiredCommits>> commitsByVacancy = new HashMap<>();

  /** A version has several states only after the metadata store was restored. */
  private final Map<Long, List<ClusterState>> statesByVersion = new HashMap<>();

  /** The last states of the histories that the metadata store has lost since the last rebuild. */
  private final List<ClusterState> lostHeads = new ArrayList<>();

  /** The former {@link #lostHeads}, which a delayed rebuild must exceed too. */
  private final List<ClusterState> mergedHeads = new ArrayList<>();

  /** The states before a repeated {@code cluster init}, which belong to another cluster. */
  private final Set<ClusterState> foreignStates = new HashSet<>();

  private @Nullable ClusterState state;
  long rebuiltVersion;
  boolean isStoredStateAccepted;

  MembershipChecker(Oracle oracle) {
    this.oracle = oracle;
  }

  /**
   * Returns the stored state if all nodes accept it, and otherwise the head with the greatest
   * version.
   */
  ClusterState getState() {
    ClusterState latest = Objects.requireNonNull(state);
    for (ClusterState head : lostHeads) {
      latest = !isStoredStateAccepted && head.version() > latest.version() ? head : latest;
    }
    return latest;
  }

  /** Returns the last state of each history that a process may follow, the stored one first. */
  List<ClusterState> listHeads() {
    List<ClusterState> heads = new ArrayList<>(lostHeads);
    heads.addFirst(Objects.requireNonNull(state));
    return heads;
  }

  List<ClusterState> listStates(long version) {
    return Objects.requireNonNull(statesByVersion.get(version));
  }

  void restoreState(ClusterState restored) {
    lostHeads.add(Objects.requireNonNull(state));
    lostHeads.remove(restored);
    state = restored;
    isStoredStateAccepted = false;
    // No client can hold a lost tombstone generation that no node has used. Nodes that have not
    // seen a rebuilt state count tombstone generations without its gap.
    long maxGeneration =
        restored.version() < rebuiltVersion
            ? restored.tombstoneGeneration()
            : Math.max(restored.tombstoneGeneration(), oracle.maxUsedTombstoneGeneration);
    for (List<QuorumLogHistory> logs : logsByPartition.values()) {
      for (QuorumLogHistory log : logs) {
        log.deletionTombstoneGeneration = Math.min(log.deletionTombstoneGeneration, maxGeneration);
        log.restoredGeneration =
            log.isDeleted
                ? Math.min(log.restoredGeneration, restored.tombstoneGeneration())
                : log.restoredGeneration;
      }
    }
  }

  void markStatesForeign() {
    statesByVersion.values().forEach(foreignStates::addAll);
  }

  void addQuorumLog(QuorumLogHistory log) {
    logsByPartition.computeIfAbsent(log.id.partition(), key -> new ArrayList<>()).add(log);
  }

  void checkState(ClusterState next) {
    ClusterState previous = state;
    state = next;
    statesByVersion.computeIfAbsent(next.version(), version -> new ArrayList<>()).add(next);
    if (previous == null) {
      return;
    }
    oracle.scheduler.writeTrace(
        "cluster state: version =",
        next.version(),
        "tombstone generation =",
        next.tombstoneGeneration(),
        "controller =",
        next.controllerNodeId());
    oracle.require(
        next.version() > previous.version()
            && next.tombstoneGeneration() >= previous.tombstoneGeneration(),
        Invariant.MEMBERSHIP,
        "The version or the tombstone generation decreased: version =",
        next.version());
    oracle.countPathIf(
        !previous.controllerNodeId().isEmpty()
            && !previous.controllerNodeId().equals(next.controllerNodeId()),
        RarePath.CONTROLLER_CHANGED);
    oracle.countPathIf(next.nodes().size() < previous.nodes().size(), RarePath.NODE_DECOMMISSIONED);
    next.nodes().values().forEach(node -> observeNode(previous.nodes().get(node.id()), node));
    if (next.version() > previous.version() + 1) {
      lostHeads.add(previous);
      long laterVersion = oracle.rebuildOrder.observeWrite(next.version());
      if (laterVersion == Long.MAX_VALUE) {
        checkRebuild(next, lostHeads);
        rebuiltVersion = next.version();
        mergedHeads.addAll(lostHeads);
        lostHeads.clear();
      } else {
        // The later rebuild remains a lost head, which the next one must exceed.
        checkRebuild(
            next,
            Stream.concat(mergedHeads.stream(), lostHeads.stream())
                .filter(head -> head.version() < laterVersion)
                .toList());
        restoreState(next);
      }
      return;
    }
    for (int partition = 0; partition < next.partitions().size(); partition++) {
      if (!previous.getMembership(partition).equals(next.getMembership(partition))) {
        checkMembership(
            partition, previous.getMembership(partition), next.getMembership(partition));
      }
    }
  }

  /** A rebuilt state reuses no version or generation of the histories of {@code heads}. */
  private void checkRebuild(ClusterState rebuilt, List<ClusterState> heads) {
    oracle.countPath(RarePath.METADATA_REBUILT);
    for (int partition = 0; partition < rebuilt.partitions().size(); partition++) {
      Membership membership = rebuilt.getMembership(partition);
      oracle.scheduler.writeTrace("   partition", partition, describeMembership(membership));
      if (membership.hasConflict()) {
        oracle.checkRebuildConflict(partition);
      }
      for (ClusterState head : heads) {
        if (foreignStates.contains(head)) {
          continue;
        }
        oracle.require(
            rebuilt.version() > head.version()
                && rebuilt.tombstoneGeneration() >= head.tombstoneGeneration()
                && membership.generation() > head.getMembership(partition).generation(),
            Invariant.MEMBERSHIP,
            "The rebuilt state reuses a version or generation of version",
            head.version());
      }
      int partitionIndex = partition;
      for (Member member : membership.members()) {
        boolean isNewVacancy =
            !member.isVoter()
                && lostHeads.stream()
                    .anyMatch(
                        head -> !head.getMembership(partitionIndex).members().contains(member));
        if (isNewVacancy) {
          recordVacancy(
              new Vacancy(partition, member.nodeId(), member.memberId()),
              collectEarlierGenerations(partition, rebuilt));
        }
      }
    }
  }

  private void observeNode(@Nullable NodeInfo previous, NodeInfo node) {
    if (!node.equals(previous)) {
      oracle.scheduler.writeTrace("  ", node);
      oracle.countPathIf(node.condition() == NodeInfo.Condition.SLOW, RarePath.NODE_MARKED_SLOW);
      oracle.countPathIf(node.condition() == NodeInfo.Condition.FULL, RarePath.NODE_MARKED_FULL);
      oracle.countPathIf(node.condition() == NodeInfo.Condition.DOWN, RarePath.NODE_MARKED_DOWN);
    }
  }

  private void checkMembership(int partition, Membership previous, Membership next) {
    if (oracle.scheduler.isTracing()) {
      oracle.scheduler.writeTrace("   partition", partition, describeMembership(next));
    }
    oracle.countPathIf(
        next.generation() == previous.generation()
            && next.formerNodeIds().size() < previous.formerNodeIds().size(),
        RarePath.FORMER_MEMBER_RELEASED);
    oracle.countPathIf(
        next.countVoters() < oracle.quorumSize && previous.countVoters() >= oracle.quorumSize,
        RarePath.PARTITION_WITHOUT_QUORUM);
    for (int zoneIndex = 0; zoneIndex < oracle.zoneCount; zoneIndex++) {
      Member before = previous.members().get(zoneIndex);
      Member after = next.members().get(zoneIndex);
      Vacancy vacancy = new Vacancy(partition, before.nodeId(), before.memberId());
      boolean isSameMember =
          before.memberId() == after.memberId() && before.nodeId().equals(after.nodeId());
      // One write may contain a join and the removal of the new voter.
      boolean isJoin = !isSameMember;
      oracle.require(
          isJoin
              ? previous.canJoin(zoneIndex)
                  && after.memberId() > previous.generation()
                  && after.memberId() <= next.generation()
              : before.state() == after.state()
                  || (next.generation() > previous.generation()
                      && !after.isVoter()
                      && (!before.isLost() || after.isLost())),
          Invariant.MEMBERSHIP,
          "Invalid change of partition",
          partition,
          "from",
          previous,
          "to",
          next);
      oracle.countPathIf(!before.isLost() && after.isLost(), RarePath.MEMBER_LOST);
      if (isJoin) {
        oracle.countPathIf(!before.nodeId().equals(after.nodeId()), RarePath.VOTER_REPLACED);
        logsByPartition.getOrDefault(partition, List.of()).forEach(log -> checkOwners(log, next));
        checkCommitsAreHeld(after.nodeId(), "joined", vacancy, previous.generation());
      }
      if (previous.isInCommitSet(zoneIndex) && !next.isInCommitSet(zoneIndex)) {
        oracle.countPath(RarePath.BARRIER_COMPLETED);
        next.members().stream()
            .filter(Member::isVoter)
            .forEach(
                voter ->
                    checkCommitsAreHeld(
                        voter.nodeId(), "finished a barrier", vacancy, previous.generation()));
      }
      if ((before.isVoter() || isJoin) && !after.isVoter()) {
        recordVacancy(new Vacancy(partition, after.nodeId(), after.memberId()), Set.of());
      }
    }
  }

  private Set<Long> collectEarlierGenerations(int partition, ClusterState rebuilt) {
    return statesByVersion.values().stream()
        .flatMap(List::stream)
        .filter(written -> !written.equals(rebuilt))
        .map(written -> written.getMembership(partition).generation())
        .collect(Collectors.toSet());
  }

  private void recordVacancy(Vacancy vacancy, Set<Long> exemptGenerations) {
    commitsByVacancy
        .computeIfAbsent(vacancy, key -> new ArrayList<>())
        .add(new RequiredCommits(exemptGenerations, listCommits(vacancy.partition)));
  }

  private List<CommittedPosition> getRequiredCommits(Vacancy vacancy, long generation) {
    return commitsByVacancy.getOrDefault(vacancy, List.of()).reversed().stream()
        .filter(commits -> !commits.exemptGenerations.contains(generation))
        .findFirst()
        .map(RequiredCommits::positions)
        .orElse(List.of());
  }

  private List<CommittedPosition> listCommits(int partition) {
    return logsByPartition.getOrDefault(partition, List.of()).stream()
        .filter(log -> !log.isDeleted)
        .map(log -> new CommittedPosition(log, log.getCommit()))
        .toList();
  }

  /**
   * After a join or a barrier, later joins read {@code nodeId} instead of the vacated member, so it
   * must hold what that member's acknowledgements proved.
   */
  private void checkCommitsAreHeld(String nodeId, String action, Vacancy vacancy, long generation) {
    DiskHistory disk = oracle.getLatestDisk(nodeId);
    // The write of a join may apply after its process has died and a fault has struck the disk.
    if (disk.isDamagedAfterIncarnation) {
      return;
    }
    for (CommittedPosition commit : getRequiredCommits(vacancy, generation)) {
      QuorumLogId id = commit.log.id;
      ReplicaState durable = disk.getDurableState(id);
      oracle.require(
          commit.log.isDeleted || !commit.position.isAfter(durable.position()),
          Invariant.MEMBERSHIP,
          nodeId,
          action,
          "without the committed position",
          commit.position,
          "of",
          id,
          ":",
          durable);
      oracle.countPathIf(
          !id.isMetadataLog() && durable.commit().end() < durable.position().end(),
          RarePath.JOIN_COPIED_TAIL);
    }
  }

  /** R18: no join may give the loser of an epoch the grants of a majority. */
  private void checkOwners(QuorumLogHistory metadataLog, Membership membership) {
    Seal winner = metadataLog.winningSeal;
    if (winner == null) {
      return;
    }
    Map<Long, Integer> grantCountByLoser = new HashMap<>();
    for (Member member : membership.members()) {
      ReplicaState state = oracle.getLatestDisk(member.nodeId()).getDurableState(metadataLog.id);
      if (!member.isLost()
          && state.promisedEpoch() == winner.epoch()
          && state.ownerId() != winner.ownerId()
          && state.ownerId() != ReplicaState.NO_OWNER) {
        oracle.require(
            grantCountByLoser.merge(state.ownerId(), 1, Integer::sum) < oracle.quorumSize,
            Invariant.SINGLE_OWNER,
            "A majority grants a won epoch to another opener:",
            metadataLog.id,
            winner.epoch());
      }
    }
  }

  private static String describeMembership(Membership membership) {
    return "generation=%d %s former=%s %s"
        .formatted(
            membership.generation(),
            membership.members().stream()
                .map(
                    member ->
                        "%s#%d:%s>%s"
                            .formatted(
                                member.nodeId(),
                                member.memberId(),
                                member.state(),
                                member.targetNodeId()))
                .toList(),
            membership.formerNodeIds(),
            membership.commitSet());
  }
}
