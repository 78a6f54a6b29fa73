package io.puffinwal.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.ExtentCodec;
import io.puffinwal.storage.index.ExtentList;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.stream.StreamId;
import java.util.List;
import java.util.UUID;

/**
 * Jazzer target for the disk decoders. Each gets the input with a valid checksum, and must return a
 * consistent value or throw {@link MalformedDataException}.
 */
public final class StorageFuzzer {
  private static final QuorumLogId ID = TestRecords.createSegmentId(0);
  private static final int MANIFEST_FIELD_OFFSET = 16;

  private StorageFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    for (Runnable decoder :
        List.<Runnable>of(
            () -> replayEntries(input),
            () -> decodeExtents(input),
            () -> decodeNode(input),
            () -> decodeManifest(input))) {
      try {
        decoder.run();
      } catch (MalformedDataException expected) {
        // The only permitted failure.
      }
    }
  }

  private static void replayEntries(byte[] input) {
    JournalEntries.decodeEntries(
        Unpooled.wrappedBuffer(input), 0, new Recovery.Replayer(Long.MAX_VALUE));
  }

  private static void decodeExtents(byte[] input) {
    List<Extent> extents = Wire.decode(Unpooled.wrappedBuffer(input), ExtentCodec::decodeExtents);
    ExtentList list = new ExtentList();
    extents.forEach(list::putExtent);
    ByteBuf encoded = Unpooled.buffer();
    ExtentCodec.encodeExtents(list, 0, list.getExtentCount(), encoded);
    if (!ExtentCodec.decodeExtents(encoded).equals(extents)) {
      throw new AssertionError("Round trip changed " + extents);
    }
  }

  private static void decodeNode(byte[] input) {
    ByteBuf content = Unpooled.buffer().writeBytes(input);
    content.writeInt(
        Wire.computeCrc32c(content, 0, input.length) ^ (int) Wire.mixBits(ID.getStableHash()));
    Extent node = new Extent(3, 20, StreamId.JOURNAL, 0, content.writerIndex(), 2, 0, 10);
    List<Extent> children = ExtentCodec.decodeNode(ID, node, content);
    if (children.stream().mapToLong(Extent::getRecordCount).sum() != node.getRecordCount()) {
      throw new AssertionError("Children do not match their node: " + children);
    }
  }

  private static void decodeManifest(byte[] input) {
    byte[] bytes =
        new Manifest(new UUID(0, 0), "node", 4096, 4096, 0, Manifest.Checkpoint.INITIAL).encode();
    int length = Math.min(input.length, bytes.length - MANIFEST_FIELD_OFFSET);
    ByteBuf content =
        Unpooled.wrappedBuffer(bytes).setBytes(MANIFEST_FIELD_OFFSET, input, 0, length);
    content.setInt(0, Wire.computeCrc32c(content, 4, bytes.length - 4));
    if (Manifest.decode(bytes).checkpoint().startOffset() < 0) {
      throw new AssertionError("Negative checkpoint offset");
    }
  }
}
