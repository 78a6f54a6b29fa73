package io.puffinwal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.server.fixture.IncompleteLog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAMissingTailAsDamagedUnlessItIsUnreadable(boolean isUnreadable) {
    Replica replica = new Replica(new IncompleteLog(isUnreadable), null);
    replica.missingRecordCount = replica.countMissingRecords();

    assertThat(replica.hasMissingRecord(0, 1)).isTrue();
    assertThat(replica.hasDamagedTail()).isEqualTo(!isUnreadable);
  }
}
