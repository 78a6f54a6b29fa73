package io.puffinwal.storage.index;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.VarIntBuffer;
import io.puffinwal.storage.stream.DataStream;
import io.puffinwal.storage.stream.StreamId;
import java.util.function.Supplier;

/**
 * Keeps index roots small by moving runs of extents into nodes on disk ("folding"). A root holds
 * fewer extents than the fanout per level and contiguous range, so its size is logarithmic in the
 * number of records.
 */
public final class NodeWriter {
  /** Limits the lower-level extents that a node absorbs. */
  private static final int MAX_CHILD_COUNT = 1024;

  private final StreamId streamId;
  private final Supplier<DataStream> openStream;
  private final ByteBuf encodedNode = new VarIntBuffer();

  /** Folds only extents of {@code streamId}. {@code openStream} returns it, ready for an append. */
  public NodeWriter(StreamId streamId, Supplier<DataStream> openStream) {
    this.streamId = streamId;
    this.openStream = openStream;
  }

  /**
   * Folds every run of {@code chunkFanout} chunks or {@code nodeFanout} nodes of one level. Returns
   * the change of the estimated record bytes, which is due to rounding.
   */
  public long foldExtents(QuorumLogId id, ExtentList list, int chunkFanout, int nodeFanout) {
    long addedBytes = 0;
    int maxLevel = 0;
    for (int level = 0; level <= maxLevel && level < Extent.MAX_LEVEL; level++) {
      int fanout = level == 0 ? chunkFanout : nodeFanout;
      if (list.getAddedExtentCount() < nodeFanout) {
        break;
      }
      int runStart = 0;
      int levelCount = 0;
      long runFirstIndex = 0;
      long runEndIndex = -1;

      for (int position = 0; position < list.getAddedExtentCount(); position++) {
        maxLevel = Math.max(maxLevel, list.getLevel(position));
        if (list.getLevel(position) > level || list.getStream(position) != streamId) {
          runEndIndex = -1;
          continue;
        }
        if (list.getFirstIndex(position) != runEndIndex
            || list.getEndIndex(position) - runFirstIndex > Integer.MAX_VALUE) {
          runStart = position;
          levelCount = 0;
          runFirstIndex = list.getFirstIndex(position);
        }
        runEndIndex = list.getEndIndex(position);
        levelCount += list.getLevel(position) == level ? 1 : 0;
        if (levelCount == fanout || position + 1 - runStart == MAX_CHILD_COUNT) {
          addedBytes += writeNode(id, list, runStart, position + 1, level + 1);
          maxLevel = Math.max(maxLevel, level + 1);
          position = runStart;
          runEndIndex = -1;
        }
      }
    }
    return addedBytes;
  }

  private long writeNode(QuorumLogId id, ExtentList list, int from, int to, int level) {
    long lowOffset = Long.MAX_VALUE;
    long recordBytes = 0;
    for (int position = from; position < to; position++) {
      lowOffset = Math.min(lowOffset, list.getLowOffset(position));
      recordBytes += list.getRecordBytes(position);
    }
    long firstIndex = list.getFirstIndex(from);
    long endIndex = list.getEndIndex(to - 1);
    DataStream stream = openStream.get();
    long offset = stream.getEndOffset();
    ExtentCodec.encodeNode(id, offset, list, from, to, encodedNode.clear());
    stream.appendBytes(encodedNode, 0, encodedNode.writerIndex());
    int meanRecordBytes = (int) Math.ceilDiv(recordBytes, endIndex - firstIndex);
    Extent node =
        new Extent(
                firstIndex,
                endIndex,
                streamId,
                offset,
                encodedNode.writerIndex(),
                level,
                0,
                meanRecordBytes)
            .withLowOffset(lowOffset);
    list.replaceExtents(from, to, node);
    return node.getRecordBytes() - recordBytes;
  }
}
