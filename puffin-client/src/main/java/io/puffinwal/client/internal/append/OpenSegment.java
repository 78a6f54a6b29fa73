package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.TombstoneGenerationLease;
import io.puffinwal.protocol.QuorumLogId;
import java.util.function.Consumer;

/**
 * The segment that a log's owner appends to, whose metadata entry is committed (R10).
 *
 * @param scope fails when the writer is fenced or permanently refused
 * @param onMoveOffer runs when the log should leave the partition. Commits and appends cause most
 *     offers, so hot logs move first
 */
public record OpenSegment(
    QuorumLogId id,
    long startSequence,
    AppendQueue queue,
    Scope scope,
    TombstoneGenerationLease lease,
    Consumer<MoveCause> onMoveOffer) {}
