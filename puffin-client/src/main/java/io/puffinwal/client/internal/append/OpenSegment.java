package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.TombstoneGenerationLease;
import io.puffinwal.protocol.QuorumLogId;

/**
 * The segment that a log's owner appends to, whose metadata entry is committed (R10).
 *
 * @param scope fails when the writer is fenced or permanently refused
 * @param onMisplaced runs when records commit in a partition that the client wants to leave. Hot
 *     logs thus move first, and idle ones never
 */
public record OpenSegment(
    QuorumLogId id,
    long startSequence,
    AppendQueue queue,
    Scope scope,
    TombstoneGenerationLease lease,
    Runnable onMisplaced) {}
