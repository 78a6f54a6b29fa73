package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class UnknownZoneTest {
  @Test
  void everyOperationFailsWithTheValidZones() throws IOException {
    try (StubCluster cluster = new StubCluster();
        PuffinClient client = cluster.createBuilder().setZone("A").build()) {
      var tail = new EndRecordingSubscriber(() -> {});
      client.openReader("log").tailRecords(0).subscribe(tail);
      Throwable openFailure = catchThrowable(client.openWriter("log")::join).getCause();
      var replay = new EndRecordingSubscriber(() -> {});
      client.openReader("log").replayRecords(0, 1).subscribe(replay);

      assertThat(
              List.of(
                  openFailure,
                  tail.end.join(),
                  replay.end.join(),
                  catchThrowable(client.listLogs("")::join).getCause(),
                  catchThrowable(client.openReader("log").getRange()::join).getCause(),
                  catchThrowable(client.openReader("log").iterateRecords(0, 1)::hasNext)))
          .hasOnlyElementsOfType(RequestRefusedException.class)
          .allMatch(failure -> failure.getMessage().contains("zone=A validZones=[a, b, c]"));
    }
  }

  @Test
  void takesTheZoneFromTheEnvironmentUnlessItIsSet() throws IOException {
    Map<String, String> environment = Map.of("PUFFIN_ZONE", "east");
    try (StubCluster cluster = new StubCluster();
        PuffinClient client = cluster.createBuilder().buildInEnvironment(environment);
        PuffinClient zonelessClient =
            cluster.createBuilder().setZone("").buildInEnvironment(environment)) {
      assertThatThrownBy(client.openWriter("log")::join).hasMessageContaining("zone=east");
      zonelessClient.openWriter("log").join().close();
    }
  }
}
