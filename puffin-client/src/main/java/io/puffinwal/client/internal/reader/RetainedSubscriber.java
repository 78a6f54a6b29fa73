package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogRecord;
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.List;
import java.util.concurrent.Flow;

/**
 * A consumer's subscriber to a tail. It also reads truncated records that are still retained (R26),
 * and its stream buffers no pushes, so that thousands of streams share one memory limit.
 *
 * <p>Pushes need no demand. Without space, the stream drops the push and stops further ones; the
 * records then form a backlog, which it reads one page per unit of demand.
 *
 * <p>After a possible loss, the stream ends with a {@link
 * java.util.concurrent.CancellationException}.
 */
public interface RetainedSubscriber extends Flow.Subscriber<List<LogRecord>> {
  /** Returns true if the stream may deliver a push now. */
  boolean hasSpace();

  /** Reports that the stream has started or ceased to hold the first records of a pushed batch. */
  void setAssembling(boolean isAssembling);

  /** Returns the sequence from which the stream needs no pushes, or {@link Long#MAX_VALUE}. */
  long getPushEndSequence();

  /** Reports, possibly repeatedly, that committed records wait for demand. */
  void handleBacklog();

  /** Returns the position at the stream's first sequence. */
  LogPosition getStartPosition();

  /** Receives each later entry, if it contains all records that the stream has delivered. */
  void handleEntry(MetadataEntry entry);
}
