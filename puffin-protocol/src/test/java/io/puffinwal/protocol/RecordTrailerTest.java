package io.puffinwal.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecordTrailerTest {
  private static final QuorumLogId ID =
      new QuorumLogId(LogName.of("log"), 0, 1, QuorumLogId.FIRST_TIMESTAMPED_ORDINAL);

  /** The fixture has a single record with the greatest timestamp, and then a batch of two. */
  @Test
  void decodesSingleRecordsAndBatches() {
    RecordBatch records =
        RecordBatch.create(
            ID,
            0,
            Stream.of(
                    "aa7fffffffffffffff", "bb000000028000000000000005", "000100028000000000000005")
                .map(HexFormat.of()::parseHex)
                .toList());
    List<String> fields = new ArrayList<>();

    records.copyRecords(
        ID.getTimestampBytes(),
        (index, payload, timestampMillis, batchIndex, batchSize) ->
            fields.add(
                "%s %d %d/%d"
                    .formatted(
                        HexFormat.of().formatHex(payload),
                        timestampMillis,
                        batchIndex,
                        batchSize)));

    assertThat(fields).containsExactly("aa " + Long.MAX_VALUE + " 0/1", "bb 5 0/2", " 5 1/2");
    assertThat(records.getLastTimestampMillis(ID)).isEqualTo(5);
  }
}
