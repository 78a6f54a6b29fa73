package io.puffinwal.server.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.CompareDigests;
import io.puffinwal.protocol.message.CompareDigestsResponse;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Partitions;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterComparisonTest {
  private static final long FIRST_ROUND = 100;

  @ParameterizedTest
  @CsvSource({"0, false, 4", "1, false, 6", "1, true, 4"})
  void delaysStatesOnlyOfBusyBucketWithoutOutage(
      int recordsPerRound, boolean wasVoterSilent, int expectedRoundCount) {
    Partition partition = Partitions.createEmptyPartition();
    VoterComparison comparison = new VoterComparison(partition, 1, 0);
    if (wasVoterSilent) {
      comparison.markSuspect(FIRST_ROUND - 1);
    }
    var answer = new CompareDigestsResponse.Section(Result.OK, 0, 0, List.of(0));
    ByteBuffer scratch = ByteBuffer.allocate(CompareDigests.Section.ENTRY_BYTES);

    int roundCount = 0;
    while (comparison.getQueuedMismatches().isEmpty() && roundCount < 20) {
      partition.getDigests().recordProgress(1, recordsPerRound, recordsPerRound);
      comparison.startPass();
      comparison.handleSection(
          comparison.takeSection(1, scratch), answer, FIRST_ROUND + roundCount++);
    }

    assertThat(roundCount).isEqualTo(expectedRoundCount);
  }

  /** A pass of four pages of digests occupies two rounds, and one of six pages three. */
  @ParameterizedTest
  @CsvSource({"1, 200", "2, 200", "3, 300"})
  void sendsEveryBusyBucketWhenPassesSkipRounds(int roundsPerPass, int busyBucketCount) {
    int bucketBits = 9;
    Partition partition = Partitions.createEmptyPartition();
    partition.getDigests().ensureBucketBits(bucketBits);
    VoterComparison comparison = new VoterComparison(partition, 1, 0);
    List<Integer> busyBuckets = IntStream.range(0, busyBucketCount).boxed().toList();
    var answer = new CompareDigestsResponse.Section(Result.OK, 0, 0, busyBuckets);

    for (int passIndex = 0; passIndex < 20; passIndex++) {
      ByteBuffer entries =
          ByteBuffer.allocate(busyBucketCount * CompareDigests.Section.ENTRY_BYTES);
      for (int bucket : busyBuckets) {
        entries.putInt(bucket).putLong(passIndex);
      }
      comparison.startPass();
      comparison.handleSection(
          new CompareDigests.Section(0, bucketBits, entries.array()),
          answer,
          FIRST_ROUND + (long) passIndex * roundsPerPass);
    }

    assertThat(comparison.getQueuedMismatches().size()).isEqualTo(busyBucketCount);
  }
}
