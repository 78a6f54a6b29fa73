package io.puffinwal.restore;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.cluster.ConsumerFlags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * R26: registers the consumers of a source, and commits their cursors. Between {@link
 * #openConsumers} and {@link #assignConsumers}, its methods may run concurrently.
 */
final class ConsumerRestorer implements AutoCloseable {
  private final PuffinClient client;
  private final RestoreSource source;

  /** The consumers of the source that the cluster had at the start of the restore. */
  private final Map<String, ConsumerDescription> registrationsByName = new HashMap<>();

  /** The resume sequences, by log name, of those that are not expired. */
  private final Map<String, Map<String, Long>> storedCursorsByConsumerName = new HashMap<>();

  /** An instance without slots for each consumer that this restore changes. */
  private final Map<String, EventConsumer> instancesByName = new HashMap<>();

  /** Fails if the cluster has a consumer that contradicts the source. Changes nothing. */
  ConsumerRestorer(PuffinClient client, RestoreSource source) {
    this.client = client;
    this.source = source;
    Map<String, List<ConsumerDescription>> registered =
        client.describeConsumers().join().stream().collect(groupingBy(ConsumerDescription::name));
    for (SourceConsumer consumer : source.listConsumers()) {
      for (ConsumerDescription registration : registered.getOrDefault(consumer.name(), List.of())) {
        verifyRegistration(consumer, registration);
        registrationsByName.put(consumer.name(), registration);
      }
      if (registrationsByName.containsKey(consumer.name()) && !consumer.isExpired()) {
        storedCursorsByConsumerName.put(
            consumer.name(),
            client.listConsumerCursors(consumer.name()).join().stream()
                .collect(toMap(ConsumerCursor::logName, ConsumerCursor::sequence)));
      }
    }
  }

  /** Further flags are no conflict: any open may add them, and old sources state none. */
  private static void verifyRegistration(
      SourceConsumer consumer, ConsumerDescription registration) {
    if (!registration.logPrefix().equals(consumer.logPrefix())) {
      throw new RestoreException(
          "consumer=%s exists with another prefix than sourceLogPrefix=%s. Nothing was changed. Drop it, or restore into another cluster."
              .formatted(consumer.name(), consumer.logPrefix()));
    }
    if (registration.isExpired() != consumer.isExpired()) {
      throw new RestoreException(
          "consumer=%s exists with isExpired=%b, but sourceIsExpired=%b. Nothing was changed. Drop it, or restore into another cluster."
              .formatted(consumer.name(), registration.isExpired(), consumer.isExpired()));
    }
  }

  /**
   * Fails if {@code log} exists in the cluster from {@code startSequence} on, and nothing has held
   * the earlier records that a consumer needs. A consumer that was registered after their release
   * does not hold them.
   */
  void verifyHeldRecords(SourceLog log, long startSequence) {
    for (SourceConsumer consumer : source.listConsumers()) {
      long heldSequence = Math.min(startSequence, getStoredCursor(consumer, log, startSequence));
      if (consumer.holdsLog(log) && consumer.getResumeSequence(log) < heldSequence) {
        throw new RestoreException(
            "log=%s exists without sequences=[%d,%d), which consumer=%s has not committed in the source. Nothing was changed. Restore into another cluster."
                .formatted(
                    log.name(), consumer.getResumeSequence(log), heldSequence, consumer.name()));
      }
    }
  }

  /**
   * Registers the consumers with their flags, so that they hold the records of later truncations.
   */
  void openConsumers(RestoreAdmin admin) {
    for (SourceConsumer consumer : source.listConsumers()) {
      if (consumer.isExpired() || isRestored(consumer)) {
        continue;
      }
      if (registrationsByName.containsKey(consumer.name())) {
        // Only the owner can commit, and a restore of other logs may have assigned it already.
        admin.acquireConsumer(consumer);
      }
      instancesByName.put(
          consumer.name(),
          client
              .openEventConsumer(consumer.name(), consumer.logPrefix(), consumer.getOptions())
              .join());
    }
  }

  /**
   * Commits the source's cursors in {@code log}, but none beyond {@code committedEndSequence}. This
   * must precede each truncation, or a consumer would hold more than in the source, and could
   * expire.
   */
  void commitCursors(SourceLog log, long committedEndSequence) {
    List<CompletableFuture<Void>> commits = new ArrayList<>();
    for (SourceConsumer consumer : source.listConsumers()) {
      long sequence = Math.min(consumer.getResumeSequence(log), committedEndSequence);
      if (isCursorMissing(consumer, log, sequence)) {
        commits.add(
            requireNonNull(instancesByName.get(consumer.name()))
                .commitEvents(List.of(createPage(log.name(), sequence))));
      }
    }
    commits.forEach(CompletableFuture::join);
  }

  /** Gives the consumers to their owners. Then fails if one has expired during the restore. */
  void assignConsumers(RestoreAdmin admin) {
    Set<String> expiredNames =
        client.describeConsumers().join().stream()
            .filter(ConsumerDescription::isExpired)
            .map(ConsumerDescription::name)
            .collect(toSet());
    List<String> lostNames = new ArrayList<>();
    for (SourceConsumer consumer : source.listConsumers()) {
      if (consumer.isExpired()) {
        continue;
      }
      if (expiredNames.contains(consumer.name())) {
        lostNames.add(consumer.name());
      } else {
        admin.assignConsumer(consumer);
      }
    }
    if (!lostNames.isEmpty()) {
      throw new RestoreException(
          "consumer=%s has expired during the restore. Restore into another cluster with a greater consumers.maxHeldShare."
              .formatted(String.join(",", lostNames)));
    }
  }

  @Override
  public void close() {
    instancesByName.values().forEach(EventConsumer::close);
  }

  private boolean isRestored(SourceConsumer consumer) {
    ConsumerDescription registration = registrationsByName.get(consumer.name());
    return registration != null
        && new ConsumerFlags(registration.includesInternalLogs(), registration.isExemptFromCap())
            .containsAll(
                new ConsumerFlags(consumer.includesInternalLogs(), consumer.isExemptFromCap()))
        && source.listLogs().stream()
            .noneMatch(log -> isCursorMissing(consumer, log, consumer.getResumeSequence(log)));
  }

  private boolean isCursorMissing(SourceConsumer consumer, SourceLog log, long sequence) {
    return sequence > getStoredCursor(consumer, log, log.firstSequence()) && consumer.holdsLog(log);
  }

  private long getStoredCursor(SourceConsumer consumer, SourceLog log, long defaultSequence) {
    return storedCursorsByConsumerName
        .getOrDefault(consumer.name(), Map.of())
        .getOrDefault(log.name(), defaultSequence);
  }

  /** A commit uses only the sequence of a page's last record. */
  private static LogPage createPage(String logName, long endSequence) {
    return new LogPage(logName, List.of(new LogRecord(endSequence - 1, 0, new byte[0])));
  }
}
