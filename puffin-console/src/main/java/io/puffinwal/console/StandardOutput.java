package io.puffinwal.console;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStream;

/** Access to stdout that, unlike {@link System#out}, reports write errors. */
public final class StandardOutput {
  private static final int BUFFER_BYTES = 256 * 1024;

  private StandardOutput() {}

  public static OutputStream openStream() {
    return new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);
  }
}
