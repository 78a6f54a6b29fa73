package io.puffinwal.client.internal.reader;

import io.puffinwal.protocol.metadatalog.Segment;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;

/** The stream of a {@link RetainedSubscriber}. Thread-safe. */
public interface RetainedSubscription extends Flow.Subscription {
  /**
   * Continues after {@link RetainedSubscriber#getPushEndSequence} has risen.
   *
   * @param segment an open segment of the log, or null if no end is known
   * @param committedEndSequence the records of {@code segment} below it are committed, so the
   *     stream may read them as pages
   */
  void resumeDelivery(@Nullable Segment segment, long committedEndSequence);
}
