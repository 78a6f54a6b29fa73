package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class OutcomeUnknownExceptionTest {
  @Test
  void describesTheAppendWithoutRetainingTheMessage() {
    var failure = new OutcomeUnknownException("log", 2, 3, new ClosedException("Closed."));

    assertThat(failure.toString()).contains("log=log epoch=2 sequence=3").endsWith("Closed.");
    assertThat(failure.getMessage()).isNotSameAs(failure.getMessage());
  }
}
