package io.puffinwal.simulation.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayedRebuildOracleTest {
  private final RebuildOrder order = new RebuildOrder();

  @Test
  void recognizesRebuildThatWasPromisedFirstOnlyOnce() {
    order.observePromise("a0", 10);
    order.observePromise("a0", 20);

    assertThat(order.observeWrite(20)).isEqualTo(Long.MAX_VALUE);
    assertThat(order.observeWrite(10)).isEqualTo(20);
    assertThat(order.observeWrite(10)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void exemptsNoRebuildThatWasFirstPromisedAfterGreaterWrite() {
    order.observePromise("a0", 20);
    order.observeWrite(20);
    order.observePromise("b0", 10);

    assertThat(order.observeWrite(10)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void exemptsNoRebuildThatOneNodePromisedAfterGreaterPromise() {
    order.observePromise("b0", 10);
    order.observePromise("a0", 20);
    order.observePromise("a0", 10);
    order.observeWrite(20);

    assertThat(order.observeWrite(10)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void exemptsNoRebuildWithoutPromise() {
    order.observeWrite(20);

    assertThat(order.observeWrite(10)).isEqualTo(Long.MAX_VALUE);
  }
}
