package io.puffinwal.backup;

import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.read.BrokenChainException;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.ownership.ConsumerGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds or creates the timeline that an instance continues, and refuses a wrong store. */
final class TimelineOpener {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineOpener.class);

  /** About four minutes, and two and a quarter hours. */
  private static final int SHORT_RUN_LENGTH = 256;

  private static final int LONG_RUN_LENGTH = 32 * SHORT_RUN_LENGTH;
  private static final Pattern CONSUMER_NAME = Pattern.compile("backup-[0-9a-f]{12}(-snapshots)?");

  /** An instance that uploads nothing for this many intervals leaves its shards to the others. */
  private static final int POLL_TIMEOUT_INTERVAL_COUNT = 30;

  /** A published timeline, and its open consumers. */
  record OpenTimeline(Timeline timeline, ClientSource cluster) {}

  private TimelineOpener() {}

  static String getLogConsumerName(Timeline timeline) {
    return listConsumerNames(timeline.id()).getFirst();
  }

  static String getSnapshotConsumerName(Timeline timeline) {
    return listConsumerNames(timeline.id()).getLast();
  }

  static Duration computePollTimeout(BackupSettings settings) {
    return settings.interval().multipliedBy(POLL_TIMEOUT_INTERVAL_COUNT);
  }

  /** Returns true for a consumer of any backup, which a restored cluster must not have. */
  static boolean isBackupConsumer(String consumerName) {
    return CONSUMER_NAME.matcher(consumerName).matches();
  }

  /** A refusal leaves the store's timelines and the cluster's consumers as they were. */
  static OpenTimeline openTimeline(
      PuffinClient client, UUID clusterId, ObjectStore store, BackupSettings settings)
      throws IOException {
    store.createRoot();
    List<Integer> numbers = Timeline.listNumbers(store);
    int lastNumber = numbers.isEmpty() ? 0 : numbers.getLast();
    int number = settings.timeline() == null ? Math.max(1, lastNumber) : settings.timeline();
    if (number < Math.max(1, lastNumber) || number > lastNumber + 1) {
      throw new BackupException(
          "An instance can only continue the last timeline or start the next: store=%s timeline=%d timelines=%s"
              .formatted(store.getUrl(), number, numbers));
    }
    checkStore(store);
    if (number > lastNumber) {
      Timeline candidate =
          new Timeline(
                  number,
                  UUID.randomUUID(),
                  clusterId,
                  settings.logPrefix(),
                  settings.snapshotPrefix(),
                  SHORT_RUN_LENGTH,
                  LONG_RUN_LENGTH)
              .createCandidate(store);
      if (numbers.isEmpty()) {
        warnOfOtherBackups(client, store, candidate);
      }
      ClientSource cluster = publishCandidate(client, store, candidate, settings);
      if (cluster != null) {
        return new OpenTimeline(candidate, cluster);
      }
    }
    Timeline timeline = Timeline.readTimeline(store, number);
    checkSource(store, timeline, clusterId, settings);
    checkRegistrations(client, store, timeline);
    removeObsoleteCandidate(client, store, timeline);
    return new OpenTimeline(timeline, openConsumers(client, store, timeline, settings));
  }

  /** A candidate with another id than the published {@code timeline} can never be published. */
  private static void removeObsoleteCandidate(
      PuffinClient client, ObjectStore store, Timeline timeline) throws IOException {
    Timeline candidate = timeline.findCandidate(store);
    if (candidate == null) {
      return;
    }
    if (candidate.id().equals(timeline.id())) {
      candidate.deleteCandidate(store);
      return;
    }
    try {
      withdrawCandidate(client, store, candidate);
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof RequestRefusedException refusal)) {
        throw e;
      }
      LOG.warn(
          "The consumers of an interrupted start hold records until an administrator runs 'puffin consumer drop': consumers={} cause={}",
          listConsumerNames(candidate.id()),
          refusal.getMessage());
    }
  }

  /**
   * Publishes a timeline only after the cluster has permitted every step of its start. Returns null
   * if another start has published another one. After a failure that is no refusal, the candidate
   * stays, and the next start continues with its consumers.
   */
  private static @Nullable ClientSource publishCandidate(
      PuffinClient client, ObjectStore store, Timeline candidate, BackupSettings settings)
      throws IOException {
    ClientSource cluster;
    try {
      cluster = openConsumers(client, store, candidate, settings);
    } catch (CompletionException e) {
      if (e.getCause() instanceof RequestRefusedException
          && !candidate.id().equals(Timeline.findId(store, candidate.number()))) {
        withdrawCandidate(client, store, candidate);
      }
      throw e;
    }
    boolean isPublished = false;
    try {
      if (candidate.createTimeline(store).equals(candidate)) {
        candidate.deleteCandidate(store);
        isPublished = true;
        return cluster;
      }
    } finally {
      if (!isPublished) {
        cluster.logs().close();
        cluster.snapshots().close();
      }
    }
    withdrawCandidate(client, store, candidate);
    return null;
  }

  private static void withdrawCandidate(PuffinClient client, ObjectStore store, Timeline candidate)
      throws IOException {
    dropTimelineConsumers(client, candidate.id(), listConsumerNames(client));
    candidate.deleteCandidate(store);
  }

  /** Drops the earlier consumers last, because no refusal can undo that. */
  private static ClientSource openConsumers(
      PuffinClient client, ObjectStore store, Timeline timeline, BackupSettings settings)
      throws IOException {
    ConsumerOptions options =
        ConsumerOptions.DEFAULT
            .withLogChanges(settings.interval())
            .withPeriodicDelivery()
            .withCapExemption();
    EventConsumer snapshots =
        client
            .openEventConsumer(
                getSnapshotConsumerName(timeline), timeline.snapshotPrefix(), options)
            .join();
    ConsumerGroup logs = null;
    try {
      logs =
          ConsumerGroup.createBuilder(client, getLogConsumerName(timeline), timeline.logPrefix())
              .setOptions(options)
              .setPollTimeout(computePollTimeout(settings))
              .joinGroup()
              .join();
      dropEarlierConsumers(client, store, timeline);
      return new ClientSource(client, timeline.logPrefix(), logs, snapshots);
    } catch (IOException | RuntimeException e) {
      if (logs != null) {
        logs.close();
      }
      snapshots.close();
      throw e;
    }
  }

  /** Nothing continues the earlier timelines, so their consumers would hold records for good. */
  private static void dropEarlierConsumers(PuffinClient client, ObjectStore store, Timeline current)
      throws IOException {
    List<String> registeredNames = listConsumerNames(client);
    for (int number = 1; number < current.number(); number++) {
      UUID id = Timeline.findId(store, number);
      if (id == null) {
        warnOfUnknownConsumers(registeredNames, current, number);
      } else {
        dropTimelineConsumers(client, id, registeredNames);
      }
    }
  }

  /** See {@link Backup#checkRestoreTarget}. */
  static void checkRestoreTarget(PuffinClient client, ObjectStore store) throws IOException {
    List<String> registeredNames = listConsumerNames(client);
    for (int number : Timeline.listNumbers(store)) {
      UUID id = Timeline.findId(store, number);
      if (id != null && registeredNames.contains(listConsumerNames(id).getFirst())) {
        throw new BackupException(
            "The cluster is the source of this backup, and a restore would fence its writers: timeline=%d consumers=%s. Restore into another cluster, or first drop the backup's consumers. Nothing was changed."
                .formatted(number, listConsumerNames(id)));
      }
    }
  }

  /** Returns the failure of an instance that cannot continue {@code timeline}. */
  static BackupException describeEnd(Timeline timeline, Throwable cause) {
    String problem =
        cause instanceof BrokenChainException broken ? broken.describeLoss() : cause.getMessage();
    return new BackupException(problem + " " + formatRemedy(timeline));
  }

  static String formatRemedy(Timeline timeline) {
    return "To start a new timeline in this store, pass --timeline %d."
        .formatted(timeline.number() + 1);
  }

  /** The consumers of a timeline that is lost whole look like those of another store's backup. */
  private static void warnOfUnknownConsumers(
      List<String> registeredNames, Timeline current, int lostNumber) {
    List<String> names =
        registeredNames.stream()
            .filter(name -> isBackupConsumer(name) && !name.startsWith(getLogConsumerName(current)))
            .toList();
    if (!names.isEmpty()) {
      LOG.warn(
          "The store has lost a whole timeline, whose consumers hold records until they are dropped. Run 'puffin consumer drop' for each that no other store's backup uses: timeline={} consumers={}",
          lostNumber,
          names);
    }
  }

  /** A second backup of a prefix is valid, but an unmounted store looks the same. */
  private static void warnOfOtherBackups(
      PuffinClient client, ObjectStore store, Timeline timeline) {
    for (ConsumerInfo consumer : client.listConsumers().join()) {
      if (isBackupConsumer(consumer.name())
          && consumer.logPrefix().equals(timeline.logPrefix())
          && !consumer.name().equals(getLogConsumerName(timeline))) {
        LOG.warn(
            "Starting a new backup in an empty store, although the prefix has another one, whose consumers hold records until they are dropped: store={} otherConsumer={}",
            store.getUrl(),
            consumer.name());
      }
    }
  }

  /** Uses each right once, so that a missing one is an error at the start. */
  private static void checkStore(ObjectStore store) throws IOException {
    String key = "probes/" + UUID.randomUUID();
    store.createObject(key, new byte[1]);
    boolean isOverwritten = store.createObject(key, new byte[1]);
    store.readRange(key, 0, 1);
    store.deleteObject(key);
    if (isOverwritten) {
      throw new BackupException(
          "The store ignores If-None-Match, so two instances could overwrite each other's objects: store="
              + store.getUrl());
    }
  }

  private static void checkSource(
      ObjectStore store, Timeline timeline, UUID clusterId, BackupSettings settings) {
    if (!timeline.clusterId().equals(clusterId)) {
      throw new BackupException(
          "The store holds the backup of another cluster: store=%s storedClusterId=%s clusterId=%s. Use another store, unless this cluster replaces that one. %s"
              .formatted(store.getUrl(), timeline.clusterId(), clusterId, formatRemedy(timeline)));
    }
    if (!timeline.logPrefix().equals(settings.logPrefix())
        || !timeline.snapshotPrefix().equals(settings.snapshotPrefix())) {
      throw new BackupException(
          "The store holds the backup of other logs: store=%s storedPrefix=%s storedSnapshotPrefix=%s. Use those, or another store."
              .formatted(store.getUrl(), timeline.logPrefix(), timeline.snapshotPrefix()));
    }
  }

  /** An instance registers both consumers before its first upload. */
  private static void checkRegistrations(PuffinClient client, ObjectStore store, Timeline timeline)
      throws IOException {
    if (hasUploads(store, timeline)
        && !listConsumerNames(client).containsAll(listConsumerNames(timeline.id()))) {
      throw new BackupException(
          "The cluster has not kept its records for this backup, because it was restored or a consumer was dropped: consumers=%s. %s"
              .formatted(listConsumerNames(timeline.id()), formatRemedy(timeline)));
    }
  }

  private static boolean hasUploads(ObjectStore store, Timeline timeline) throws IOException {
    try {
      return new Backup(store, timeline).hasUploads();
    } catch (BrokenChainException e) {
      throw describeEnd(timeline, e);
    }
  }

  private static List<String> listConsumerNames(UUID timelineId) {
    String name = "backup-" + timelineId.toString().substring(24);
    return List.of(name, name + "-snapshots");
  }

  private static List<String> listConsumerNames(PuffinClient client) {
    return client.listConsumers().join().stream().map(ConsumerInfo::name).toList();
  }

  /** Dropping the first consumer ends the timeline, so a later refusal cannot refuse the start. */
  private static void dropTimelineConsumers(
      PuffinClient client, UUID timelineId, List<String> registeredNames) {
    List<String> names = listConsumerNames(timelineId);
    if (registeredNames.contains(names.getFirst())) {
      dropConsumer(client, names.getFirst());
    }
    try {
      if (registeredNames.contains(names.getLast())) {
        dropConsumer(client, names.getLast());
      }
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof RequestRefusedException refusal)) {
        throw e;
      }
      LOG.warn(
          "The consumer of an ended timeline holds snapshots until an administrator runs 'puffin consumer drop': consumer={} cause={}",
          names.getLast(),
          refusal.getMessage());
    }
  }

  private static void dropConsumer(PuffinClient client, String name) {
    try {
      client.dropConsumer(name).join();
    } catch (CompletionException e) {
      // Another instance may have dropped it.
      if (!(e.getCause() instanceof ConsumerNotFoundException)) {
        throw e;
      }
    }
  }
}
