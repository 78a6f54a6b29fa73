package io.puffinwal.protocol.metadatalog;

/**
 * R26: the first open or writer recovery of a log under a history number. The records that it has
 * not settled, and the epochs after {@code previousEpoch}, may have been read before they were
 * lost.
 *
 * @param epoch the epoch of that open
 * @param startSequence the end that it settled
 * @param previousEpoch the epoch of the entry from which it derived its own. For a recovery, it
 *     equals {@code epoch}
 * @param previousStartSequence the first sequence of {@code previousEpoch}
 */
public record HistoryBoundary(
    long historyNumber,
    long epoch,
    long startSequence,
    long previousEpoch,
    long previousStartSequence) {}
