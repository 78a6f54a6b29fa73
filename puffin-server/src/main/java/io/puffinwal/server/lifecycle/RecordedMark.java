package io.puffinwal.server.lifecycle;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.storage.DiskMark;

/**
 * R20: a node's entry in the metadata store. Encoded as a format version byte and three varints.
 *
 * @param ownerIncarnation the only incarnation that may record marks; a later one claims the entry
 *     before it writes to its disk
 * @param mark the node's disk has been durable at least up to this
 */
public record RecordedMark(long ownerIncarnation, DiskMark mark) {
  private static final int FORMAT_VERSION = 1;

  public static String getKey(String nodeId) {
    return "mark-" + nodeId;
  }

  /** Decodes a value; an absent key is the entry of a node that has never started. */
  public static RecordedMark decode(MetadataStore.VersionedValue value) {
    if (value.version() == MetadataStore.ABSENT_VERSION) {
      return new RecordedMark(0, new DiskMark(0, 0));
    }
    return Wire.decode(
        Unpooled.wrappedBuffer(value.value()),
        in -> {
          int formatVersion = in.readUnsignedByte();
          if (formatVersion != FORMAT_VERSION) {
            throw new MalformedDataException(
                "Unsupported disk mark format: version=%d supportedVersion=%d"
                    .formatted(formatVersion, FORMAT_VERSION));
          }
          return new RecordedMark(
              Wire.readVarLong(in), new DiskMark(Wire.readVarLong(in), Wire.readVarLong(in)));
        });
  }

  public byte[] encode() {
    return Wire.encode(
        out -> {
          out.writeByte(FORMAT_VERSION);
          Wire.writeVarLong(out, ownerIncarnation);
          Wire.writeVarLong(out, mark.incarnation());
          Wire.writeVarLong(out, mark.offset());
        });
  }
}
