package io.puffinwal.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.export.ExportLine.RecordLine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WholeBatchFilterTest {
  @Test
  void omitsExactlyTheBatchesThatLackARecord() {
    // Each bit is one record of three batches of three.
    for (int storedMask = 0; storedMask < 1 << 9; storedMask++) {
      int mask = storedMask;
      List<Long> indexes = new ArrayList<>();
      var filter = new WholeBatchFilter(line -> indexes.add(line.index()));

      LongStream.range(0, 9)
          .filter(index -> ((mask >> index) & 1) != 0)
          .forEach(index -> filter.addLine(createLine(index)));

      assertThat(indexes)
          .isEqualTo(
              LongStream.range(0, 9)
                  .filter(index -> ((mask >> (index / 3 * 3)) & 7) == 7)
                  .boxed()
                  .toList());
      assertThat(filter.getOmittedCount()).isEqualTo(Integer.bitCount(mask) - indexes.size());
    }
  }

  private static RecordLine createLine(long index) {
    return new RecordLine(
        "log", index, 1, 1, 0, 0, index, true, false, false, 1, (int) index % 3, 3, new byte[0]);
  }
}
