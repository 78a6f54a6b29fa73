package io.puffinwal.client.internal.append;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.internal.cluster.AppendTimings;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.FrameAck;
import it.unimi.dsi.fastutil.ints.IntLongBiConsumer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One {@link AppendFrame} and the callbacks of its records. A {@link FrameBuilder} fills it under
 * its lock; afterwards it belongs to the event loop, which reuses it with another buffer.
 *
 * <p>A record is <em>pending</em> until it commits or returns to its log's queue. Its bytes stay in
 * the frame either way, so every transmission of a frame has the same entries.
 *
 * <p>R30: a batch counts as one record of this class, so no frame, entry or commit splits it.
 */
final class Frame {
  /** The log that adds its next record. */
  interface Source {
    CommitQueue getCommits();

    int getSlot();

    long getSegmentHash();

    long getSegmentStart();

    long getTombstoneGeneration();

    /** Stores the new record's {@link #toLocation location}, and returns its predecessor's. */
    long swapLastLocation(long location);

    /** Takes back the last record that it has added, which is pending. Allocates nothing. */
    void addReturned(PendingAppend append, long previousLocation);
  }

  /**
   * An entry without records (R14). It is independent of the log's records, and is never returned.
   *
   * @param onDone receives true if the watermark commits it
   */
  record Truncation(int slot, long index, long tombstoneGeneration, Consumer<Boolean> onDone) {}

  private enum RecordState {
    PENDING,
    COMMITTED,
    /** Returned, or committed and announced to the voters. */
    FINISHED
  }

  /** The capacity that a frame needs besides the payload of its only record. */
  static final int OVERHEAD_BYTES =
      AppendFrame.HEADER_BYTES
          + RecordBatch.RECORD_HEADER_BYTES
          + Long.BYTES
          + AppendFrame.ENTRY_BYTES;

  private static final int RECORD_INDEX_BITS = 16;

  @Nullable Frame next;
  long sequence;

  /** The zones that have every record. */
  int acknowledgedZones;

  /** The zones that have refused a record of the frame's latest transmission. */
  int refusingZones;

  /** Whether the frame's round trip has ended, with a quorum or without. */
  boolean isMeasured;

  /** The acceptance time of all records that bypass the backlog, which saves their clock reads. */
  long openedNanos;

  long sentNanos;
  long firstAckNanos;
  final long[] writtenNanosByZone = new long[Limits.MAX_ZONE_COUNT];

  // One element per record.
  private CommitQueue[] queues = {};
  private AppendCallback[] callbacks = {};
  private RecordState[] states = {};

  /** Null for a single record. */
  private @Nullable PendingAppend[] batches = {};

  private long[] sequences = {};
  private long[] indexes = {};
  private long[] previousLocations = {};
  private long[] acceptedNanosByRecord = {};
  private int[] slots = {};
  private int[] uncommittedCounts = {};

  /** Whether the record has committed since the last {@link #reportLatencies}. */
  private boolean[] hasUnreportedLatency = {};

  /** The zones that have the record, and have refused another one. */
  private int[] acceptingZones = {};

  /** The start of each record, and the end of the last. */
  private int[] offsets = {AppendFrame.HEADER_BYTES};

  private final List<Truncation> truncations = new ArrayList<>(0);
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

  /** For writing to {@link #buffer}. Empty in a compact frame. */
  private ByteBuffer view = buffer.nioBuffer();

  private boolean isCompact;
  private int recordCount;
  private int committedCount;
  private int returnedCount;
  private long tombstoneGeneration;

  Frame(int maxRecordCount) {
    resizeArrays(maxRecordCount);
  }

  /** Returns the number that identifies a record among those of the stream. */
  private long toLocation(int recordIndex) {
    return sequence << RECORD_INDEX_BITS | recordIndex;
  }

  static long getSequence(long location) {
    return location >>> RECORD_INDEX_BITS;
  }

  static int getRecordIndex(long location) {
    return (int) location & ((1 << RECORD_INDEX_BITS) - 1);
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
    Arrays.fill(batches, 0, recordCount, null);
    truncations.clear();
    recordCount = 0;
    committedCount = 0;
    returnedCount = 0;
    acknowledgedZones = 0;
    refusingZones = 0;
    isMeasured = false;
    isCompact = false;
    buffer.release();
  }

  /** Moves a sent frame to the heap, where it takes only the memory that its records need. */
  void compactMemory() {
    resizeArrays(recordCount);
    ByteBuf copy = Unpooled.wrappedBuffer(ByteChunks.copyBytes(buffer));
    view = Unpooled.EMPTY_BUFFER.nioBuffer();
    buffer.release();
    buffer = copy;
    isCompact = true;
    for (int index = 0; index < recordCount; index++) {
      PendingAppend batch = batches[index];
      // A returned batch is in its backlog or in another frame.
      if (batch != null && isPending(index)) {
        batch.setBody(PendingAppend.NO_BODY);
      }
    }
  }

  private void resizeArrays(int maxRecordCount) {
    queues = Arrays.copyOf(queues, maxRecordCount);
    callbacks = Arrays.copyOf(callbacks, maxRecordCount);
    states = Arrays.copyOf(states, maxRecordCount);
    batches = Arrays.copyOf(batches, maxRecordCount);
    sequences = Arrays.copyOf(sequences, maxRecordCount);
    indexes = Arrays.copyOf(indexes, maxRecordCount);
    previousLocations = Arrays.copyOf(previousLocations, maxRecordCount);
    acceptedNanosByRecord = Arrays.copyOf(acceptedNanosByRecord, maxRecordCount);
    hasUnreportedLatency = Arrays.copyOf(hasUnreportedLatency, maxRecordCount);
    slots = Arrays.copyOf(slots, maxRecordCount);
    uncommittedCounts = Arrays.copyOf(uncommittedCounts, maxRecordCount);
    acceptingZones = Arrays.copyOf(acceptingZones, maxRecordCount);
    offsets = Arrays.copyOf(offsets, maxRecordCount + 1);
  }

  int getMaxRecordCount() {
    return queues.length;
  }

  /** Returns the size of the buffer that {@link SendBudget} counts, or 0 for a compact frame. */
  int getCapacityBytes() {
    return isCompact ? 0 : view.capacity();
  }

  int getSizeBytes() {
    return offsets[recordCount] + (recordCount + truncations.size()) * AppendFrame.ENTRY_BYTES;
  }

  int getRecordCount() {
    return recordCount;
  }

  int getSlot(int recordIndex) {
    return slots[recordIndex];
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
    int requiredBytes = payloadBytes + OVERHEAD_BYTES - AppendFrame.HEADER_BYTES;
    return recordCount + truncations.size() < queues.length
        && getSizeBytes() + requiredBytes <= getCapacityBytes();
  }

  /** Copies the record into the frame. Allocates nothing. */
  void addRecord(
      Source source,
      long recordSequence,
      byte[] payload,
      int offset,
      int length,
      long timestampMillis,
      int crc,
      AppendCallback callback,
      long acceptedNanos) {
    view.put(offsets[recordCount] + RecordBatch.RECORD_HEADER_BYTES, payload, offset, length);
    finishRecord(source, recordSequence, length, timestampMillis, crc, callback, acceptedNanos);
  }

  /** Completes the next record, whose payload is in the frame. */
  private void finishRecord(
      Source source,
      long recordSequence,
      int length,
      long timestampMillis,
      int crc,
      AppendCallback callback,
      long acceptedNanos) {
    int count = recordCount;
    long index = recordSequence - source.getSegmentStart();
    int payloadOffset = offsets[count] + RecordBatch.RECORD_HEADER_BYTES;
    int storedBytes = length + Long.BYTES;
    view.putLong(payloadOffset + length, timestampMillis);
    view.putInt(offsets[count], storedBytes);
    view.putInt(offsets[count] + 4, crc ^ RecordBatch.hashIdentity(source.getSegmentHash(), index));
    registerRecord(
        source, recordSequence, index, payloadOffset + storedBytes, callback, acceptedNanos);
  }

  /** Copies a record or a batch of the backlog into the frame. Allocates nothing. */
  void addAppend(Source source, PendingAppend append) {
    if (append.recordCount == 1) {
      append.writeBody(view, offsets[recordCount] + RecordBatch.RECORD_HEADER_BYTES);
      finishRecord(
          source,
          append.sequence,
          append.bodyBytes,
          append.timestampMillis,
          append.crc,
          append.callback,
          append.acceptedNanos);
      return;
    }
    int offset = offsets[recordCount];
    long index = append.sequence - source.getSegmentStart();
    append.writeBody(view, offset);
    AppendBody.finishRecords(view, offset, append, source.getSegmentHash(), index);
    batches[recordCount] = append;
    registerRecord(
        source,
        append.sequence,
        index,
        offset + append.bodyBytes,
        append.callback,
        append.acceptedNanos);
  }

  private void registerRecord(
      Source source,
      long recordSequence,
      long index,
      int endOffset,
      AppendCallback callback,
      long acceptedNanos) {
    int count = recordCount;
    offsets[count + 1] = endOffset;
    queues[count] = source.getCommits();
    callbacks[count] = callback;
    acceptedNanosByRecord[count] = acceptedNanos;
    hasUnreportedLatency[count] = false;
    sequences[count] = recordSequence;
    indexes[count] = index;
    slots[count] = source.getSlot();
    states[count] = RecordState.PENDING;
    acceptingZones[count] = 0;
    previousLocations[count] = source.swapLastLocation(toLocation(count));

    tombstoneGeneration = Math.min(tombstoneGeneration, source.getTombstoneGeneration());
    recordCount = count + 1;
  }

  /** Needs the space of an empty record. */
  void addTruncation(Truncation truncation) {
    truncations.add(truncation);
    tombstoneGeneration = Math.min(tombstoneGeneration, truncation.tombstoneGeneration);
  }

  List<Truncation> getTruncations() {
    return truncations;
  }

  long getTombstoneGeneration() {
    return tombstoneGeneration;
  }

  /** Adds one entry for each run of records of one log, and the header. */
  void encodeFrame(AppendFrame.Header header) {
    encodeEntries(buffer.writerIndex(offsets[recordCount]), header);
  }

  /**
   * Encodes the frame again into {@code out}. The entries have the current commit positions, so a
   * voter that has missed the earlier frames skips them (R6) instead of reporting a gap.
   */
  void encodeCopy(ByteBuf out, AppendFrame.Header header) {
    encodeEntries(out.writeBytes(buffer, 0, offsets[recordCount]), header);
  }

  /** Returns the result of {@link #encodeFrame}. */
  ByteBuf getEncoded() {
    return buffer;
  }

  private void encodeEntries(ByteBuf out, AppendFrame.Header header) {
    for (int first = 0, end; first < recordCount; first = end) {
      end = findRunEnd(first);
      // A returned record may have been committed by a later epoch, which this one cannot announce.
      if (isPending(first)) {
        uncommittedCounts[first] = (int) (sequences[first] - queues[first].getCommittedEnd());
      }
      AppendFrame.writeEntry(
          out,
          slots[first],
          indexes[first] - uncommittedCounts[first],
          indexes[first],
          (int) (getEndIndex(end - 1) - indexes[first]),
          offsets[end] - offsets[first]);
    }
    for (Truncation truncation : truncations) {
      AppendFrame.writeTruncation(out, truncation.slot, truncation.index);
    }
    AppendFrame.finishFrame(out, 0, offsets[recordCount] - AppendFrame.HEADER_BYTES, header);
  }

  boolean isPending(int recordIndex) {
    return states[recordIndex] == RecordState.PENDING;
  }

  boolean hasPendingRecords() {
    return committedCount + returnedCount < recordCount;
  }

  boolean areAllRecordsCommitted() {
    return committedCount == recordCount;
  }

  /** Returns the zones that have acknowledged the record. */
  int getAcceptingZones(int recordIndex) {
    return acknowledgedZones | acceptingZones[recordIndex];
  }

  /** Records that the zone has every entry except {@code refusals}. */
  void acceptEntries(int zoneIndex, List<FrameAck.Refusal> refusals) {
    BitSet refusedEntries = new BitSet();
    refusals.forEach(refusal -> refusedEntries.set(refusal.entryIndex()));
    for (int index = 0, entry = -1; index < recordCount; index++) {
      entry += index == 0 || slots[index] != slots[index - 1] ? 1 : 0;
      acceptingZones[index] |= refusedEntries.get(entry) ? 0 : 1 << zoneIndex;
    }
  }

  /** Forgets the answers of the zone's previous member. */
  void clearAnswers(int zoneIndex) {
    acknowledgedZones &= ~(1 << zoneIndex);
    refusingZones &= ~(1 << zoneIndex);
    for (int index = 0; index < recordCount; index++) {
      acceptingZones[index] &= ~(1 << zoneIndex);
    }
  }

  /**
   * Commits the records from {@code startIndex} to the end of their run, if they are the oldest
   * uncommitted ones of their log. A callback may return any record.
   */
  void commitRun(int startIndex, int endIndex) {
    CommitQueue queue = queues[startIndex];
    if (sequences[startIndex] == queue.getCommittedEnd()) {
      for (int index = startIndex; index < endIndex && isPending(index); index++) {
        states[index] = RecordState.COMMITTED;
        hasUnreportedLatency[index] = true;
        committedCount++;
        PendingAppend batch = batches[index];
        if (batch == null) {
          queue.commitAppend(1, getPayloadBytes(index), callbacks[index]);
        } else {
          queue.commitAppend(batch.recordCount, batch.bodyBytes, batch.callback);
        }
      }
      queue.notifyObservers();
    }
  }

  /**
   * Adds the records that have committed since the last call to {@code timings}. Allocates nothing.
   *
   * @param ack the response of {@code zoneIndex} that has committed them, or null if none has
   */
  void reportLatencies(
      AppendTimings timings,
      int zoneIndex,
      @Nullable FrameAck ack,
      long receivedNanos,
      long completedNanos) {
    for (int first = 0, end; first < recordCount; first = end) {
      long acceptedNanos = acceptedNanosByRecord[first];
      int appendCount = 0;
      for (end = first; end < recordCount && acceptedNanosByRecord[end] == acceptedNanos; end++) {
        appendCount += hasUnreportedLatency[end] ? 1 : 0;
        hasUnreportedLatency[end] = false;
      }
      if (appendCount > 0) {
        timings.recordFrame(
            appendCount,
            acceptedNanos,
            sentNanos,
            ack == null ? sentNanos : writtenNanosByZone[zoneIndex],
            ack == null ? 0 : ack.queueMicros(),
            ack == null ? 0 : ack.diskMicros(),
            receivedNanos,
            completedNanos);
      }
    }
  }

  /** Passes the slot and end index of each run that has committed since the last call. */
  void announceCommits(IntLongBiConsumer announcer) {
    for (int first = 0, end; first < recordCount; first = end) {
      end = findRunEnd(first);
      if (states[end - 1] == RecordState.COMMITTED) {
        states[end - 1] = RecordState.FINISHED;
        announcer.accept(slots[first], getEndIndex(end - 1));
      }
    }
  }

  /**
   * Moves a pending record to the front of its log's backlog. The record keeps its checksum.
   *
   * @param keepsPayload false if the record is never sent again
   */
  void returnRecord(int index, Source queue, boolean keepsPayload) {
    PendingAppend batch = batches[index];
    if (batch != null && keepsPayload && !batch.hasBody()) {
      byte[] body = new byte[batch.bodyBytes];
      buffer.getBytes(offsets[index], body);
      AppendBody.restoreBody(body, batch, queue.getSegmentHash(), indexes[index]);
      batch.setBody(body);
    }
    PendingAppend append = batch == null ? copyRecord(index, queue, keepsPayload) : batch;
    if (keepsPayload) {
      append.splitBody();
    }
    queue.addReturned(append, previousLocations[index]);
    states[index] = RecordState.FINISHED;
    returnedCount++;
  }

  private PendingAppend copyRecord(int index, Source queue, boolean keepsPayload) {
    int length = getPayloadBytes(index);
    byte[] payload = keepsPayload ? new byte[length] : PendingAppend.NO_BODY;
    buffer.getBytes(offsets[index] + RecordBatch.RECORD_HEADER_BYTES, payload);
    int crc =
        buffer.getInt(offsets[index] + 4)
            ^ RecordBatch.hashIdentity(queue.getSegmentHash(), indexes[index]);
    long timestampMillis = buffer.getLong(offsets[index + 1] - Long.BYTES);
    return new PendingAppend(
        sequences[index],
        1,
        length,
        timestampMillis,
        crc,
        payload,
        callbacks[index],
        acceptedNanosByRecord[index]);
  }

  /** Returns the segment's index after a record or a batch. */
  private long getEndIndex(int index) {
    PendingAppend batch = batches[index];
    return indexes[index] + (batch == null ? 1 : batch.recordCount);
  }

  private int getPayloadBytes(int index) {
    return offsets[index + 1] - offsets[index] - RecordBatch.RECORD_HEADER_BYTES - Long.BYTES;
  }
}
