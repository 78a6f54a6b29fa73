package io.puffinwal.protocol.cluster;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Membership} through random joins, barriers and proposals (R17, R18, R21). The
 * metadata store may return to any state ever written, a client may count votes by any such state,
 * and each disk of a minority of zones may be emptied or rolled back by itself.
 *
 * <p>An operation adds its bit to a replica and returns the replica's bits. Invariant: of any two
 * operations that reach a quorum, one has seen the other.
 */
final class MembershipModel {
  /** Decides whether the answers to a join or barrier are sufficient. */
  interface Rule {
    boolean hasSufficientAnswers(
        Membership membership, Map<String, NodeInfo> nodes, Predicate<String> hasAnswered);
  }

  static final Rule JOIN_RULE =
      (membership, nodes, hasAnswered) ->
          new JoinRule(membership, nodes).hasSufficientAnswers(hasAnswered);

  /** A cluster state. States form a tree, so they are compared by identity. */
  private static final class State {
    final @Nullable State parent;
    final Membership membership;

    /** Joins treat a given-up node like one that is not registered yet. */
    final Map<String, NodeInfo> nodes;

    State(@Nullable State parent, Membership membership, Map<String, NodeInfo> nodes) {
      this.parent = parent;
      this.membership = membership;
      this.nodes = nodes;
    }

    State findGenerationOrigin() {
      return parent != null && parent.membership.generation() == membership.generation()
          ? parent.findGenerationOrigin()
          : this;
    }

    boolean descendsFrom(State other) {
      State ancestor = this;
      while (ancestor != null && ancestor != other) {
        ancestor = ancestor.parent;
      }
      return ancestor != null;
    }
  }

  private record Disk(State state, long operationBits) {}

  private record Response(int zoneIndex, long memberId, long generation, long operationBits) {}

  private static final class Node {
    final String id;
    final int zoneIndex;
    final List<Disk> snapshots = new ArrayList<>();
    Disk disk;
    int incarnation;
    boolean isRunning = true;
    boolean isDiskEmpty;

    /** True from a rollback until the next start. */
    boolean isDiskRolledBack;

    Node(String id, int zoneIndex, Disk disk) {
      this.id = id;
      this.zoneIndex = zoneIndex;
      this.disk = disk;
      snapshots.add(disk);
    }

    /** R23: returns true if the node now holds {@code state} or a descendant. */
    boolean storeState(State state) {
      if (isRunning && state.descendsFrom(disk.state)) {
        disk = new Disk(state, disk.operationBits);
      }
      return isRunning && disk.state.descendsFrom(state);
    }

    Member getZoneMember() {
      return disk.state.membership.members().get(zoneIndex);
    }

    long getSourceBits() {
      Member member = getZoneMember();
      return member.nodeId().equals(id) && !member.isLost() ? disk.operationBits : 0;
    }

    Response createResponse(long operationBits) {
      long generation = disk.state.membership.getResponseGeneration();
      return new Response(zoneIndex, getZoneMember().memberId(), generation, operationBits);
    }

    boolean isVoter() {
      return isRunning && getZoneMember().isVoter() && getZoneMember().nodeId().equals(id);
    }
  }

  private final SplittableRandom random;
  private final int zoneCount;
  private final List<Node> nodes = new ArrayList<>();
  private final List<State> states = new ArrayList<>();
  private final List<Runnable> delayedEvents = new ArrayList<>();
  private final List<Runnable> generationUpdates = new ArrayList<>();
  private final long[] seenBits = new long[Long.SIZE];
  private final int delayPercent;
  private final int forkPercent;
  private List<Node> reachableNodes = nodes;
  private State latest;
  private long committedBits;
  private int operationCount;
  private int standbyJoinCount;
  private int lostEntryReadCount;
  private boolean isViolated;

  /** The faulty minority is this zone and the following ones, in cyclic order. */
  private int firstFaultyZone;

  private int faultMoveCount;
  private boolean movesFaults;
  private Rule rule = JOIN_RULE;
  private boolean isLevel5;

  /** The nodes that are given up in some state, to which the metadata store may return. */
  private final Set<Node> givenUpNodes = new HashSet<>();

  private boolean exceedsFaultModel;

  MembershipModel(long seed, int zoneCount, int nodesPerZone) {
    random = new SplittableRandom(seed).split();
    this.zoneCount = zoneCount;
    delayPercent = pickElement(List.of(0, 2, 6, 15));
    forkPercent = pickElement(List.of(0, 5, 15, 25));
    List<Member> members =
        IntStream.range(0, zoneCount)
            .mapToObj(zone -> new Member(zone + ".0", 1, Member.State.VOTER, zone + ".0"))
            .toList();
    Map<String, NodeInfo> nodeInfos = new TreeMap<>();
    latest = new State(null, new Membership(1, members, List.of()), nodeInfos);
    states.add(latest);
    for (int index = 0; index < zoneCount * nodesPerZone; index++) {
      int zoneIndex = index % zoneCount;
      nodes.add(new Node(zoneIndex + "." + index / zoneCount, zoneIndex, new Disk(latest, 0)));
      nodeInfos.put(nodes.get(index).id, createNodeInfo(nodes.get(index), /* isGivenUp= */ false));
    }
  }

  MembershipModel setRule(Rule newRule) {
    rule = newRule;
    return this;
  }

  /** No membership records the start of a lost member, and no entry is lost. */
  MembershipModel useLevel5() {
    isLevel5 = true;
    return this;
  }

  /** Every node that is not a member is registered only by its next start. */
  MembershipModel registerSparesLate() {
    Map<String, NodeInfo> nodeInfos = latest.nodes;
    for (Node spare : nodes.subList(zoneCount, nodes.size())) {
      spare.isRunning = false;
      givenUpNodes.add(spare);
      nodeInfos.put(spare.id, createNodeInfo(spare, /* isGivenUp= */ true));
    }
    return this;
  }

  /** Permits the faults that {@link #moveFaultsIfHealthy} excludes. */
  MembershipModel exceedFaultModel() {
    exceedsFaultModel = true;
    return this;
  }

  private static NodeInfo createNodeInfo(Node node, boolean isGivenUp) {
    return new NodeInfo(
            node.id,
            "zone" + node.zoneIndex,
            "",
            1,
            NodeInfo.Mode.ACTIVE,
            NodeInfo.Condition.HEALTHY)
        .raiseMinDiskIncarnation(isGivenUp ? 2 : 0);
  }

  boolean isViolated() {
    return isViolated;
  }

  /** Returns the joins of a node other than the last voter while only a quorum of zones voted. */
  int getStandbyJoinCount() {
    return standbyJoinCount;
  }

  /** Returns the reads whose answers were sufficient only because of a lost entry. */
  int getLostEntryReadCount() {
    return lostEntryReadCount;
  }

  /**
   * Starts the join of a substitute that retains a lost member, and then stops most nodes. Random
   * phases alone hardly ever do that.
   */
  MembershipModel replaceLostMember() {
    startReplacement();
    nodes.forEach(node -> node.isRunning &= drawPercent(30));
    return this;
  }

  private void startReplacement() {
    startOperation();
    Node lost = nodes.get(0);
    lost.disk = lost.snapshots.get(0);
    lost.isDiskEmpty = true;
    lost.isRunning = false;
    // An operator gives the node up while it is down.
    givenUpNodes.add(lost);
    writeState(latest, latest.membership.markLost(0), lost, /* isGivenUp= */ true);
    Node substitute = nodes.get(zoneCount);
    Map<String, Integer> target = new TreeMap<>();
    nodes.subList(0, zoneCount + 1).forEach(node -> target.put(node.id, node.zoneIndex));
    Membership vacated = latest.membership.removeVoter(zoneCount - 1, nodes.get(zoneCount - 1).id);
    writeState(latest, vacated.removeVoter(0, substitute.id).proposeSet(target));
    startRead(substitute);
  }

  /**
   * Like {@link #replaceLostMember}, but the other vacant zone joins too, and the lost member then
   * starts to rejoin. From then on, other zones may become the faulty ones whenever health
   * succeeds.
   */
  MembershipModel replaceLostMemberAndMoveFaults() {
    startReplacement();
    startRead(nodes.get(zoneCount - 1));
    movesFaults = true;
    moveFaultsIfHealthy();
    nodes.forEach(node -> node.snapshots.add(node.disk));
    startNode(nodes.get(0));
    startJoin(nodes.get(0));
    return this;
  }

  /**
   * A lost member rejoins, and the last zone's voter is replaced without learning that. From then
   * on, other zones may become the faulty ones whenever health succeeds.
   */
  MembershipModel rejoinLostMemberAndMoveFaults() {
    startOperation();
    Node lost = nodes.get(0);
    lost.disk = lost.snapshots.get(0);
    lost.isDiskEmpty = true;
    startNode(lost);
    nodes.forEach(node -> node.snapshots.add(node.disk));
    startJoin(lost);
    Node replaced = nodes.get(zoneCount - 1);
    reachableNodes = nodes.stream().filter(node -> node != replaced).toList();
    startSubstitute(nodes.get(2 * zoneCount - 1));
    movesFaults = true;
    moveFaultsIfHealthy();
    return this;
  }

  /**
   * Voters fail one after the other, are replaced and stay down, and the faulty zones may change
   * whenever health succeeds. The metadata store and the faulty disks then return to an earlier
   * time, and mainly the replaced nodes are reachable.
   */
  MembershipModel replaceVotersAndRestore() {
    movesFaults = true;
    List<Node> replacedNodes = new ArrayList<>();
    for (int count = random.nextInt(1, zoneCount + 1); count > 0; count--) {
      startOperation();
      int zoneIndex = random.nextInt(zoneCount);
      List<Node> zoneNodes =
          reachableNodes.stream().filter(node -> node.zoneIndex == zoneIndex).toList();
      if (zoneNodes.size() > 1) {
        Node replaced = zoneNodes.get(0);
        replacedNodes.add(replaced);
        reachableNodes = nodes.stream().filter(node -> !replacedNodes.contains(node)).toList();
        if (isFaulty(replaced)) {
          rollBackDisk(replaced, 0);
        }
        startSubstitute(zoneNodes.get(1));
        moveFaultsIfHealthy();
      }
    }
    startOperation();
    nodes.stream().filter(this::isFaulty).forEach(node -> rollBackDisk(node, 0));
    latest = drawPercent(50) ? states.get(0) : pickElement(states);
    reachableNodes =
        nodes.stream().filter(node -> nodes.indexOf(node) < zoneCount || drawPercent(30)).toList();
    runSteps();
    return this;
  }

  private void startSubstitute(Node substitute) {
    if (!substitute.isRunning) {
      startNode(substitute);
    }
    startJoin(substitute);
  }

  /** Returns how often health has succeeded and the faulty zones were drawn again. */
  int getFaultMoveCount() {
    return faultMoveCount;
  }

  /**
   * Health requires a voter in every zone, each at the latest state. The fault model has one
   * exception: a disk stays faulty until its node has started on it, if a restore can return to a
   * state in which one of those voters is given up or not registered.
   */
  private void moveFaultsIfHealthy() {
    if (movesFaults
        && (exceedsFaultModel
            || nodes.stream().noneMatch(node -> node.isDiskRolledBack)
            || givenUpNodes.stream().noneMatch(node -> isVoter(latest.membership, node)))
        && latest.membership.countVoters() == zoneCount
        && nodes.stream()
            .filter(node -> isVoter(latest.membership, node))
            .allMatch(node -> node.storeState(latest) && node.disk.state == latest)) {
      firstFaultyZone = random.nextInt(zoneCount);
      faultMoveCount++;
    }
  }

  /** Each phase has its own reachable nodes and may start with a fault. */
  MembershipModel runPhases() {
    int reachablePercent = 70 + random.nextInt(31);
    Set<Integer> downZones = new HashSet<>();
    for (int phase = 0; phase < 12 && !isViolated; phase++) {
      if (drawPercent(30)) {
        downZones.clear();
        random.ints(zoneCount / 2, 0, zoneCount + 1).forEach(downZones::add);
      }
      reachableNodes =
          nodes.stream()
              .filter(node -> !downZones.contains(node.zoneIndex) && drawPercent(reachablePercent))
              .toList();
      if (!reachableNodes.isEmpty()) {
        injectFaults();
        runSteps();
        moveFaultsIfHealthy();
      }
    }
    return this;
  }

  private void runSteps() {
    for (int stepCount = random.nextInt(8 * zoneCount); stepCount >= 0; stepCount--) {
      runStep();
    }
  }

  private boolean isFaulty(Node node) {
    return Math.floorMod(node.zoneIndex - firstFaultyZone, zoneCount) < zoneCount / 2;
  }

  private void rollBackDisk(Node node, int snapshotIndex) {
    node.isDiskEmpty |= drawPercent(10);
    node.disk = node.snapshots.get(node.isDiskEmpty ? 0 : snapshotIndex);
    node.isRunning = false;
    node.isDiskRolledBack = true;
  }

  private void injectFaults() {
    boolean isRollback = drawPercent(35);
    int age = random.nextInt(1 << random.nextInt(5));
    for (Node node : nodes) {
      if (isRollback && isFaulty(node) && drawPercent(70)) {
        rollBackDisk(node, Math.max(0, node.snapshots.size() - 1 - age));
      }
      node.isRunning &= !drawPercent(3);
    }
    if (drawPercent(50)) {
      switchHistory();
    }
  }

  private void switchHistory() {
    latest = drawPercent(70) ? pickElement(reachableNodes).disk.state : pickRecentState();
  }

  private void runStep() {
    if (drawPercent(25)) {
      nodes.forEach(node -> node.snapshots.add(node.disk));
    }
    if (drawPercent(forkPercent)) {
      switchHistory();
    }
    reachableNodes.stream().filter(node -> !node.isRunning).forEach(this::startNode);
    Node node = pickElement(reachableNodes);
    Membership membership = latest.membership;
    List<Node> silentVoters =
        nodes.stream()
            .filter(other -> isVoter(membership, other) && !reachableNodes.contains(other))
            .toList();
    if (!delayedEvents.isEmpty() && drawPercent(15)) {
      delayedEvents.remove(random.nextInt(delayedEvents.size())).run();
    } else if (drawPercent(5)) {
      node.storeState(latest);
    } else if (drawPercent(8) || (!silentVoters.isEmpty() && drawPercent(85))) {
      Node removed = silentVoters.isEmpty() ? node : pickElement(silentVoters);
      writeState(latest, membership.removeVoter(removed.zoneIndex, removed.id));
    } else if (!membership.members().get(node.zoneIndex).isVoter() && drawPercent(85)) {
      startJoin(node);
    } else if (membership.countVoters() >= membership.getQuorumSize() && drawPercent(50)) {
      startBarrier();
    }
    if (drawPercent(30)) {
      startOperation();
    }
    generationUpdates.forEach(Runnable::run);
  }

  private void startNode(Node node) {
    if (latest.descendsFrom(node.disk.state)) {
      Membership restarted =
          latest.membership.restartNode(node.zoneIndex, node.id, node.isDiskEmpty);
      writeState(
          latest,
          isLevel5 ? restarted : restarted.requireAnswer(node.zoneIndex, node.id),
          node,
          /* isGivenUp= */ false);
      node.incarnation++;
      node.isRunning = true;
      node.isDiskEmpty = false;
      node.isDiskRolledBack = false;
      node.storeState(latest);
    }
  }

  private void startJoin(Node joiner) {
    Membership membership = latest.membership.removeVoter(joiner.zoneIndex, joiner.id);
    if (!membership.canJoin(joiner.zoneIndex) || drawPercent(20)) {
      Map<String, Integer> target = drawTargetSet(membership, true);
      target.put(joiner.id, joiner.zoneIndex);
      membership = membership.proposeSet(target);
    }
    if (!membership.equals(latest.membership)) {
      writeState(latest, membership);
    }
    if (membership.canJoin(joiner.zoneIndex)) {
      startRead(joiner);
    }
  }

  private void startBarrier() {
    if (!latest.membership.needsBarrier() || drawPercent(20)) {
      writeState(latest, latest.membership.proposeSet(drawTargetSet(latest.membership, false)));
    }
    Membership membership = latest.membership;
    if (membership.needsBarrier()) {
      reachableNodes.stream().filter(node -> isVoter(membership, node)).forEach(this::startRead);
    }
  }

  /** Some of the sets permit no change. */
  private Map<String, Integer> drawTargetSet(Membership membership, boolean isJoin) {
    int standbyPercent = pickElement(List.of(0, 30, 100));
    Map<String, Integer> target = new TreeMap<>();
    for (Node node : nodes) {
      boolean isNamed =
          membership.members().get(node.zoneIndex).isVoter()
              ? isVoter(membership, node)
                  || (reachableNodes.contains(node) && drawPercent(standbyPercent))
              : isJoin
                  ? membership.commitSet().containsNode(node.id) && drawPercent(80)
                  : !membership.members().get(node.zoneIndex).targetNodeId().equals(node.id)
                      && drawPercent(standbyPercent);
      if (isNamed) {
        target.put(node.id, node.zoneIndex);
      }
    }
    return target;
  }

  /** Asks a nearly minimal set of nodes, which leaves the most nodes unaware of the change. */
  private void startRead(Node reader) {
    State state = latest;
    Set<String> askedIds = new HashSet<>();
    reachableNodes.stream().filter(node -> node.isRunning).forEach(node -> askedIds.add(node.id));
    for (int attempt = 0; attempt < 2 * nodes.size(); attempt++) {
      String omittedId = pickElement(reachableNodes).id;
      if (hasSufficientAnswers(
          state, id -> id.equals(reader.id) || (askedIds.contains(id) && !id.equals(omittedId)))) {
        askedIds.remove(omittedId);
      }
    }
    if (!answersAt(reader, state)) {
      return;
    }
    int incarnation = reader.incarnation;
    Set<String> answeredIds = new HashSet<>();
    long[] mergedBits = {0};
    for (Node source : nodes) {
      if (source == reader || askedIds.contains(source.id)) {
        scheduleEvent(
            () -> {
              // A zone witness may hold any descendant, and passes no state.
              boolean isSource =
                  source == reader || state.membership.commitSet().containsNode(source.id);
              if (!hasSufficientAnswers(state, answeredIds::contains)
                  && (isSource
                      ? answersAt(source, state)
                      : source.storeState(state.findGenerationOrigin()))) {
                answeredIds.add(source.id);
                mergedBits[0] |= isSource ? source.getSourceBits() : 0;
                if (hasSufficientAnswers(state, answeredIds::contains)) {
                  lostEntryReadCount +=
                      state
                              .membership
                              .clearLostEntries()
                              .hasSufficientSources(answeredIds::contains)
                          ? 0
                          : 1;
                  scheduleEvent(() -> completeChange(reader, incarnation, state, mergedBits[0]));
                }
              }
            });
      }
    }
  }

  private boolean hasSufficientAnswers(State state, Predicate<String> hasAnswered) {
    return rule.hasSufficientAnswers(state.membership, state.nodes, hasAnswered);
  }

  private static boolean answersAt(Node node, State state) {
    return node.storeState(state)
        && node.disk.state.membership.generation() == state.membership.generation();
  }

  /** The compare-and-set may outlive its process, or succeed on a fork. */
  private void completeChange(Node node, int incarnation, State state, long mergedBits) {
    if (node.incarnation != incarnation || !answersAt(node, state)) {
      return;
    }
    node.disk = new Disk(node.disk.state, node.getSourceBits() | mergedBits);
    scheduleEvent(
        () -> {
          boolean isCurrent =
              latest.descendsFrom(state)
                  && latest.membership.generation() == state.membership.generation();
          if (!isCurrent && !drawPercent(4 * forkPercent)) {
            return;
          }
          State base = isCurrent ? latest : state;
          if (isVoter(base.membership, node)) {
            writeState(base, base.membership.completeBarrier(node.zoneIndex));
            return;
          }
          Membership result = base.membership.completeJoin(node.zoneIndex);
          State joined = writeState(base, isLevel5 ? result.clearLostEntries() : result);
          standbyJoinCount +=
              joined.membership.commitSet().countInstalledZones() == zoneCount / 2 + 1
                      && !base.membership.members().get(node.zoneIndex).nodeId().equals(node.id)
                  ? 1
                  : 0;
          scheduleEvent(() -> node.storeState(joined));
          startOperation();
        });
  }

  private void startOperation() {
    List<Node> voters = new ArrayList<>(nodes.stream().filter(Node::isVoter).toList());
    if (operationCount == Long.SIZE || voters.size() <= zoneCount / 2) {
      return;
    }
    int operation = operationCount++;
    List<Response> responses = new ArrayList<>();
    for (int count = 0; count <= zoneCount / 2; count++) {
      Node node = voters.remove(random.nextInt(voters.size()));
      scheduleEvent(
          () -> {
            if (node.isVoter()) {
              node.disk = new Disk(node.disk.state, node.disk.operationBits | 1L << operation);
              int responseIndex = responses.size();
              responses.add(node.createResponse(node.disk.operationBits));
              checkInvariant(operation, responses);
              generationUpdates.add(
                  () -> raiseGeneration(node, operation, responses, responseIndex));
            }
          });
    }
  }

  /** A stream keeps only the latest generation of each member, for all its acknowledgements. */
  private void raiseGeneration(Node node, int operation, List<Response> responses, int index) {
    if (responses.size() <= zoneCount / 2 || (committedBits >> operation & 1) != 0) {
      return;
    }
    Response earlier = responses.get(index);
    Response later = node.createResponse(earlier.operationBits);
    if (node.isRunning
        && later.memberId == earlier.memberId
        && later.generation > earlier.generation) {
      responses.set(index, later);
      checkInvariant(operation, responses);
    }
  }

  private void checkInvariant(int operation, List<Response> responses) {
    if (responses.stream().map(Response::zoneIndex).distinct().count() <= zoneCount / 2
        || !isQuorumInAnyState(responses)) {
      return;
    }
    responses.forEach(response -> seenBits[operation] |= response.operationBits);
    for (long bits = committedBits & ~seenBits[operation]; bits != 0; bits &= bits - 1) {
      isViolated |= (seenBits[Long.numberOfTrailingZeros(bits)] >> operation & 1) == 0;
    }
    committedBits |= 1L << operation;
  }

  private static boolean areVotes(Membership membership, List<Response> responses) {
    return responses.stream()
        .allMatch(vote -> membership.isVote(vote.zoneIndex, vote.memberId, vote.generation));
  }

  private boolean isQuorumInAnyState(List<Response> responses) {
    long[] memberIds = new long[zoneCount];
    long[] generations = new long[zoneCount];
    for (Response response : responses) {
      memberIds[response.zoneIndex] = response.memberId;
      generations[response.zoneIndex] = response.generation;
    }
    for (int index = states.size() - 1; index >= 0; index--) {
      Membership membership = states.get(index).membership;
      int agreeingZones =
          membership.selectAgreeingZones(zone -> memberIds[zone], zone -> generations[zone]);
      if (Integer.bitCount(agreeingZones) == responses.size() || areVotes(membership, responses)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isVoter(Membership membership, Node node) {
    Member member = membership.members().get(node.zoneIndex);
    return member.isVoter() && member.nodeId().equals(node.id);
  }

  private State writeState(State parent, Membership membership) {
    return addState(new State(parent, membership, parent.nodes));
  }

  private void writeState(State parent, Membership membership, Node node, boolean isGivenUp) {
    Map<String, NodeInfo> nodeInfos = new TreeMap<>(parent.nodes);
    nodeInfos.put(node.id, createNodeInfo(node, isGivenUp));
    addState(new State(parent, membership, nodeInfos));
  }

  private State addState(State state) {
    latest = state;
    states.add(latest);
    return latest;
  }

  private void scheduleEvent(Runnable event) {
    if (drawPercent(delayPercent)) {
      delayedEvents.add(event);
    } else {
      event.run();
    }
  }

  private State pickRecentState() {
    int age = random.nextInt(Math.min(states.size(), 1 << random.nextInt(6)));
    return states.get(states.size() - 1 - age);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }
}
