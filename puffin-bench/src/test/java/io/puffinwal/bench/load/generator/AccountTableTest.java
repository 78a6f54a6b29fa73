package io.puffinwal.bench.load.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.load.workload.Workload;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccountTableTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reachesTheFinalTableOnlyFromAnIntactSnapshot(boolean isDamaged) throws IOException {
    var workload = new Workload();
    workload.logs = 1;
    workload.rate = 400;
    var plan = new RunPlan(workload, 1);
    var first = new AccountTable(plan, 0);
    while (first.getNextArrival().getTimeNanos() < 0) {
      first.applyArrival();
    }
    var snapshot = new ByteArrayOutputStream();
    first.writeContent(new DataOutputStream(snapshot));
    byte[] bytes = snapshot.toByteArray();
    bytes[100] ^= (byte) (isDamaged ? 1 : 0);

    var second = new AccountTable(plan, 0);
    second.readContent(new DataInputStream(new ByteArrayInputStream(bytes)));
    while (!second.getNextArrival().isExhausted()) {
      second.applyArrival();
    }

    assertThat(second.getNextArrival().getSequence()).isBetween(9500L, 10_500L);
    assertThat(second.hasSameContent(AccountTable.computeFinalTable(plan, 0)))
        .isEqualTo(!isDamaged);
  }
}
