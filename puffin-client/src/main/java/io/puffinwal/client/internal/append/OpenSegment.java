package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.TombstoneGenerationLease;
import io.puffinwal.protocol.QuorumLogId;

/**
 * The segment that a log's owner appends to, whose metadata entry is committed (R10).
 *
 * @param scope fails when the writer is fenced or permanently refused
 */
public record OpenSegment(
    QuorumLogId id,
    long startSequence,
    AppendQueue queue,
    Scope scope,
    TombstoneGenerationLease lease) {}
