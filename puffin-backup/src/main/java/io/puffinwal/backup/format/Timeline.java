package io.puffinwal.backup.format;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toCollection;

import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.client.EventConsumer;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The backup of one history of one cluster, in which a sequence has one record.
 *
 * @param number counts the timelines of a store from 1
 * @param id random; every object of the timeline states it
 * @param snapshotPrefix the logs among which the backup looks for snapshots of its logs
 * @param shortRunLength the number of uploads that the first level of compaction merges
 * @param longRunLength the same for the second level; a greater multiple of {@code shortRunLength}
 */
public record Timeline(
    int number,
    UUID id,
    UUID clusterId,
    String logPrefix,
    String snapshotPrefix,
    int shortRunLength,
    int longRunLength) {
  private static final String DIRECTORY = "timelines/";
  private static final String RECEIPTS = "receipts/";

  /**
   * Returns the numbers of the store's timelines in ascending order. They include one that has
   * receipts but has lost its own object, so that no command silently uses another.
   */
  public static List<Integer> listNumbers(ObjectStore store) throws IOException {
    NavigableSet<Integer> numbers =
        store.listObjects(DIRECTORY, "").stream()
            .map(object -> object.key().substring(DIRECTORY.length()))
            .filter(name -> name.matches("[0-9]{6}"))
            .map(Integer::valueOf)
            .collect(toCollection(TreeSet::new));
    for (int number = 1; number <= (numbers.isEmpty() ? 0 : numbers.last()) + 1; number++) {
      if (!numbers.contains(number)
          && !store.listObjects(formatDirectory(number) + RECEIPTS, "").isEmpty()) {
        numbers.add(number);
      }
    }
    return List.copyOf(numbers);
  }

  public static Timeline readTimeline(ObjectStore store, int number) throws IOException {
    return readObject(store, formatKey(number), number);
  }

  private static Timeline readObject(ObjectStore store, String key, int number) throws IOException {
    Timeline timeline =
        Envelope.readSmallObject(
            store,
            key,
            input ->
                new Timeline(
                    input.readInt(),
                    input.readUuid(),
                    input.readUuid(),
                    input.readString(),
                    input.readString(),
                    input.readInt(),
                    input.readInt()));
    if (timeline.number != number) {
      throw new DamagedObjectException(key, "belongs to another key");
    }
    return timeline;
  }

  /**
   * Returns the id of a timeline, which its runs state too. Returns null if the store has no intact
   * object with it.
   */
  public static @Nullable UUID findId(ObjectStore store, int number) throws IOException {
    try {
      return readTimeline(store, number).id;
    } catch (DamagedObjectException e) {
      var unknownId = new UUID(0, 0);
      var unknown = new Timeline(number, unknownId, unknownId, "", "", 0, 0);
      UUID id = null;
      for (int index = 0; id == null && index < EventConsumer.SLOT_COUNT; index++) {
        id = findIdInShard(new Shard(store, unknown, index));
      }
      return id;
    }
  }

  /** Stores this timeline, unless one has its number. Returns the stored one. */
  public Timeline createTimeline(ObjectStore store) throws IOException {
    store.createObject(formatKey(number), Envelope.encodeObject(encodeContent(), new Encoder()));
    return readTimeline(store, number);
  }

  /**
   * Stores this timeline as a candidate, which no reader uses. Returns the stored candidate with
   * its number, cluster and prefixes, so that concurrent and repeated starts use one id.
   */
  public Timeline createCandidate(ObjectStore store) throws IOException {
    store.createObject(getCandidateKey(), Envelope.encodeObject(encodeContent(), new Encoder()));
    // Another start may have published or withdrawn it. Only one id can be published.
    return requireNonNullElse(findCandidate(store), this);
  }

  /** Returns the intact candidate with this timeline's number, cluster and prefixes, or null. */
  public @Nullable Timeline findCandidate(ObjectStore store) throws IOException {
    try {
      return readObject(store, getCandidateKey(), number);
    } catch (DamagedObjectException e) {
      return null;
    }
  }

  public void deleteCandidate(ObjectStore store) throws IOException {
    store.deleteObject(getCandidateKey());
  }

  /** Returns the prefix of the keys of all other objects of this timeline. */
  public String getDirectory() {
    return formatDirectory(number);
  }

  public String getReceiptDirectory() {
    return getDirectory() + RECEIPTS;
  }

  Encoder encodeContent() {
    return new Encoder()
        .writeInt(number)
        .writeUuid(id)
        .writeUuid(clusterId)
        .writeString(logPrefix)
        .writeString(snapshotPrefix)
        .writeInt(shortRunLength)
        .writeInt(longRunLength);
  }

  private String getCandidateKey() {
    Encoder source =
        new Encoder()
            .writeInt(number)
            .writeUuid(clusterId)
            .writeString(logPrefix)
            .writeString(snapshotPrefix);
    return "candidates/" + UUID.nameUUIDFromBytes(source.toByteArray());
  }

  private static @Nullable UUID findIdInShard(Shard shard) throws IOException {
    for (String directory : List.of(shard.getUploadDirectory(), shard.getRunDirectory())) {
      for (ObjectStore.StoredObject object : shard.store().listObjects(directory, "")) {
        try {
          return Envelope.readContent(
              shard.store(), object.key(), /* hasData= */ true, (input, _) -> input.readUuid());
        } catch (DamagedObjectException e) {
          // The next object may be intact.
        }
      }
    }
    return null;
  }

  private static String formatDirectory(int number) {
    return "timeline-" + RunId.padNumber(number, 6) + "/";
  }

  private static String formatKey(int number) {
    return DIRECTORY + RunId.padNumber(number, 6);
  }
}
