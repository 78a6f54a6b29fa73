package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import java.util.List;

/**
 * R26: an opener's report that the cursors of {@code consumerIds} exceed the end that it has
 * settled, so their records are lost. The voter verifies that, and gives those consumers new ids.
 * Idempotent. Answered by a {@link StoreCursorsResponse} once its state has none of the ids, and by
 * a retryable failure until then.
 *
 * @param id the metadata log that stores the cursors
 */
public record ResetConsumers(@Field(1) QuorumLogId id, @Field(2) List<Long> consumerIds)
    implements QuorumLogRequest {}
