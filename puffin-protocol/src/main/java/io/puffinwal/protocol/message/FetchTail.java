package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;

/**
 * R4: a marker whose receiver first reads the records that it lacks from its peers. Answered by
 * {@link AppendResponse}, with GAP if no peer has supplied them.
 *
 * @param holderNodeId the node to read from first
 */
public record FetchTail(@Field(1) String holderNodeId, @Field(2) Append marker)
    implements QuorumLogRequest {

  @Override
  public QuorumLogId id() {
    return marker.id();
  }
}
