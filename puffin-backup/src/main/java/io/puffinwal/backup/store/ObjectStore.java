package io.puffinwal.backup.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Immutable objects by key. A read or a listing reflects every write that has completed before it.
 * After an {@link IOException}, a write may have taken effect, or may do so later. Thread-safe.
 */
public interface ObjectStore extends AutoCloseable {
  /** One entry of a listing. */
  record StoredObject(String key, long sizeBytes) {}

  /**
   * Returns the store of {@code file://DIRECTORY} or {@code s3://BUCKET/PATH}. Performs no I/O.
   *
   * @throws IllegalArgumentException if {@code url} is malformed
   */
  static ObjectStore open(String url) throws IOException {
    String filePrefix = "file://";
    if (url.startsWith(filePrefix) && url.length() > filePrefix.length()) {
      return new DirectoryStore(Path.of(url.substring(filePrefix.length())));
    }
    if (url.startsWith("s3://")) {
      return new S3Store(S3Location.parseUrl(url));
    }
    throw new IllegalArgumentException(
        "The store must be file://DIRECTORY or s3://BUCKET/PATH: url=" + url);
  }

  /** Returns the URL without its parameters, for messages. */
  String getUrl();

  /** Prepares the store for a first backup. A bucket must exist already. */
  default void createRoot() throws IOException {}

  /** Stores an object atomically and durably. Returns false if {@code key} exists. */
  boolean createObject(String key, byte[] content) throws IOException;

  /**
   * Returns the positive {@code length} of bytes at {@code offset}, or fewer at the object's end.
   *
   * @throws DamagedObjectException if the object does not exist
   */
  byte[] readRange(String key, long offset, int length) throws IOException;

  /**
   * Returns the objects directly in {@code directory}, which ends with a slash, sorted by key.
   *
   * @param startAfterName omits the objects whose names in the directory are not greater
   */
  List<StoredObject> listObjects(String directory, String startAfterName) throws IOException;

  /** Deletes an object, if it exists. */
  void deleteObject(String key) throws IOException;

  /** Returns where requests run whose waits may overlap. */
  default Executor getExecutor() {
    return Thread::startVirtualThread;
  }

  @Override
  default void close() {}
}
