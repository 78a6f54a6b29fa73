package io.puffinwal.server.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.Wire;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The content of one page of a {@link DeletedLogTable}. Immutable.
 *
 * <p>A page is the only record of a private log in the store. That log's id has the greatest name
 * that the page may hold, and an epoch and ordinal that no request is admitted for.
 *
 * <pre>
 * page = (name  stateLength:varint  state)*   in ascending order of name
 * </pre>
 */
public final class DeletedLogPage {
  private final byte[] payload;
  private final int[] entryOffsets;

  private DeletedLogPage(byte[] payload) {
    this.payload = payload;
    IntStream.Builder offsets = IntStream.builder();
    for (ByteBuf in = Unpooled.wrappedBuffer(payload); in.isReadable(); ) {
      offsets.add(in.readerIndex());
      in.skipBytes(Wire.readLength(in));
      in.skipBytes(Wire.readLength(in));
    }
    entryOffsets = offsets.build().toArray();
  }

  public static boolean isPageId(QuorumLogId id) {
    return id.isDeletedLogPage();
  }

  static QuorumLogId createPageId(int partition, LogName lastName) {
    return QuorumLogId.ofDeletedLogPage(partition, lastName);
  }

  public static DeletedLogPage fromRecord(RecordBatch record) {
    return new DeletedLogPage(record.copyPayloads().getFirst());
  }

  /** Returns pages of similar size that hold {@code states}, by their last names. */
  static NavigableMap<LogName, DeletedLogPage> encodePages(
      NavigableMap<LogName, ReplicaState> states, int pageBytes) {
    ByteBuf out = Unpooled.buffer();
    Map<LogName, Integer> endOffsets = new LinkedHashMap<>();
    states.forEach(
        (name, state) -> {
          name.encode(out);
          Wire.writeBytes(out, Wire.encode(state::encode));
          endOffsets.put(name, out.writerIndex());
        });
    int targetBytes = out.writerIndex() / Math.ceilDiv(out.writerIndex(), pageBytes);
    NavigableMap<LogName, DeletedLogPage> pages = new TreeMap<>();
    endOffsets.forEach(
        (name, endOffset) -> {
          int sizeBytes = endOffset - out.readerIndex();
          if (sizeBytes >= targetBytes || endOffset == out.writerIndex()) {
            pages.put(name, new DeletedLogPage(ByteBufUtil.getBytes(out.readSlice(sizeBytes))));
          }
        });
    return pages;
  }

  public NavigableMap<LogName, ReplicaState> decodeStates() {
    NavigableMap<LogName, ReplicaState> states = new TreeMap<>();
    for (ByteBuf in = Unpooled.wrappedBuffer(payload); in.isReadable(); ) {
      states.put(LogName.decode(in), ReplicaState.decode(in.readSlice(Wire.readLength(in))));
    }
    return states;
  }

  /** Returns the state of {@code name}, or the empty state. */
  ReplicaState getState(LogName name) {
    ByteBuf in = Unpooled.wrappedBuffer(payload);
    for (int low = 0, high = entryOffsets.length; low < high; ) {
      int middle = (low + high) >>> 1;
      int order = LogName.decode(in.readerIndex(entryOffsets[middle])).compareTo(name);
      if (order == 0) {
        return ReplicaState.decode(in.readSlice(Wire.readLength(in)));
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ReplicaState.EMPTY;
  }

  RecordBatch toRecord(QuorumLogId pageId, long index) {
    return RecordBatch.create(pageId, index, List.of(payload));
  }

  int getSizeBytes() {
    return payload.length;
  }
}
