package io.puffinwal.protocol.cluster;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * A version of the software, and the highest <em>feature level</em> that it supports.
 *
 * <p>The cluster's feature level selects what nodes and clients write and send. It is also the
 * version of the wire protocol. Only an operator raises it, and nothing lowers it, so releases can
 * be mixed and exchanged as long as each supports that level.
 */
public record Release(String version, int maxFeatureLevel) {
  /** The lowest level at which nodes and clients run. A cluster below it is migrated first. */
  public static final int MIN_FEATURE_LEVEL = 5;

  /** From this level on, nodes and clients use the formats that release 0.3.1 cannot read. */
  public static final int RELEASE_040_FEATURE_LEVEL = 6;

  /** From this level on, nodes and clients use the formats that release 0.4.0 cannot read. */
  public static final int RELEASE_041_FEATURE_LEVEL = 7;

  public static final Release CURRENT = new Release("0.4.1", RELEASE_041_FEATURE_LEVEL);

  /** The release of a node that has not started since it was registered or migrated. */
  public static final Release UNKNOWN = new Release("unknown", 0);

  public static Release decode(ByteBuf in) {
    return new Release(Wire.readString(in), Wire.readVarInt(in));
  }

  public void encode(ByteBuf out) {
    Wire.writeString(out, version);
    Wire.writeVarLong(out, maxFeatureLevel);
  }
}
