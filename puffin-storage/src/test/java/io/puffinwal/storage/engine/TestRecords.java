package io.puffinwal.storage.engine;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import java.util.Random;
import java.util.stream.LongStream;

/** Records whose size and content are a function of their log and index. */
record TestRecords(int maxPayloadBytes) {
  static QuorumLogId createSegmentId(int logNumber) {
    return new QuorumLogId(LogName.of("log-" + logNumber), logNumber % 7, 1, 0);
  }

  /** Returns the state of a segment whose records [trimIndex, endIndex) are committed. */
  static ReplicaState createState(long trimIndex, long endIndex) {
    Position position = new Position(1, endIndex);
    return ReplicaState.EMPTY
        .withPromise(1, ReplicaState.NO_OWNER)
        .withPosition(position, new byte[0])
        .withCommit(position)
        .withTrimIndex(trimIndex);
  }

  byte[] createPayload(QuorumLogId id, long index) {
    Random random = new Random(id.getStableHash() + index * 0x9e3779b97f4a7c15L);
    byte[] payload = new byte[random.nextInt(maxPayloadBytes + 1)];
    random.nextBytes(payload);
    return payload;
  }

  RecordBatch createBatch(QuorumLogId id, long startIndex, long endIndex) {
    return RecordBatch.create(
        id,
        startIndex,
        LongStream.range(startIndex, endIndex).mapToObj(i -> createPayload(id, i)).toList());
  }
}
