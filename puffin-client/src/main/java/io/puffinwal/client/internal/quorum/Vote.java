package io.puffinwal.client.internal.quorum;

import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.OpenSegments;
import io.puffinwal.protocol.message.ReplicaPage;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.StoreCursorsResponse;

/** A response from one zone, with the fields that decide whether it counts in a quorum (R17). */
public record Vote<R extends Message>(
    int zoneIndex, Result result, long memberId, long generation, R response) {

  /**
   * Returns true for the results that calls with this type of response evaluate. Any other says
   * nothing about the voter's state: a page that is NOT_STORED, for example, is not an empty page.
   */
  boolean isCountable() {
    return switch (result) {
      case OK -> true;
      case FENCED -> response instanceof StatusResponse || response instanceof AppendResponse;
      case DELETED -> !(response instanceof ReplicaPage || response instanceof OpenSegments);
      case GAP, CONFLICT -> response instanceof AppendResponse;
      case NOT_STORED -> response instanceof StoreCursorsResponse;
      case NOT_VOTER, EXPIRED_GENERATION, FULL, TRIMMED -> false;
    };
  }

  static <R extends Message> Vote<R> of(int zoneIndex, R response) {
    if (response instanceof StatusResponse status) {
      return new Vote<>(
          zoneIndex, status.result(), status.memberId(), status.generation(), response);
    }
    if (response instanceof AppendResponse append) {
      return new Vote<>(
          zoneIndex, append.result(), append.memberId(), append.generation(), response);
    }
    if (response instanceof StoreCursorsResponse stored) {
      return new Vote<>(
          zoneIndex, stored.result(), stored.memberId(), stored.generation(), response);
    }
    if (response instanceof OpenSegments open) {
      return new Vote<>(zoneIndex, open.result(), open.memberId(), open.generation(), response);
    }
    ReplicaPage page = (ReplicaPage) response;
    return new Vote<>(zoneIndex, page.result(), page.memberId(), page.generation(), response);
  }
}
