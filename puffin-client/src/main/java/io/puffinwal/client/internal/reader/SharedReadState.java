package io.puffinwal.client.internal.reader;

import io.puffinwal.protocol.LogName;
import io.puffinwal.runtime.rpc.ReadWindow;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * What the reads of all event loops of one client share. Thread-safe.
 *
 * @param readAheadBytes bounds the pages that no subscriber has asked for yet. It is only tried,
 *     never awaited, so subscribers that stall with such pages block no other stream
 * @param readerFactory returns a reader on an event loop that sends no appends
 * @param ambiguousSequenceByEpoch R29: from this sequence on, both a writer of this client and a
 *     clone of it may have accepted an append
 */
public record SharedReadState(
    Semaphore readAheadBytes,
    ReadWindow window,
    Function<LogName, ReaderHandle> readerFactory,
    Map<LogEpoch, Long> ambiguousSequenceByEpoch,
    UnknownAppendTable unknownAppends,
    KnownPositions knownPositions) {
  /** Identifies a writer. */
  public record LogEpoch(LogName name, long epoch) {}
}
