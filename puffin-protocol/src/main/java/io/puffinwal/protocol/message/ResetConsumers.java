package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import java.util.List;

/**
 * R26: the report of a 0.3.1 opener that the cursors of {@code consumerIds} exceed its settled end.
 * It changes nothing, because the statement that lost the records has replaced those ids. Answered
 * by a {@link StoreCursorsResponse} once the voter's state has none of them, and by a retryable
 * failure until then.
 *
 * @param id the metadata log that stores the cursors
 */
public record ResetConsumers(@Field(1) QuorumLogId id, @Field(2) List<Long> consumerIds)
    implements QuorumLogRequest {}
