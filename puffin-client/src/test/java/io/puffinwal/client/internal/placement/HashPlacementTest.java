package io.puffinwal.client.internal.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HashPlacementTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 12})
  void selectedPartitionsUseEveryNodeAboutTwice(int nodesPerZone) {
    Random random = new Random(1);
    List<Membership> memberships =
        Stream.generate(
                () ->
                    Membership.createInitial(
                        Stream.of("a", "b", "c")
                            .map(zone -> zone + random.nextInt(nodesPerZone))
                            .toList()))
            .limit(1024)
            .toList();

    Map<String, Long> useCounts =
        Arrays.stream(HashPlacement.selectPartitions(memberships, 2 * nodesPerZone, 5000))
            .boxed()
            .flatMap(partition -> memberships.get(partition).members().stream())
            .collect(groupingBy(Member::nodeId, counting()));

    assertThat(useCounts.values()).hasSize(3 * nodesPerZone).allMatch(count -> count <= 3);
  }
}
