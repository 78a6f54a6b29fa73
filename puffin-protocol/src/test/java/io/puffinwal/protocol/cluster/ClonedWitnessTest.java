package io.puffinwal.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R21: two histories of one installed set cannot both find sufficient sources. */
class ClonedWitnessTest {
  /** What one history sees of a zone with a last voter and a standby. */
  private enum ZoneResponse {
    CONTINUOUS(0b11, 0b11),
    RESTARTED(0b11, 0),
    CONTINUOUS_STANDBY_ONLY(0b10, 0b10),
    RESTARTED_STANDBY_ONLY(0b10, 0),
    RESTARTED_LAST_VOTER_ONLY(0b01, 0),
    NONE(0, 0);

    final int answeredMask;
    final int continuousMask;

    ZoneResponse(int answeredMask, int continuousMask) {
      this.answeredMask = answeredMask;
      this.continuousMask = continuousMask;
    }
  }

  @ParameterizedTest
  @CsvSource({"3,2", "3,3", "5,3", "5,4", "5,5", "7,4", "7,5", "7,6"})
  void anyTwoWitnessSetsShareAProcessOrANodeOutsideTheFaultyZones(
      int zoneCount, int installedZoneCount) {
    List<List<ZoneResponse>> sufficient =
        listCombinations(installedZoneCount).stream()
            .filter(responses -> hasSufficientSources(zoneCount, responses))
            .toList();

    assertThat(sufficient).isNotEmpty();
    for (List<ZoneResponse> first : sufficient) {
      // The zones are symmetric.
      if (first.stream().sorted().toList().equals(first)) {
        assertThat(sufficient)
            .as("first=%s", first)
            .noneMatch(second -> canCoexist(first, second, zoneCount / 2));
      }
    }
  }

  /** A node answers both histories only as an original and its clone, which is not continuous. */
  private static boolean canCoexist(
      List<ZoneResponse> first, List<ZoneResponse> second, int maxFaultyZoneCount) {
    int clonedZoneCount = 0;
    for (int index = 0; index < first.size(); index++) {
      if ((first.get(index).continuousMask & second.get(index).continuousMask) != 0) {
        return false;
      }
      clonedZoneCount +=
          (first.get(index).answeredMask & second.get(index).answeredMask) != 0 ? 1 : 0;
    }
    return clonedZoneCount <= maxFaultyZoneCount;
  }

  private static boolean hasSufficientSources(int zoneCount, List<ZoneResponse> responses) {
    List<CommitSet.Entry> entries = new ArrayList<>();
    List<String> answeredIds = new ArrayList<>();
    for (int zoneIndex = 0; zoneIndex < responses.size(); zoneIndex++) {
      ZoneResponse response = responses.get(zoneIndex);
      for (int index = 0; index < 2; index++) {
        String nodeId = zoneIndex + "." + index;
        entries.add(
            new CommitSet.Entry(zoneIndex, nodeId, (response.continuousMask & 1 << index) != 0));
        if ((response.answeredMask & 1 << index) != 0) {
          answeredIds.add(nodeId);
        }
      }
    }
    List<Member> members =
        IntStream.range(0, zoneCount)
            .mapToObj(zone -> new Member(zone + ".0", 1, Member.State.REMOVED, zone + ".0"))
            .toList();
    return new Membership(2, members, List.of(), CommitSet.createInstalled(entries), 0, false)
        .hasSufficientSources(answeredIds::contains);
  }

  private static List<List<ZoneResponse>> listCombinations(int zoneCount) {
    if (zoneCount == 0) {
      return List.of(List.of());
    }
    List<List<ZoneResponse>> combinations = new ArrayList<>();
    for (List<ZoneResponse> prefix : listCombinations(zoneCount - 1)) {
      for (ZoneResponse response : ZoneResponse.values()) {
        List<ZoneResponse> combination = new ArrayList<>(prefix);
        combination.add(response);
        combinations.add(combination);
      }
    }
    return combinations;
  }
}
