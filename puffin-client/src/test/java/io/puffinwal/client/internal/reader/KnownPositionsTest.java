package io.puffinwal.client.internal.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.internal.reader.KnownPositions.KnownPosition;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.LogPosition;
import org.junit.jupiter.api.Test;

class KnownPositionsTest {
  /** Epoch 2 is lost, and the log has kept the uncommitted records of epoch 1 that it discarded. */
  @Test
  void greaterSequenceOfAnEarlierEpochReplacesNoPosition() {
    var positions = new KnownPositions();
    LogName name = LogName.of("ledger");

    positions.addPosition(name, new LogPosition(0, 1, 5));
    positions.addPosition(name, new LogPosition(0, 2, 10));
    positions.addPosition(name, new LogPosition(0, 1, 12));
    positions.addPosition(name, new LogPosition(0, 1, 14));

    assertThat(positions.listPositions(name))
        .map(KnownPosition::position)
        .containsExactly(new LogPosition(0, 2, 10), new LogPosition(0, 1, 14));
  }
}
