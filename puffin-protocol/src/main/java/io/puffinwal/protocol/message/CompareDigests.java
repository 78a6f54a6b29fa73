package io.puffinwal.protocol.message;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R19: asks a voter in which buckets its replicas differ from the sender's. Answered by {@link
 * CompareDigestsResponse} once the compared state is durable.
 */
public record CompareDigests(@Field(1) List<Section> sections) implements Message {
  /**
   * Some buckets of one partition.
   *
   * @param bucketBits the number of leading bits of an id's stable hash that select its bucket
   * @param digests a sequence of {@code bucket:u32 digest:u64}
   */
  @SuppressWarnings("ArrayRecordComponent") // The content is compared.
  public record Section(
      @Field(1) int partition, @Field(2) int bucketBits, @Field(3) byte[] digests) {
    public static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Section section
          && partition == section.partition
          && bucketBits == section.bucketBits
          && Arrays.equals(digests, section.digests);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(digests);
    }

    @Override
    public String toString() {
      return "partition=%d bucketBits=%d bucketCount=%d"
          .formatted(partition, bucketBits, digests.length / ENTRY_BYTES);
    }
  }
}
