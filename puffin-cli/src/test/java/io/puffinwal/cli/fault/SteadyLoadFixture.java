package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;

/** A cluster with busy logs and an idle log, for events that must fail no append. */
abstract class SteadyLoadFixture extends ClusterFixture {
  private static final String IDLE_LOG = "idle";
  private static final int IDLE_RECORD_COUNT = 200;

  SteadyLoad load;
  private long idleEpoch;

  void startLoad(int nodesPerZone) throws Exception {
    startCluster(nodesPerZone);
    startLoad();
  }

  void startLoad() throws Exception {
    try (LogWriter writer = client.openWriter(IDLE_LOG).join()) {
      appendRecords(writer, 0, IDLE_RECORD_COUNT).getLast().join();
      idleEpoch = writer.getEpoch();
    }
    load = closeAfterTest(new SteadyLoad(client));
  }

  void takeOverIdleLog(PuffinClient opener) {
    assertThat(opener.openWriter(IDLE_LOG).join().getSettledEndSequence())
        .isEqualTo(IDLE_RECORD_COUNT);
  }

  void verifyAllRecords() throws Exception {
    PuffinClient reader = createClient(OPERATION_TIMEOUT);
    load.stopAndVerify(reader);
    assertLogEquals(reader, IDLE_LOG, idleEpoch, IDLE_RECORD_COUNT);
  }
}
