package io.puffinwal.protocol.metadatalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.MalformedDataException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryBoundaryTest {
  /** History 0 has the epochs 1 and 2, history 7 has 3 and 4, and history 9 has 5. */
  private static final MetadataEntry ENTRY = createEntry();

  private static MetadataEntry createEntry() {
    MetadataEntry entry = MetadataEntry.NONE;
    long epoch = 0;
    for (long historyNumber : List.of(0L, 0L, 7L, 7L, 9L)) {
      entry = entry.startEpoch(epoch + 1, 1, 10 * epoch, 0).startHistory(historyNumber, entry);
      epoch++;
    }
    return entry;
  }

  @Test
  void onlyTheFirstOpenOfAHistoryAddsABoundary() {
    assertThat(ENTRY.boundaries())
        .containsExactly(
            new HistoryBoundary(7, 3, 20, 2, 10), new HistoryBoundary(9, 5, 40, 4, 30));
    assertThat(ENTRY.startHistory(8, ENTRY)).isEqualTo(ENTRY);
  }

  @Test
  void containsEachOfItsOwnPositions() {
    for (long sequence = 0; sequence < 60; sequence++) {
      assertThat(ENTRY.findCommonEnd(ENTRY.findPosition(sequence))).isEqualTo(sequence);
      assertThat(ENTRY.findPosition(sequence)).isLessThan(ENTRY.findPosition(sequence + 1));
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "lost records of the last epoch, 0, 2, 25, 20",
    "lost epoch beyond the boundary, 0, 3, 25, 10",
    "lost epoch below the boundary, 0, 3, 15, 10",
    "loss without a boundary, 0, 1, 15, 10",
    "unknown epoch beyond the boundary, 0, 0, 25, 20",
    "unknown epoch below the boundary, 0, 0, 15, 15",
    "loss before the second boundary, 7, 4, 45, 40",
    "lost epoch without a later open, 9, 6, 45, 40",
    "lost history, 8, 5, 35, 0",
    "history after the entry's, 10, 6, 45, 0",
    "overwritten start of a history, 7, 2, 25, 0"
  })
  void rewindsALostPosition(
      String description, long historyNumber, long epoch, long sequence, long expectedEnd) {
    LogPosition rewound = ENTRY.rewindPosition(new LogPosition(historyNumber, epoch, sequence));

    assertThat(rewound.sequence()).as(description).isEqualTo(expectedEnd);
    assertThat(ENTRY.containsPosition(rewound)).isTrue();
  }

  @Test
  void onlyAnEntryWithBoundariesNeedsFormat6() {
    byte[] payload = MetadataEntryCodec.encode(ENTRY);

    assertThat(payload[0]).isEqualTo((byte) 6);
    assertThat(MetadataEntryCodec.decode(payload)).isEqualTo(ENTRY);
    assertThat(MetadataEntryCodec.encode(ENTRY.withBoundaries(List.of()))[0]).isLessThan((byte) 6);
  }

  @Test
  void refusesBoundariesThatDoNotAscend() {
    HistoryBoundary boundary = ENTRY.boundaries().get(0);
    byte[] payload = MetadataEntryCodec.encode(ENTRY.withBoundaries(List.of(boundary, boundary)));

    assertThatThrownBy(() -> MetadataEntryCodec.decode(payload))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("history boundary");
  }
}
