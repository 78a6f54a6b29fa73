package io.puffinwal.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.engine.IndexSnapshot.Entry;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.ExtentList;
import io.puffinwal.storage.index.NodeWriter;
import io.puffinwal.storage.stream.DataStream;
import io.puffinwal.storage.stream.StreamId;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Appends the verified records of loaded chunks to the archive, merged into large chunks, and then
 * their index nodes. Runs in the one task that may append to the archive.
 */
final class ArchiveWriter {
  /** Rewriting the middle of an index leaves runs that are too short for the normal fanout. */
  private static final int MAX_ROOT_EXTENT_COUNT = 64;

  private final DataStream archive;
  private final NodeWriter nodeWriter;
  private final ByteBuf content;
  private final int fanout;
  private final int maxChunkBytes;

  /** {@code content} holds the chunks that are marked as replaced. */
  ArchiveWriter(DataStream archive, StoreSettings settings, byte[] content) {
    this.archive = archive;
    this.content = Unpooled.wrappedBuffer(content);
    nodeWriter = new NodeWriter(StreamId.ARCHIVE, () -> archive);
    fanout = settings.indexFanout();
    maxChunkBytes = Math.min(LogUpdater.MAX_CHUNK_BYTES, settings.fileBytes() / 4);
  }

  /** Moves the replaced chunks of {@code snapshot}, and sets its replacements. */
  void rewriteLog(IndexSnapshot snapshot) {
    RootBuilder builder = new RootBuilder(snapshot);
    Set<Extent> unchangedExtents = new HashSet<>();
    for (Entry entry : snapshot.roots) {
      builder.addEntry(entry);
      if (!entry.isReplaced) {
        unchangedExtents.add(entry.extent);
      }
    }
    if (unchangedExtents.size() == snapshot.roots.size()) {
      return;
    }
    builder.finishChunk();
    ExtentList root = builder.root;
    foldRoot(snapshot.log.getId(), root, snapshot.nextIndex == IndexSnapshot.COMPLETE);
    for (int position = 0; position < root.getExtentCount(); position++) {
      Extent extent = root.getExtent(position);
      if (!unchangedExtents.contains(extent)) {
        snapshot.replacements.add(extent);
      }
    }
  }

  private void foldRoot(QuorumLogId id, ExtentList root, boolean isLastTask) {
    int sparseFanout = Math.min(fanout, LogUpdater.SPARSE_FANOUT);
    nodeWriter.foldExtents(id, root, fanout, sparseFanout);
    if (isLastTask) {
      nodeWriter.foldExtents(id, root, sparseFanout, sparseFanout);
      long archiveExtentCount =
          IntStream.range(0, root.getExtentCount())
              .filter(position -> root.getExtent(position).stream() == StreamId.ARCHIVE)
              .count();
      if (archiveExtentCount > MAX_ROOT_EXTENT_COUNT) {
        nodeWriter.foldExtents(id, root, 2, 2);
      }
    }
  }

  private final class RootBuilder implements ChunkVerifier.Visitor {
    private final IndexSnapshot snapshot;
    private final ExtentList root = new ExtentList();

    // The chunk that ends at the archive's end.
    private long chunkFirstIndex;
    private int chunkRecordCount;
    private int chunkBytes;

    RootBuilder(IndexSnapshot snapshot) {
      this.snapshot = snapshot;
    }

    void addEntry(Entry entry) {
      if (!entry.isReplaced) {
        finishChunk();
        root.putExtent(entry.extent);
      } else if (entry.extent.isNode()) {
        entry.children.forEach(this::addEntry);
      } else {
        ChunkVerifier.verifyChunk(
            snapshot.log.getId(), entry.extent, content, entry.contentOffset, this);
      }
    }

    @Override
    public void visitDamage(long startIndex, long endIndex) {
      snapshot.findings.addDamage(startIndex, endIndex);
    }

    @Override
    public boolean visitRecord(long index, int offset, int recordBytes) {
      if (index != chunkFirstIndex + chunkRecordCount || chunkBytes + recordBytes > maxChunkBytes) {
        finishChunk();
      }
      if (chunkRecordCount++ == 0) {
        chunkFirstIndex = index;
      }
      chunkBytes += recordBytes;
      archive.appendBytes(content, offset, recordBytes);
      return true;
    }

    void finishChunk() {
      if (chunkRecordCount > 0) {
        long offset = archive.getEndOffset() - chunkBytes;
        root.putExtent(
            Extent.ofChunk(
                chunkFirstIndex, chunkRecordCount, StreamId.ARCHIVE, offset, chunkBytes));
        chunkRecordCount = 0;
        chunkBytes = 0;
      }
    }
  }
}
