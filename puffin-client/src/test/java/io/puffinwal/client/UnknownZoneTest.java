package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.util.List;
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
}
