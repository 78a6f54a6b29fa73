package io.puffinwal.backup.upload;

import static java.util.stream.Collectors.toSet;

import io.puffinwal.backup.format.StoredConsumer;
import io.puffinwal.client.ConsumerDescription;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds the applications' consumers for each watermark of a shard. The cluster lists those of the
 * present, which a backlog puts far after the watermark. A consumer that has expired or was dropped
 * therefore stays until the watermark has passed the list without it. Not thread-safe.
 */
final class ConsumerTracker {
  /** Records do not wait longer for the consumers' registrations; only the watermark does. */
  private static final long LISTING_TIMEOUT_MILLIS = 1000;

  private record Listing(List<ConsumerDescription> consumers, long timeMillis) {}

  private final SourceCluster cluster;
  private Listing listing = new Listing(List.of(), 0);

  /** By consumer id, the time of the first listing without a consumer that the chain still has. */
  private final Map<Long, Long> removalMillisById = new HashMap<>();

  ConsumerTracker(SourceCluster cluster) {
    this.cluster = cluster;
  }

  /** Lists the consumers again. Returns false if that has failed. */
  boolean tryListConsumers() {
    Listing next =
        cluster
            .listConsumers()
            .thenCompose(
                consumers ->
                    cluster.readLatestMillis().thenApply(millis -> new Listing(consumers, millis)))
            .orTimeout(LISTING_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .exceptionally(_ -> null)
            .join();
    if (next != null) {
      listing = next;
    }
    return next != null;
  }

  /**
   * Returns the consumers for {@code watermarkMillis}, from the last listing.
   *
   * @param previous those of the chain's last watermark, which is {@code previousMillis}
   */
  List<StoredConsumer> computeConsumers(
      List<StoredConsumer> previous, long previousMillis, long watermarkMillis) {
    Set<Long> listedIds = listing.consumers.stream().map(ConsumerDescription::id).collect(toSet());
    Map<Long, Long> absenceById = new HashMap<>();
    List<StoredConsumer> consumers = new ArrayList<>();
    for (StoredConsumer consumer : previous) {
      absenceById.put(consumer.id(), consumer.absenceMillis());
      if (!listedIds.contains(consumer.id())
          && watermarkMillis
              < removalMillisById.computeIfAbsent(consumer.id(), _ -> listing.timeMillis)) {
        consumers.add(consumer);
      }
    }
    removalMillisById
        .keySet()
        .removeIf(id -> listedIds.contains(id) || !absenceById.containsKey(id));
    Set<String> retainedNames = consumers.stream().map(StoredConsumer::name).collect(toSet());
    for (ConsumerDescription consumer : listing.consumers) {
      // An expiry replaces the registration with one that has another id.
      if (!consumer.isExpired() || !retainedNames.contains(consumer.name())) {
        consumers.add(
            new StoredConsumer(consumer, absenceById.getOrDefault(consumer.id(), previousMillis)));
      }
    }
    return List.copyOf(consumers);
  }
}
