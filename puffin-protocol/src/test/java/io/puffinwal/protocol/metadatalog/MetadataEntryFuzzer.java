package io.puffinwal.protocol.metadatalog;

import io.puffinwal.protocol.MalformedDataException;

/** Jazzer target for the metadata entry's decoder. */
public final class MetadataEntryFuzzer {
  private MetadataEntryFuzzer() {}

  /** Requires a {@link MalformedDataException}, or a usable entry that survives a round trip. */
  public static void fuzzerTestOneInput(byte[] payload) {
    MetadataEntry entry;
    try {
      entry = MetadataEntryCodec.decode(payload);
    } catch (MalformedDataException expected) {
      return;
    }
    if (!MetadataEntryCodec.decode(MetadataEntryCodec.encode(entry)).equals(entry)) {
      throw new AssertionError("Round trip changed " + entry);
    }
    if (!entry.isDeleted() && entry.findSegment(entry.truncationPoint()) == null) {
      throw new AssertionError("No segment holds the truncation point: " + entry);
    }
    if (entry.epoch() < Long.MAX_VALUE) {
      MetadataEntry successor =
          entry.startEpoch(entry.epoch() + 1, 1, entry.getKnownEndSequence(), 0);
      MetadataEntryCodec.decode(MetadataEntryCodec.encode(successor));
    }
  }
}
