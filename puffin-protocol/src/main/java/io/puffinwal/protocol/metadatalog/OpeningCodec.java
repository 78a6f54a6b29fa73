package io.puffinwal.protocol.metadatalog;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes or decodes one list of {@link Opening}s. A principal follows only its first index.
 *
 * <pre>
 * opening = timeDelta (zigzag-encoded)  principalIndex  [principal:string]
 * </pre>
 */
final class OpeningCodec {
  private final List<String> principals = new ArrayList<>();
  private long timeMillis;

  void writeOpening(ByteBuf out, Opening opening) {
    MetadataEntryCodec.writeZigzag(out, opening.timeMillis() - timeMillis);
    timeMillis = opening.timeMillis();
    int index = principals.indexOf(opening.principal());
    Wire.writeVarLong(out, index < 0 ? principals.size() : index);
    if (index < 0) {
      principals.add(opening.principal());
      Wire.writeString(out, opening.principal());
    }
  }

  Opening readOpening(ByteBuf in) {
    timeMillis += MetadataEntryCodec.readZigzag(in);
    int index = Wire.readVarInt(in);
    if (index == principals.size()) {
      principals.add(Wire.readString(in));
    }
    MetadataEntryCodec.check(
        timeMillis >= 0 && timeMillis < Long.MAX_VALUE / 2 && index < principals.size(),
        "an opening has an invalid time or principal");
    return new Opening(timeMillis, principals.get(index));
  }
}
