package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.CheckRanges;
import io.puffinwal.protocol.message.CheckRangesResponse;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * R30: a former member that is short of space trims to the end of each range that a voter reports
 * as trimmed. That end must be a batch boundary, although the former member's stored range may end
 * inside a batch.
 */
class CheckRangesTest extends RebuildFixture {
  private static final String LOG_NAME = "batches";
  private static final int BATCH_SIZE = 4;

  private LogWriter writer;
  private QuorumLogId segmentId;

  @BeforeEach
  void appendTwoBatches() {
    startCluster(1, 1);
    PuffinClient client = createClient();
    writer = waitForResult(client.openWriter(LOG_NAME));
    List<byte[]> batch = Collections.nCopies(BATCH_SIZE, new byte[1]);
    waitForResult(writer.appendBatch(batch));
    waitForResult(writer.appendBatch(batch));
    var segment = waitForResult(client.describeLog(LOG_NAME)).segments().getLast();
    segmentId =
        new QuorumLogId(
            LogName.of(LOG_NAME), segment.partition(), segment.epoch(), segment.ordinal());
  }

  @Test
  void trimmedRangeEndsAtTheTrimIndexOfTheVoter() {
    waitForResult(writer.truncateLog(BATCH_SIZE));

    assertThat(queryTrimmedRanges(0, 2)).containsExactly(createRange(0, BATCH_SIZE));
    assertThat(queryTrimmedRanges(0, BATCH_SIZE + 2)).containsExactly(createRange(0, BATCH_SIZE));
    assertThat(queryTrimmedRanges(BATCH_SIZE, BATCH_SIZE + 2)).isEmpty();
  }

  @Test
  void trimmedRangeOfADeletedSegmentIsUnbounded() {
    waitForResult(writer.deleteLog());

    assertThat(queryTrimmedRanges(0, 2)).containsExactly(createRange(0, Long.MAX_VALUE));
  }

  private List<CheckRanges.Range> queryTrimmedRanges(long startIndex, long endIndex) {
    cluster.runFor(SETTLING_DURATION);
    var formerMember = new RawClient(cluster.getNode("a0"), "peer");
    formerMember.sendRequest(
        2, new CheckRanges(segmentId.partition(), List.of(createRange(startIndex, endIndex))));
    cluster.runFor(SETTLING_DURATION);
    return ((CheckRangesResponse) formerMember.getLastResponse()).trimmedRanges();
  }

  private CheckRanges.Range createRange(long startIndex, long endIndex) {
    return new CheckRanges.Range(segmentId, startIndex, endIndex);
  }
}
