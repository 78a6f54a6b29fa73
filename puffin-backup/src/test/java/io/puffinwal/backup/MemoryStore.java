package io.puffinwal.backup;

import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.store.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** A store whose objects a test can change. */
class MemoryStore implements ObjectStore {
  final NavigableMap<String, byte[]> objects;
  final AtomicLong readCount = new AtomicLong();

  /** Runs once, after the next object has been created. */
  Fault afterCreation = () -> {};

  interface Fault {
    void injectFault() throws IOException;
  }

  MemoryStore() {
    this(new ConcurrentSkipListMap<>());
  }

  MemoryStore(NavigableMap<String, byte[]> objects) {
    this.objects = objects;
  }

  @Override
  public String getUrl() {
    return "memory://";
  }

  @Override
  public boolean createObject(String key, byte[] content) throws IOException {
    boolean isCreated = objects.putIfAbsent(key, content) == null;
    Fault fault = afterCreation;
    afterCreation = () -> {};
    fault.injectFault();
    return isCreated;
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws IOException {
    readCount.incrementAndGet();
    byte[] content = objects.get(key);
    if (content == null) {
      throw new DamagedObjectException(key, "is missing");
    }
    return Arrays.copyOfRange(
        content,
        (int) Math.min(offset, content.length),
        (int) Math.min(offset + length, content.length));
  }

  @Override
  public List<StoredObject> listObjects(String directory, String startAfterName)
      throws IOException {
    return objects
        .subMap(directory + startAfterName, false, directory + "~", false)
        .entrySet()
        .stream()
        .map(object -> new StoredObject(object.getKey(), object.getValue().length))
        .toList();
  }

  @Override
  public Executor getExecutor() {
    return Runnable::run;
  }

  @Override
  public void deleteObject(String key) throws IOException {
    objects.remove(key);
  }
}
