package io.puffinwal.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A store whose requests fail, take effect after their timeout, and pause their caller while other
 * actors run.
 */
final class FaultyStore extends MemoryStore {
  static final String FAILURE_MESSAGE = "Injected failure";

  private final Random random;
  private final Runnable pauseCaller;
  private final List<Runnable> delayedWrites = new ArrayList<>();
  double failureRate;

  FaultyStore(Random random, Runnable pauseCaller) {
    this.random = random;
    this.pauseCaller = pauseCaller;
  }

  /** Lets one write take effect whose caller has had a timeout. */
  void applyDelayedWrite() {
    if (!delayedWrites.isEmpty()) {
      delayedWrites.remove(random.nextInt(delayedWrites.size())).run();
    }
  }

  @Override
  public boolean createObject(String key, byte[] content) throws IOException {
    try {
      injectFault();
    } catch (IOException e) {
      if (random.nextBoolean()) {
        delayedWrites.add(() -> objects.putIfAbsent(key, content));
      }
      throw e;
    }
    boolean isCreated = super.createObject(key, content);
    injectFault();
    // A client library that repeats a request finds its own object.
    return isCreated && random.nextDouble() >= failureRate;
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws IOException {
    injectFault();
    return super.readRange(key, offset, length);
  }

  /** An object that is created or deleted during a listing may or may not be in it. */
  @Override
  public List<StoredObject> listObjects(String directory, String startAfterName)
      throws IOException {
    List<StoredObject> before = super.listObjects(directory, startAfterName);
    injectFault();
    List<StoredObject> after = super.listObjects(directory, startAfterName);
    List<StoredObject> listing =
        before.equals(after)
            ? after
            : Stream.concat(before.stream(), after.stream())
                .distinct()
                .filter(
                    object ->
                        (before.contains(object) && after.contains(object)) || random.nextBoolean())
                .sorted(Comparator.comparing(StoredObject::key))
                .toList();
    injectFault();
    return listing;
  }

  @Override
  public void deleteObject(String key) throws IOException {
    try {
      injectFault();
    } catch (IOException e) {
      delayedWrites.add(() -> objects.remove(key));
      throw e;
    }
    super.deleteObject(key);
    injectFault();
  }

  private void injectFault() throws IOException {
    pauseCaller.run();
    if (random.nextDouble() < failureRate) {
      throw new IOException(FAILURE_MESSAGE);
    }
  }
}
