package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreallocationTest {
  private final StoreFixture fixture =
      new StoreFixture(1, StoreSettings.createDefault(256 << 20), 1000);
  private final StoredLog log = fixture.getOrCreateLog(1);

  /** The {@code isPreallocated} argument of each file creation. */
  private final List<Object> preallocationFlags = new ArrayList<>();

  @Test
  void zeroFillsFilesOnlyAfterTheWriteRateHasStayedLow() {
    fixture.isStalled =
        (method, arguments) -> {
          if (method.equals("createFile")) {
            preallocationFlags.add(arguments.get(2));
          }
          return false;
        };
    appendBursts(3, Duration.ofMillis(50));

    // Each pause makes the journal's own rate estimate low.
    preallocationFlags.clear();
    appendBursts(2, Duration.ofMillis(200));
    assertThat(preallocationFlags).containsOnly(false);

    fixture.loop.runFor(Duration.ofSeconds(5));
    preallocationFlags.clear();
    appendBursts(1, Duration.ofMillis(50));
    assertThat(preallocationFlags).contains(true);
  }

  /** A burst is about 5 MB. */
  private void appendBursts(int count, Duration pause) {
    for (int index = 0; index < count; index++) {
      fixture.appendRecords(log, 10_000);
      fixture.loop.runFor(pause);
    }
  }
}
