package io.puffinwal.ownership.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans for members that report every step of a move at once. */
class PlannerTest {
  private final AssignmentTable table = new AssignmentTable();
  private final Planner planner = new Planner(table, Duration.ZERO, Duration.ZERO, new Random(1));
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(ints = {200, 1000})
  void joinAndFailureAmongAThousandMembersMoveOnlyTheirShare(int share) {
    Catalog catalog = createCatalog(1000 * share);
    IntStream.range(0, 1000).forEach(index -> admitMember(index, catalog));
    finishMoves();
    int[] initialOwners = listOwners(catalog);
    assertThat(table.createCheckpoint(table.getStatus()).encodeMessage().body())
        .hasSizeLessThan(256 << 10);
    assertThat(summarizeLoads(catalog).getMax()).isLessThan(share * 105 / 100);

    admitMember(1000, catalog);
    finishMoves();

    int[] owners = listOwners(catalog);
    int newId = planner.findMemberId("member1000");
    assertThat(IntStream.range(0, owners.length).filter(i -> owners[i] != initialOwners[i]))
        .hasSizeBetween(share * 85 / 100, share)
        .allMatch(index -> owners[index] == newId);

    planner.evictMember("member1000", nowNanos);
    finishTakeovers();
    finishMoves();

    int[] finalOwners = listOwners(catalog);
    assertThat(IntStream.range(0, owners.length).filter(i -> owners[i] != finalOwners[i]))
        .hasSizeBetween(share * 85 / 100, share * 2);
  }

  @Test
  void lostZoneLeavesEveryItemWithAnOwnerAndTheSurvivorsBalanced() {
    Catalog catalog = createCatalog(40_000);
    IntStream.range(0, 99).forEach(index -> admitMember(index, catalog));
    finishMoves();
    Map<Long, Assignment> before = Map.copyOf(table.getAssignments());

    IntStream.range(0, 33).forEach(index -> planner.evictMember("member" + 3 * index, nowNanos));
    planner.updatePlan(nowNanos);

    before.forEach(
        (key, old) ->
            assertThat(table.getUnitAssignment(key).ownerId())
                .isEqualTo(
                    table.findMember(old.ownerId()) == null ? old.standbyId() : old.ownerId()));
    // The mean is 606.
    assertThat(summarizeLoads(catalog).getMax()).isLessThan(700);
    finishTakeovers();
    finishMoves();
    assertThat(summarizeLoads(catalog).getMax()).isLessThan(630);
    assertThat(table.getAssignments().values())
        .allMatch(
            assignment -> !getZone(assignment.ownerId()).equals(getZone(assignment.standbyId())));
  }

  @Test
  void newStandbysWaitForTheTakeoversButNotForLaterEvictions() {
    Catalog catalog = createCatalog(3600);
    IntStream.range(0, 9).forEach(index -> admitMember(index, catalog));
    finishMoves();

    planner.evictMember("member0", nowNanos);
    planner.updatePlan(nowNanos);
    nowNanos += Planner.TAKEOVER_NANOS - 1;
    planner.evictMember("member3", nowNanos);
    planner.updatePlan(nowNanos);

    assertThat(table.getAssignments().values())
        .allMatch(assignment -> table.findMember(assignment.ownerId()) != null)
        .noneMatch(Assignment::isMoving)
        .anyMatch(assignment -> assignment.standbyId() == Assignment.NO_MEMBER);
    assertThat(planner.isPlanDue(++nowNanos)).isTrue();
    finishMoves();
    assertThat(table.getAssignments().values())
        .allMatch(assignment -> table.findMember(assignment.standbyId()) != null);
  }

  @Test
  void itemWithoutAStandbyGetsAnOwnerDuringTheTakeovers() {
    Catalog catalog = createCatalog(3600);
    IntStream.range(0, 9).forEach(index -> admitMember(index, catalog));
    finishMoves();

    for (String memberName : List.of("member0", "member1")) {
      planner.evictMember(memberName, nowNanos);
      planner.updatePlan(nowNanos);
    }

    assertThat(table.getAssignments().values())
        .allMatch(assignment -> table.findMember(assignment.ownerId()) != null);
  }

  @Test
  void replacementReceivesTheItemsOfALeavingMemberDirectly() {
    Catalog catalog = createCatalog(3600);
    IntStream.range(0, 9).forEach(index -> admitMember(index, catalog));
    finishMoves();
    int[] initialOwners = listOwners(catalog);
    int leavingId = planner.findMemberId("member0");
    long initialTokenSum = sumTokens(catalog);

    admitMember(9, catalog);
    planner.updateMember(leavingId, table.findMember(leavingId).withLeaving(true));
    finishMoves();

    long leavingCount = IntStream.of(initialOwners).filter(id -> id == leavingId).count();
    assertThat(sumTokens(catalog) - initialTokenSum)
        .as("moves")
        .isBetween(leavingCount, leavingCount * 105 / 100);
  }

  @Test
  void leavingMemberWithoutAReplacementPrefersTheStandbys() {
    Catalog catalog = createCatalog(3600);
    IntStream.range(0, 3).forEach(index -> admitMember(index, catalog));
    finishMoves();
    int leavingId = planner.findMemberId("member0");
    Map<Long, Assignment> before = new HashMap<>(table.getAssignments());
    before.values().removeIf(assignment -> assignment.ownerId() != leavingId);

    planner.updateMember(leavingId, table.findMember(leavingId).withLeaving(true));
    finishMoves();

    assertThat(before.keySet())
        .filteredOn(key -> table.getUnitAssignment(key).ownerId() == before.get(key).standbyId())
        .hasSizeGreaterThan(before.size() * 9 / 10);
  }

  @Test
  void returningZoneReplacesTheReadyStandbysGradually() {
    Catalog catalog = createCatalog(3600);
    IntStream.of(1, 2, 4, 5, 7, 8).forEach(index -> admitMember(index, catalog));
    finishMoves();

    IntStream.of(0, 3, 6).forEach(index -> admitMember(index, catalog));
    finishMoves();

    // An even share of the three new members is 1,200.
    assertThat(countStandbys(catalog, "zone0")).isBetween(1L, 50L);
    for (int second = 0; second < 32; second++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      assertThat(second > 20 || planner.isPlanDue(nowNanos)).as("a plan is due").isTrue();
      finishMoves();
    }
    assertThat(countStandbys(catalog, "zone0")).isBetween(1000L, 1200L);
    assertThat(planner.isPlanDue(nowNanos + Duration.ofSeconds(1).toNanos())).isFalse();
  }

  @Test
  void singleItemsReturnToTheirSlotsWhenAllMembersListThem() {
    Catalog oldCatalog = createCatalog(20_000);
    Catalog newCatalog = createCatalog(22_000);
    IntStream.range(0, 3).forEach(index -> admitMember(index, oldCatalog));
    finishMoves();
    IntStream.range(3, 6).forEach(index -> admitMember(index, newCatalog));
    finishMoves();
    assertThat(table.getAssignments().headMap(0L)).hasSizeBetween(1000, 2000);

    IntStream.range(0, 3).forEach(index -> planner.evictMember("member" + index, nowNanos));
    finishMoves();

    assertThat(table.getAssignments().headMap(0L)).isEmpty();
    assertThat(summarizeLoads(newCatalog).getCount()).isEqualTo(3);
  }

  private static Catalog createCatalog(int itemCount) {
    return new ItemList(IntStream.range(0, itemCount).mapToObj(index -> "log" + index).toList())
        .getCatalog();
  }

  private void admitMember(int index, Catalog catalog) {
    planner.addCatalog(catalog);
    planner.admitMember(
        new MemberInfo(
            "member" + index, index, "zone" + index % 3, "", 1, catalog.getDigest(), true, false),
        nowNanos);
  }

  private String getZone(int memberId) {
    return table.findMember(memberId).zone();
  }

  private void finishTakeovers() {
    planner.updatePlan(nowNanos);
    nowNanos += Planner.TAKEOVER_NANOS;
  }

  private void finishMoves() {
    do {
      nowNanos += 1_000_000;
      planner.updatePlan(nowNanos);
      table
          .getAssignments()
          .forEach(
              (key, assignment) -> {
                if (assignment.isMoving()) {
                  sendReport(assignment.successorId(), Report.Kind.READY, key, assignment);
                  sendReport(assignment.ownerId(), Report.Kind.RELEASED, key, assignment);
                }
              });
    } while (planner.isPlanDue(nowNanos));
  }

  private void sendReport(int memberId, Report.Kind kind, long key, Assignment assignment) {
    planner.handleReport(memberId, new Report(kind, key, assignment.token(), 0), nowNanos);
  }

  private Stream<Assignment> streamAssignments(Catalog catalog) {
    return IntStream.range(0, catalog.findEndIndex(ItemKeys.SLOT_COUNT - 1))
        .mapToObj(index -> table.getItemAssignment(catalog.getKey(index)));
  }

  private int[] listOwners(Catalog catalog) {
    return streamAssignments(catalog).mapToInt(Assignment::ownerId).toArray();
  }

  /** Each move of an item raises its token by one. */
  private long sumTokens(Catalog catalog) {
    return streamAssignments(catalog).mapToLong(Assignment::token).sum();
  }

  private long countStandbys(Catalog catalog, String zone) {
    return streamAssignments(catalog)
        .filter(item -> getZone(item.standbyId()).equals(zone))
        .count();
  }

  private IntSummaryStatistics summarizeLoads(Catalog catalog) {
    Map<Integer, Integer> countByOwner = new HashMap<>();
    for (int ownerId : listOwners(catalog)) {
      countByOwner.merge(ownerId, 1, Integer::sum);
    }
    assertThat(List.copyOf(countByOwner.keySet())).doesNotContain(Assignment.NO_MEMBER);
    return countByOwner.values().stream().mapToInt(count -> count).summaryStatistics();
  }
}
