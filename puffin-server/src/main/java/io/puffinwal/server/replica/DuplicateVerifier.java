package io.puffinwal.server.replica;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R4: compares the records that a writer sends again with the stored ones, by length and checksum.
 * They differ only if several processes own one epoch, which are clones of one memory snapshot. Not
 * thread-safe.
 */
final class DuplicateVerifier {
  /** Bounds the memory of the comparisons that wait for a read. */
  private static final int MAX_PENDING_RECORD_COUNT = 1 << 16;

  private final NodeContext context;
  private int pendingRecordCount;

  DuplicateVerifier(NodeContext context) {
    this.context = context;
  }

  /** Returns the entry's records below the position of an open replica, or null if it has none. */
  static @Nullable RecordBatch findDuplicates(AppendFrame frame, int entry, Replica replica) {
    ReplicaState state = replica.getState();
    long end = state.position().end();
    return frame.getFirstIndex(entry) < end
            && !state.isDeleted()
            && state.promisedEpoch() == replica.getId().epoch()
            && frame.getRecordCount(entry) > 0
        ? frame.expandEntry(entry, replica.getId()).records().slice(0, end)
        : null;
  }

  /** Returns false if one of the records is committed but not stored, or too many reads wait. */
  boolean canVerify(Replica replica, RecordBatch duplicates) {
    long committedEnd = Math.min(duplicates.getEndIndex(), replica.getState().commit().end());
    return pendingRecordCount < MAX_PENDING_RECORD_COUNT
        && replica.getLog().findMissingIndex(duplicates.firstIndex()) >= committedEnd;
  }

  /**
   * Calls back with null if the replica stores the same records, and otherwise with the refusal.
   * The callback may run during this call.
   */
  void verifyDuplicates(
      Replica replica, RecordBatch duplicates, Consumer<@Nullable AppendResponse> callback) {
    long[] headers = listHeaders(duplicates);
    pendingRecordCount += headers.length;
    compareHeaders(
        replica,
        duplicates.firstIndex(),
        headers,
        result -> {
          pendingRecordCount -= headers.length;
          callback.accept(result == Result.OK ? null : createRefusal(replica, result));
        });
  }

  private void compareHeaders(
      Replica replica, long firstIndex, long[] headers, Consumer<Result> callback) {
    context
        .store()
        .readRecords(
            replica.getLog(),
            firstIndex,
            firstIndex + headers.length,
            Limits.MAX_TAIL_BYTES,
            SchedulingGroup.RECOVERY,
            new RequestScope(),
            stored -> {
              int count = stored.count();
              if (count == 0) {
                callback.accept(Result.GAP);
              } else if (!Arrays.equals(listHeaders(stored), 0, count, headers, 0, count)) {
                callback.accept(Result.CONFLICT);
              } else if (count == headers.length) {
                callback.accept(Result.OK);
              } else {
                long[] remaining = Arrays.copyOfRange(headers, count, headers.length);
                compareHeaders(replica, firstIndex + count, remaining, callback);
              }
            });
  }

  private AppendResponse createRefusal(Replica replica, Result result) {
    context.metrics().recordResult(result);
    Partition partition = replica.getPartition();
    return new AppendResponse(
        result, partition.getMemberId(), partition.getGeneration(), 0, Position.ZERO, false);
  }

  /** Returns the length and checksum of each record. */
  private static long[] listHeaders(RecordBatch records) {
    long[] headers = new long[records.count()];
    int offset = records.data().readerIndex();
    for (int index = 0; index < headers.length; index++) {
      headers[index] = records.data().getLong(offset);
      offset += RecordBatch.RECORD_HEADER_BYTES + records.data().getInt(offset);
    }
    return headers;
  }
}
