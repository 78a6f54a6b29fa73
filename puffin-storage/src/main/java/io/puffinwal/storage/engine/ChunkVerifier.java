package io.puffinwal.storage.engine;

import static io.puffinwal.protocol.RecordBatch.RECORD_HEADER_BYTES;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.storage.index.Extent;

/** Splits a loaded chunk into records and verifies their checksums. */
final class ChunkVerifier {
  /** Receives the records of one extent in ascending order. */
  @FunctionalInterface
  interface Visitor {
    void visitDamage(long startIndex, long endIndex);

    /** Receives an intact record at {@code offset} of the data. Returns false to skip the rest. */
    default boolean visitRecord(long index, int offset, int recordBytes) {
      return true;
    }
  }

  private ChunkVerifier() {}

  /**
   * Visits {@code chunk} of log {@code id}, which starts at {@code chunkOffset} of {@code data}.
   */
  static void verifyChunk(
      QuorumLogId id, Extent chunk, ByteBuf data, int chunkOffset, Visitor visitor) {
    int offset = chunkOffset;
    for (long index = chunk.firstIndex() - chunk.detail(); index < chunk.endIndex(); index++) {
      int maxPayloadBytes = chunkOffset + chunk.length() - offset - RECORD_HEADER_BYTES;
      int payloadBytes = maxPayloadBytes < 0 ? -1 : data.getInt(offset);
      if (payloadBytes < 0 || payloadBytes > maxPayloadBytes) {
        visitor.visitDamage(Math.max(index, chunk.firstIndex()), chunk.endIndex());
        return;
      }
      int recordBytes = RECORD_HEADER_BYTES + payloadBytes;
      if (index >= chunk.firstIndex()) {
        if (!RecordBatch.isRecordIntact(data, offset, id, index)) {
          visitor.visitDamage(index, index + 1);
        } else if (!visitor.visitRecord(index, offset, recordBytes)) {
          return;
        }
      }
      offset += recordBytes;
    }
  }
}
