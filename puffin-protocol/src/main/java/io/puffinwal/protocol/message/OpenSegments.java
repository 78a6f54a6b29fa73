package io.puffinwal.protocol.message;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link RenewLeases}.
 *
 * @param bitmap in the format of {@link BitSet#toByteArray}, the indexes of the segments that this
 *     member knows, and has neither sealed nor deleted
 */
@SuppressWarnings("ArrayRecordComponent") // The content is compared.
public record OpenSegments(
    @Field(1) Result result,
    @Field(2) long memberId,
    @Field(3) long generation,
    @Field(4) byte[] bitmap)
    implements Message {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof OpenSegments open
        && result == open.result
        && memberId == open.memberId
        && generation == open.generation
        && Arrays.equals(bitmap, open.bitmap);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bitmap);
  }

  @Override
  public String toString() {
    return "OpenSegments[" + result + " " + BitSet.valueOf(bitmap) + "]";
  }
}
