package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeTime;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.Network;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** R28: a writer with a wrong clock uses the time of a majority of nodes. */
class SlowClockVoteScenarioTest extends DirectClientScenario {
  @Test
  @ExtendWith(FirstSeedResolver.class)
  void twoWrongClocksShiftNoTimestampIfTheThirdVoterIsSlow() {
    assertHasCurrentTime(startWriterClient(Duration.ofHours(1), Duration.ofMillis(700)));
  }

  @RepeatedTest(2)
  void equallyWrongClocksShiftNoTimestampIfTheThirdVoterIsSlow() {
    assertHasCurrentTime(startWriterClient(Duration.ofMinutes(5), Duration.ofMillis(700)));
  }

  @RepeatedTest(2)
  void oneWrongClockAndAStalledVoterFailNoOpen() {
    assertHasCurrentTime(startWriterClient(Duration.ZERO, Duration.ofHours(1)));
  }

  /** Zone A's clock is 5 minutes ahead, and zone C's responses with a time take {@code delay}. */
  private PuffinClient startWriterClient(Duration clockShift, Duration delay) {
    startCluster(1);
    scheduler.skipWallClockTime(Duration.ofDays(1));
    getVoter(ZONE_A).getProcess().shiftWallClock(Duration.ofMinutes(5));
    SimulatedProcess process = startClient().getProcess();
    process.shiftWallClock(clockShift);
    PuffinClient client =
        connectClient(
            process,
            createDelayingEndpoint(process, delay),
            builder -> builder.setOperationTimeout(Duration.ofSeconds(10)));
    waitForResult(client.listLogs(""));
    return client;
  }

  private void assertHasCurrentTime(PuffinClient client) {
    LogWriter writer = waitForResult(client.openWriter("log"));

    long nowMillis = scheduler.getWallClockNanos() / 1_000_000;
    waitForResult(writer.appendRecord(new byte[1]));
    LogRecord record = waitForResult(client.openReader("log").readRecords(0, 1, 1000)).getFirst();

    assertThat(record.timestampMillis() - nowMillis)
        .as("timestamp error in milliseconds")
        .isBetween(-3_000L, 3_000L);
  }

  /**
   * Delays only the responses with the time of zone C, so that its voter stays responsive to pings.
   */
  private Network createDelayingEndpoint(SimulatedProcess process, Duration delay) {
    Network endpoint = network.createEndpoint(process);
    String slowAddress = getVoter(ZONE_C).getAddress();
    return (address, trafficClass, listener) ->
        endpoint.connect(
            address,
            trafficClass,
            address.equals(slowAddress)
                ? new DelayingListener(process, delay, listener)
                : listener);
  }

  private record DelayingListener(
      SimulatedProcess process, Duration delay, ConnectionListener delegate)
      implements ConnectionListener {
    @Override
    public void handleMessage(long requestId, Message message) {
      if (message instanceof StatusResponse || message instanceof NodeTime) {
        ByteBuf frame = Unpooled.buffer();
        Frames.writeFrame(frame, requestId, message);
        process.schedule(delay.toNanos(), () -> Frames.readFrame(frame, delegate::handleMessage));
      } else {
        delegate.handleMessage(requestId, message);
      }
    }

    @Override
    public void handleClose(String cause) {
      delegate.handleClose(cause);
    }
  }
}
