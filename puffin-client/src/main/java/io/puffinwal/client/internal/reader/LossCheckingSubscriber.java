package io.puffinwal.client.internal.reader;

import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.function.Consumer;

/** R26: a subscriber that compares its stream's position with an entry that it has read itself. */
public interface LossCheckingSubscriber {
  /**
   * Called before {@code onSubscribe}. {@code lossCheck} is thread-safe, and throws {@code
   * ClosedException} if an entry lacks a record before that position.
   */
  void setLossCheck(Consumer<MetadataEntry> lossCheck);
}
