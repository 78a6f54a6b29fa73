package io.puffinwal.cli.export;

import io.puffinwal.restore.RestoreSource;
import io.puffinwal.restore.SourceRecord;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A temporary file with the records that an import has verified, so that it restores exactly those,
 * even from a pipe or a file that changes. Only its owner can read it, and it has no name, so it
 * disappears with the process. One thread writes, and then any number read.
 *
 * <p>Layout of a record: {@code timestampMillis:i64 length:i32 endsBatch:u8 payload}.
 */
final class RecordSpool implements AutoCloseable {
  private static final int RECORD_HEADER_BYTES = Long.BYTES + Integer.BYTES + 1;

  private final Path directory;
  private final FileChannel channel;
  private final DataOutputStream output;
  private long endOffset;

  RecordSpool(Path directory) throws IOException {
    this.directory = directory;
    channel =
        FileChannel.open(
            Files.createTempFile(directory, "puffin-import-", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    output =
        new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16));
  }

  /** Returns the offset of the next record. */
  long getEndOffset() {
    return endOffset;
  }

  void appendRecord(byte[] payload, long timestampMillis, boolean endsBatch) throws IOException {
    try {
      output.writeLong(timestampMillis);
      output.writeInt(payload.length);
      output.writeBoolean(endsBatch);
      output.write(payload);
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
    endOffset += RECORD_HEADER_BYTES + payload.length;
  }

  /** Makes all records readable. */
  void flushRecords() throws IOException {
    try {
      output.flush();
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
  }

  private IOException createWriteFailure(IOException cause) {
    return new IOException(
        "cannot copy the records to directory=%s: %s. Pass a --temp-directory with as much free space as the export's size."
            .formatted(directory, cause.getMessage()),
        cause);
  }

  /** Returns a reader of the records from {@code startOffset} on. */
  RestoreSource.RecordReader openReader(long startOffset) {
    return new RestoreSource.RecordReader() {
      private long offset = startOffset;

      @Override
      public SourceRecord readRecord() throws IOException {
        ByteBuffer header = readBytes(RECORD_HEADER_BYTES);
        return new SourceRecord(
            readBytes(header.getInt(Long.BYTES)).array(),
            header.getLong(0),
            header.get(RECORD_HEADER_BYTES - 1) != 0);
      }

      private ByteBuffer readBytes(int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
          if (channel.read(buffer, offset + buffer.position()) < 0) {
            throw new EOFException("The temporary file has no record at offset=" + offset);
          }
        }
        offset += length;
        return buffer;
      }
    };
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
