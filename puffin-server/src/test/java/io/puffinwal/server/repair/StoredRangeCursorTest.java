package io.puffinwal.server.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.CheckRanges;
import io.puffinwal.server.fixture.IncompleteLog;
import org.junit.jupiter.api.Test;

class StoredRangeCursorTest {
  @Test
  void listsAnUnreadableRecordButNotADamagedOne() {
    IncompleteLog log = new IncompleteLog(/* isUnreadable= */ true);

    assertThat(StoredRangeCursor.findRange(log, 0))
        .isEqualTo(new CheckRanges.Range(log.getId(), 0, 1));
    assertThat(StoredRangeCursor.findRange(log, 1)).isNull();
    assertThat(StoredRangeCursor.findRange(new IncompleteLog(/* isUnreadable= */ false), 0))
        .isNull();
  }
}
