package io.puffinwal.protocol.metadatalog;

import io.puffinwal.protocol.MalformedDataException;

/** Jazzer target for the directory entry's decoder. */
public final class DirectoryEntryFuzzer {
  private DirectoryEntryFuzzer() {}

  /** Requires a {@link MalformedDataException}, or a usable entry that survives a round trip. */
  public static void fuzzerTestOneInput(byte[] payload) {
    DirectoryEntry entry;
    try {
      entry = DirectoryEntryCodec.decode(payload);
    } catch (MalformedDataException expected) {
      return;
    }
    if (!DirectoryEntryCodec.decode(DirectoryEntryCodec.encode(entry)).equals(entry)) {
      throw new AssertionError("Round trip changed " + entry);
    }
    if (!entry.isDeleted() && entry.findSegment(entry.truncationPoint()) == null) {
      throw new AssertionError("No segment holds the truncation point: " + entry);
    }
    if (entry.epoch() < Long.MAX_VALUE) {
      DirectoryEntry successor =
          entry.startEpoch(entry.epoch() + 1, entry.getKnownEndSequence(), 0);
      DirectoryEntryCodec.decode(DirectoryEntryCodec.encode(successor));
    }
  }
}
