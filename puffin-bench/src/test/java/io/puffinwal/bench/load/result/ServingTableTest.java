package io.puffinwal.bench.load.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.puffinwal.bench.load.result.ResultLine.MemberLoss;
import io.puffinwal.bench.load.result.ResultLine.Serving;
import org.junit.jupiter.api.Test;

class ServingTableTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long END_NANOS = 60_000 * MILLISECOND;

  private final ServingTable table = new ServingTable();

  @Test
  void timesAFailoverFromTheLossAndAMoveFromTheStop() {
    table.addLoss(new MemberLoss(0, 5000 * MILLISECOND));
    table.addServing(new Serving(7, 1, 0, -MILLISECOND, 17_000 * MILLISECOND, false));
    table.addServing(new Serving(7, 2, 1, 6200 * MILLISECOND, 30_000 * MILLISECOND, false));
    table.addServing(new Serving(7, 3, 0, 30_020 * MILLISECOND, Long.MAX_VALUE, true));

    Summary.Group group = table.summarizeGroup(END_NANOS);

    assertThat(group.failovers().getFirst().second()).isEqualTo(5);
    assertThat(group.failovers().getFirst().readyMs().max()).isCloseTo(1200, withinPercentage(1));
    assertThat(group.movePauseMs().count()).isOne();
    assertThat(group.movePauseMs().max()).isCloseTo(20, withinPercentage(1));
    assertThat(table.countVerifiedLogs()).isOne();
  }

  @Test
  void logThatNobodyTakesOverIsNeverReady() {
    table.addLoss(new MemberLoss(0, 5000 * MILLISECOND));
    table.addServing(new Serving(7, 1, 0, 0, Long.MAX_VALUE, false));

    assertThat(table.summarizeGroup(END_NANOS).failovers().getFirst().readyMs().max()).isInfinite();
    assertThat(table.countVerifiedLogs()).isZero();
  }
}
