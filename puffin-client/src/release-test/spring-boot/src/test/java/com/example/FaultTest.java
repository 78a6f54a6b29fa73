package com.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.testkit.TestCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Uses the shaded test kit beside the shaded client and the application's own Netty. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FaultTest {
  private static final byte[] PAYLOAD = {1};

  private final TestCluster cluster = TestCluster.start();
  private final PuffinClient client =
      PuffinClient.createBuilder(cluster.getEndpoints())
          .setOperationTimeout(Duration.ofMinutes(1))
          .build();
  private final LogWriter writer = client.openWriter("payments").join();

  @AfterEach
  void closeCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void fencedWriterIsRejected() {
    cluster.fenceLog("payments");

    assertFailure(AppendRejectedException.class, writer.appendRecord(PAYLOAD));
  }

  @ParameterizedTest
  @EnumSource(AppendOutcome.class)
  void unknownOutcomeResolves(AppendOutcome outcome) {
    writer.appendRecord(PAYLOAD).join();
    cluster.forceUnknownOutcome("payments", outcome);

    var unknown = assertFailure(OutcomeUnknownException.class, writer.appendRecord(PAYLOAD));

    client.openWriter("payments").join();
    var resolution = client.resolveAppend("payments", unknown.getEpoch(), unknown.getSequence());
    assertEquals(outcome, resolution.join());
  }

  @Test
  void appendWaitsForMajority() {
    cluster.loseMajority();
    CompletableFuture<Long> append = writer.appendRecord(PAYLOAD);
    var builder = PuffinClient.createBuilder(cluster.getEndpoints());
    try (PuffinClient otherClient = builder.setOperationTimeout(Duration.ofMillis(500)).build()) {
      assertFailure(UnavailableException.class, otherClient.openWriter("refunds"));
    }
    assertFalse(append.isDone());

    cluster.restoreMajority();
    assertEquals(0, append.join());
  }

  private static <T> T assertFailure(Class<T> expectedType, CompletableFuture<?> future) {
    Throwable cause = assertThrows(CompletionException.class, future::join).getCause();
    return assertInstanceOf(expectedType, cause);
  }
}
