package io.puffinwal.protocol.metadatalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Position;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class MetadataEntryTest {
  private static final long OWNER_ID = -77;

  /** Written by format 1. Every later release must decode it; never regenerate it. */
  private static final String FORMAT_1_RESOURCE = "directory-entry-format-1.hex";

  /** Applies random changes to an entry, and records the epoch of every sequence beside it. */
  private static final class LogModel {
    final List<Long> epochBySequence = new ArrayList<>();
    MetadataEntry entry = MetadataEntry.NONE;

    LogModel(Random random) {
      for (int count = random.nextInt(1, 1500); count > 0; count--) {
        applyChange(random);
      }
    }

    private void applyChange(Random random) {
      long end = epochBySequence.size();
      switch (entry.isDeleted() ? 0 : random.nextInt(8)) {
        case 0, 1 ->
            entry =
                entry
                    .startEpoch(
                        entry.epoch() + random.nextInt(1, 4), OWNER_ID, end, random.nextInt(1024))
                    .expireOutcomes(Instant.ofEpochSecond(entry.epoch() + end % 7), Duration.ZERO);
        case 2 -> entry = entry.rollSegment(end, random.nextInt(1024));
        case 3 ->
            entry =
                entry
                    .confirmTruncation(entry.truncationPoint())
                    .truncateBelow(random.nextLong(end + 1))
                    .releaseBelow(random.nextLong(end + 1));
        case 4 ->
            entry =
                random.nextInt(20) == 0
                    ? entry.deleteLog(end)
                    : entry.removeSegments(
                        segment ->
                            segment.isObsolete(entry.retainedSequence()) && random.nextBoolean());
        default -> epochBySequence.addAll(Collections.nCopies(random.nextInt(3), entry.epoch()));
      }
    }
  }

  @Property(tries = 200, seed = "1")
  void decodesWhatWasEncoded(@ForAll Random random) {
    MetadataEntry entry = new LogModel(random).entry;

    assertThat(MetadataEntryCodec.decode(MetadataEntryCodec.encode(entry))).isEqualTo(entry);
  }

  @Property(tries = 200, seed = "2")
  void mapsEveryRetainedSequenceToASegmentOfItsEpoch(@ForAll Random random) {
    LogModel model = new LogModel(random);

    for (long sequence = model.entry.retainedSequence();
        sequence < model.epochBySequence.size();
        sequence++) {
      assertThat(model.entry.findSegment(sequence).epoch())
          .isEqualTo(model.epochBySequence.get((int) sequence));
    }
  }

  @Property(tries = 100, seed = "3")
  void resolvesEveryEpochThatHasNotExpired(@ForAll Random random) {
    LogModel model = new LogModel(random);
    long oldestEpoch = model.entry.history().oldestResolvableEpoch();

    for (long epoch = oldestEpoch; epoch < model.entry.epoch(); epoch++) {
      EpochHistory.Range range = model.entry.findFinalRange(epoch);
      assertThat(range.endSequence() - range.startSequence())
          .isEqualTo(Collections.frequency(model.epochBySequence, epoch));
      assertThat(range.contains(model.epochBySequence.indexOf(epoch)))
          .isEqualTo(model.epochBySequence.contains(epoch));
    }
    assertThat(
            model.epochBySequence.subList(
                (int) model.entry.truncationPoint(), model.epochBySequence.size()))
        .allMatch(epoch -> epoch >= oldestEpoch);
  }

  @Property(tries = 2000, seed = "4")
  void refusesOrDecodesAMutatedEntry(@ForAll Random random) {
    byte[] payload = MetadataEntryCodec.encode(createFormat1Entry());
    payload[random.nextInt(payload.length)] = (byte) random.nextInt();

    MetadataEntryFuzzer.fuzzerTestOneInput(
        Arrays.copyOf(payload, payload.length - random.nextInt(2)));
  }

  @Test
  void keepsItsSizeUnderConstantTakeovers() {
    MetadataEntry entry = MetadataEntry.NONE;
    for (long epoch = 1; epoch <= 20_000; epoch++) {
      long end = 100 * (epoch - 1);
      entry =
          entry
              .startEpoch(epoch, OWNER_ID, end, 7)
              .expireOutcomes(Instant.ofEpochSecond(epoch), Duration.ofMinutes(1))
              .truncateBelow(end)
              .releaseBelow(end)
              .removeSegments(segment -> segment.isObsolete(end));
    }

    assertThat(MetadataEntryCodec.encode(entry))
        .hasSizeLessThan(1024 + EpochHistory.MIN_RANGE_COUNT);
    assertThat(entry.history().oldestResolvableEpoch())
        .isEqualTo(20_000 - EpochHistory.MIN_RANGE_COUNT);
  }

  @Test
  void keepsTruncatedEpochsUntilTheirRetentionEnds() {
    MetadataEntry entry = MetadataEntry.NONE;
    for (long epoch = 1; epoch <= 300; epoch++) {
      entry =
          entry
              .startEpoch(epoch, OWNER_ID, epoch - 1, 0)
              .truncateBelow(epoch - 1)
              .releaseBelow(epoch - 1);
    }
    Instant startTime = Instant.parse("2027-01-01T00:00:00Z");
    entry = entry.expireOutcomes(startTime, Duration.ofDays(1));
    Instant endTime = startTime.plus(Duration.ofDays(1));

    assertThat(entry.expireOutcomes(endTime, Duration.ZERO).history().ranges()).hasSize(299);
    assertThat(entry.expireOutcomes(endTime.plusSeconds(1), Duration.ZERO).history().ranges())
        .hasSize(256);
  }

  @Test
  void replacesAStoredExpiryThatNoRetentionExplains() {
    long wrongExpirySeconds = Duration.ofDays(3650).toSeconds();
    var history =
        new EpochHistory(
            0,
            List.of(),
            List.of(new EpochHistory.Range(1, 0, 1, wrongExpirySeconds, Opening.UNKNOWN)));

    assertThat(history.expireRanges(1, 1, Instant.EPOCH, Duration.ofSeconds(60)).ranges())
        .containsExactly(new EpochHistory.Range(1, 0, 1, 61, Opening.UNKNOWN));
  }

  @Test
  void boundsTheHistoryIfTheClockNeverAdvances() {
    int rangeCount = EpochHistory.MAX_RANGE_COUNT + 5;
    var history =
        new EpochHistory(
            0,
            List.of(),
            LongStream.range(0, rangeCount)
                .mapToObj(index -> new EpochHistory.Range(index + 1, index, index + 1))
                .toList());

    assertThat(
            history
                .expireRanges(rangeCount, rangeCount, Instant.EPOCH, Duration.ofDays(1))
                .oldestResolvableEpoch())
        .isEqualTo(6);
  }

  @Test
  void leavesTheCurrentEpochUndecidedUntilTheLogIsDeleted() {
    MetadataEntry entry = MetadataEntry.NONE.startEpoch(3, OWNER_ID, 0, 0);

    assertThat(entry.findFinalRange(3)).isNull();
    assertThat(entry.deleteLog(5).findFinalRange(3)).isEqualTo(new EpochHistory.Range(3, 0, 5));
    assertThat(entry.deleteLog(5).findFinalRange(4)).isNull();
  }

  @Test
  void namesTheClosingEpochInACommitPosition() {
    MetadataEntry entry =
        MetadataEntry.NONE.startEpoch(3, OWNER_ID, 0, 0).startEpoch(9, OWNER_ID, 10, 0);

    assertThat(entry.segments().get(0).getCommit(4)).isEqualTo(new Position(9, 10, 4));
    assertThat(entry.segments().get(0).getCommit(12)).isEqualTo(new Position(9, 10, 10));
    assertThat(entry.segments().get(1).getCommit(4)).isEqualTo(Position.ZERO);
    assertThat(entry.segments().get(1).getCommit(12)).isEqualTo(new Position(9, 2, 2));
  }

  @Test
  void decodesFormat1() throws IOException {
    try (InputStream resource = getClass().getResourceAsStream(FORMAT_1_RESOURCE)) {
      String text = new String(resource.readAllBytes(), StandardCharsets.UTF_8);
      byte[] payload = HexFormat.of().parseHex(text.replaceAll("#.*|\\s", ""));

      assertThat(MetadataEntryCodec.decode(payload)).isEqualTo(createFormat1Entry());
    }
  }

  @Test
  void refusesALaterFormat() {
    assertThatThrownBy(() -> MetadataEntryCodec.decode(new byte[] {7}))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("version=7");
  }

  private static MetadataEntry createFormat1Entry() {
    return MetadataEntry.NONE
        .startEpoch(1, 0, 0, 5)
        .startEpoch(2, 0, 100, 300)
        .rollSegment(150, 6)
        .startEpoch(7, 0, 1000, 6)
        .confirmTruncation(100)
        .truncateBelow(120)
        .releaseBelow(120)
        .removeSegments(segment -> segment.isObsolete(100));
  }
}
