package io.puffinwal.ownership;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;

/** Streams that report each use as progress, so that a large state causes no callback timeout. */
final class SnapshotStreams {
  private SnapshotStreams() {}

  static ByteArrayInputStream createInput(byte[] bytes, int byteCount, Runnable onProgress) {
    return new ByteArrayInputStream(bytes, 0, byteCount) {
      @Override
      public synchronized int read() {
        reportProgress(1);
        return super.read();
      }

      @Override
      public synchronized int read(byte[] buffer, int offset, int length) {
        reportProgress(length);
        return super.read(buffer, offset, length);
      }

      // A read that consumes nothing is no progress, so a loop at the end times out.
      private void reportProgress(int length) {
        if (length > 0 && available() > 0) {
          onProgress.run();
        }
      }
    };
  }

  static ByteArrayOutputStream createOutput(Runnable onProgress) {
    return new ByteArrayOutputStream() {
      @Override
      public synchronized void write(int value) {
        onProgress.run();
        super.write(value);
      }

      @Override
      public synchronized void write(byte[] buffer, int offset, int length) {
        onProgress.run();
        super.write(buffer, offset, length);
      }
    };
  }
}
