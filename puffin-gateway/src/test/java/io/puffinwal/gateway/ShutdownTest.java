package io.puffinwal.gateway;

import static io.puffinwal.gateway.TestWriteStream.createOpen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.grpc.Status;
import io.puffinwal.client.ClosedException;
import io.puffinwal.gateway.v1.Failure.Code;
import io.puffinwal.gateway.v1.WriterProgress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ShutdownTest extends GatewayFixture {
  @Test
  void closeWaitsForAcceptedAppendsAndRejectsLaterOnes() throws Exception {
    var stream = new TestWriteStream(channel);
    long writerId = stream.openWriter("log");
    long idleId = stream.openWriter("idle");
    cluster.loseMajority();
    stream.sendAppend(writerId, 0, 1);
    waitUntil(() -> client.getMetrics().pendingBytes() > 0);

    var close = CompletableFuture.runAsync(server::close, Thread::startVirtualThread);
    stream.waitForProgress(idleId, WriterProgress::hasStop);
    stream.sendAppend(writerId, 1, 1);
    assertThat(stream.runCommand(createOpen("other")).getFailure().getCode())
        .isEqualTo(Code.UNAVAILABLE);
    cluster.restoreMajority();

    WriterProgress progress = stream.waitForProgress(writerId, WriterProgress::hasStop);
    assertThat(progress.getCommittedEndSequence()).isEqualTo(1);
    assertThat(progress.getStop().getRejectedStartSequence()).isEqualTo(1);
    assertThat(progress.getStop().getCause().getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(stream.waitForStatus().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    close.join();
    server.waitForTermination();
  }

  @Test
  void stoppedClientEndsTheWaitForTermination() {
    client.close();

    assertThatExceptionOfType(ClosedException.class).isThrownBy(server::waitForTermination);
  }
}
