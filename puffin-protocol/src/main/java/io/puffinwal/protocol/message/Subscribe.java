package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.TombstoneGenerations;
import java.time.Duration;

/**
 * Asks a voter to push committed records as {@link Records} with this request's id, in order, while
 * credit remains. One push may exceed the remaining credit. A metadata log pushes only its latest
 * committed entry, and uses no credit.
 *
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}; ignored for a metadata log
 * @param isCoalesced permits the voter to delay the pushes of a segment by {@link
 *     #MAX_COALESCING_DELAY}. A node of release 0.4.0 ignores it.
 */
public record Subscribe(
    @Field(1) QuorumLogId id,
    @Field(2) long startIndexInclusive,
    @Field(3) long confirmedTombstoneGeneration,
    @Field(4) int creditBytes,
    @Field(5) boolean isCoalesced)
    implements QuorumLogRequest {
  /** Well below a group's failure timeout, and the delay of its truncations. */
  public static final Duration MAX_COALESCING_DELAY = Duration.ofMillis(200);

  /** Creates a request for pushes without a delay. */
  public Subscribe(
      QuorumLogId id,
      long startIndexInclusive,
      long confirmedTombstoneGeneration,
      int creditBytes) {
    this(id, startIndexInclusive, confirmedTombstoneGeneration, creditBytes, false);
  }
}
