package io.puffinwal.client.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaseCountsTest {
  @Test
  void reportsExpiryUntilTheLastOldLeaseIsRemoved() {
    LeaseCounts counts = new LeaseCounts();
    assertThat(counts.hasExpiredLease(7)).isFalse();
    counts.addLease(5);
    counts.addLease(5);
    counts.addLease(6);
    assertThat(counts.hasExpiredLease(6)).isFalse();

    counts.removeLease(5);
    assertThat(counts.hasExpiredLease(7)).isTrue();

    counts.removeLease(5);
    assertThat(counts.hasExpiredLease(7)).isFalse();
  }
}
