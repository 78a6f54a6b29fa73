package io.puffinwal.client.internal.append;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.client.AppendCallback;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.AppendFrame;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One {@link AppendFrame} and the callbacks of its records. A {@link FrameBuilder} fills it under
 * its lock; afterwards it belongs to the event loop, which reuses it with another buffer.
 *
 * <p>Invariant: a record is detached, or below {@code settledCount} and committed, or has had no
 * outcome and is in no queue. This holds at every allocation.
 */
final class Frame {
  /** The log that adds its next record. */
  interface Source {
    CommitQueue getCommits();

    int getSlot();

    long getSegmentHash();

    long getSegmentStart();

    long getTombstoneGeneration();
  }

  /** The capacity that a frame needs besides the payload of its only record. */
  static final int OVERHEAD_BYTES =
      AppendFrame.HEADER_BYTES + RecordBatch.RECORD_HEADER_BYTES + AppendFrame.ENTRY_BYTES;

  private static final byte[] NO_PAYLOAD = new byte[0];

  @Nullable Frame next;
  long sequence;

  /** The zones that have every record that is not detached. */
  int acknowledgedZones;

  /** The zones that have refused a record, which is then detached. */
  int refusingZones;

  long acceptedNanos;
  long sentNanos;
  long firstAckNanos;
  final long[] writtenNanosByZone = new long[Limits.MAX_ZONE_COUNT];

  private final CommitQueue[] queues;
  private final AppendCallback[] callbacks;
  private final long[] sequences;
  private final long[] indexes;
  private final int[] slots;
  private final int[] crcs;

  /** Negative for a detached record. */
  private final int[] uncommittedCounts;

  /** The start of each record, and the end of the last. */
  private final int[] offsets;

  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private ByteBuffer view = buffer.nioBuffer();
  private int recordCount;
  private int settledCount;
  private long tombstoneGeneration;

  Frame(int maxRecordCount) {
    queues = new CommitQueue[maxRecordCount];
    callbacks = new AppendCallback[maxRecordCount];
    sequences = new long[maxRecordCount];
    indexes = new long[maxRecordCount];
    slots = new int[maxRecordCount];
    crcs = new int[maxRecordCount];
    uncommittedCounts = new int[maxRecordCount];
    offsets = new int[maxRecordCount + 1];
    offsets[0] = AppendFrame.HEADER_BYTES;
  }

  /** Takes over the caller's reference to {@code newBuffer}. */
  void attachBuffer(ByteBuf newBuffer) {
    buffer = newBuffer;
    view = newBuffer.nioBuffer(0, newBuffer.capacity());
    tombstoneGeneration = Long.MAX_VALUE;
  }

  /** Empties the frame. A connection may still hold its own reference to the buffer. */
  void releaseBuffer() {
    Arrays.fill(queues, 0, recordCount, null);
    Arrays.fill(callbacks, 0, recordCount, null);
    recordCount = 0;
    settledCount = 0;
    acknowledgedZones = 0;
    refusingZones = 0;
    buffer.release();
  }

  int getMaxRecordCount() {
    return queues.length;
  }

  int getCapacityBytes() {
    return view.capacity();
  }

  int getSizeBytes() {
    return offsets[recordCount] + recordCount * AppendFrame.ENTRY_BYTES;
  }

  int getRecordCount() {
    return recordCount;
  }

  int getSlot(int recordIndex) {
    return slots[recordIndex];
  }

  /** Returns the segment's index after the record. */
  long getEndIndex(int recordIndex) {
    return indexes[recordIndex] + 1;
  }

  /** Returns the index after the run of one slot's records that starts at {@code startIndex}. */
  int findRunEnd(int startIndex) {
    int endIndex = startIndex + 1;
    while (endIndex < recordCount && slots[endIndex] == slots[startIndex]) {
      endIndex++;
    }
    return endIndex;
  }

  boolean hasSpace(int payloadBytes) {
    int requiredBytes = payloadBytes + RecordBatch.RECORD_HEADER_BYTES + AppendFrame.ENTRY_BYTES;
    return recordCount < queues.length && getSizeBytes() + requiredBytes <= getCapacityBytes();
  }

  /** Copies the record into the frame. Allocates nothing. */
  void addRecord(
      Source source,
      long recordSequence,
      byte[] payload,
      int offset,
      int length,
      int crc,
      AppendCallback callback) {
    int count = recordCount;
    long index = recordSequence - source.getSegmentStart();
    int payloadOffset = offsets[count] + RecordBatch.RECORD_HEADER_BYTES;
    view.putInt(offsets[count], length);
    view.putInt(offsets[count] + 4, crc ^ RecordBatch.hashIdentity(source.getSegmentHash(), index));
    view.put(payloadOffset, payload, offset, length);
    offsets[count + 1] = payloadOffset + length;
    queues[count] = source.getCommits();
    callbacks[count] = callback;
    sequences[count] = recordSequence;
    indexes[count] = index;
    slots[count] = source.getSlot();
    crcs[count] = crc;
    uncommittedCounts[count] = (int) (recordSequence - source.getCommits().getCommittedEnd());
    tombstoneGeneration = Math.min(tombstoneGeneration, source.getTombstoneGeneration());
    recordCount = count + 1;
  }

  long getTombstoneGeneration() {
    return tombstoneGeneration;
  }

  /** Adds one entry for each run of records of one log, and the header. */
  void encodeFrame(AppendFrame.Header header) {
    buffer.writerIndex(offsets[recordCount]);
    for (int first = 0; first < recordCount; ) {
      int end = findRunEnd(first);
      AppendFrame.writeEntry(
          buffer,
          slots[first],
          indexes[end - 1] - uncommittedCounts[end - 1],
          indexes[first],
          end - first,
          offsets[end] - offsets[first]);
      first = end;
    }
    AppendFrame.finishFrame(buffer, 0, offsets[recordCount] - AppendFrame.HEADER_BYTES, header);
  }

  /** Returns the result of {@link #encodeFrame}. */
  ByteBuf getEncoded() {
    return buffer;
  }

  /** Reports every pending record as committed. */
  void commitRecords() {
    while (settledCount < recordCount) {
      commitUnobservedRecords(findObservedRecord());
      if (settledCount < recordCount) {
        commitObservedRun();
      }
    }
  }

  boolean isDetached(int recordIndex) {
    return uncommittedCounts[recordIndex] < 0;
  }

  /** Returns true if the record has neither had its outcome nor been detached. */
  boolean isPending(int recordIndex) {
    return recordIndex >= settledCount && !isDetached(recordIndex);
  }

  /** Moves a pending record to its log's queue. The encoded frame keeps it. */
  void detachRecord(int index, boolean keepsPayload) {
    byte[] payload = keepsPayload ? new byte[getPayloadBytes(index)] : NO_PAYLOAD;
    view.get(offsets[index] + RecordBatch.RECORD_HEADER_BYTES, payload);
    PendingAppend append =
        new PendingAppend(sequences[index], getPayloadBytes(index), payload, callbacks[index]);
    append.crc = crcs[index];
    queues[index].addDetached(append);
    uncommittedCounts[index] = -1;
  }

  /** This short loop also lets the CPU overlap the cache misses of the logs. */
  private int findObservedRecord() {
    int index = settledCount;
    while (index < recordCount && !queues[index].isObserved() && !isDetached(index)) {
      index++;
    }
    return index;
  }

  /** Has no branch that a fault takes, so no fault invalidates its compiled code. */
  private void commitUnobservedRecords(int endIndex) {
    while (settledCount < endIndex) {
      commitRun();
    }
  }

  /** Skips a detached record. A log's detached records precede its pending ones. */
  private void commitObservedRun() {
    if (isDetached(settledCount)) {
      settledCount++;
      return;
    }
    CommitQueue queue = queues[settledCount];
    queue.commitPredecessors(sequences[settledCount]);
    commitRun();
    queue.notifyObservers();
  }

  /** Commits the next record and the adjacent ones of the same log. */
  private void commitRun() {
    int startIndex = settledCount;
    int endIndex = findRunEnd(startIndex);
    int count = endIndex - startIndex;
    CommitQueue queue = queues[startIndex];
    queue.commitRecords(
        sequences[startIndex] + count,
        count,
        offsets[endIndex] - offsets[startIndex] - count * RecordBatch.RECORD_HEADER_BYTES);
    while (settledCount < endIndex) {
      int index = settledCount++;
      queue.runCallback(sequences[index], callbacks[index], null);
    }
  }

  private int getPayloadBytes(int index) {
    return offsets[index + 1] - offsets[index] - RecordBatch.RECORD_HEADER_BYTES;
  }
}
