package io.puffinwal.backup.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Keeps each object in a file. A file gets its name by a hard link after it is durable, which fails
 * if the name exists. Only {@link #createRoot} creates the root, so that an unmounted or moved
 * store is an error rather than an empty store.
 */
final class DirectoryStore implements ObjectStore {
  private static final String TEMPORARY_DIRECTORY = "temporary/";

  /** An older temporary file was left by a process that has died. */
  private static final Duration MAX_TEMPORARY_FILE_AGE = Duration.ofHours(1);

  /** The JDK copies each write through a direct buffer of its size, which the thread then keeps. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  // The objects contain payloads, so no umask may admit other users.
  private static final FileAttribute<?> FILE_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
  private static final FileAttribute<?> DIRECTORY_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private final Path root;

  DirectoryStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  @Override
  public String getUrl() {
    return "file://" + root;
  }

  @Override
  public void createRoot() throws IOException {
    createDirectory(root, requireNonNull(root.getRoot()));
    Instant limit = Instant.now().minus(MAX_TEMPORARY_FILE_AGE);
    for (StoredObject object : listObjects(TEMPORARY_DIRECTORY, "")) {
      // The value is 0 for a file that its process has just removed.
      if (root.resolve(object.key()).toFile().lastModified() < limit.toEpochMilli()) {
        deleteObject(object.key());
      }
    }
  }

  @Override
  public boolean createObject(String key, byte[] content) throws IOException {
    checkRoot();
    Path file = root.resolve(key);
    Path directory = requireNonNull(file.getParent());
    createDirectory(directory, root);
    createDirectory(root.resolve(TEMPORARY_DIRECTORY), root);
    Path temporaryFile = root.resolve(TEMPORARY_DIRECTORY + UUID.randomUUID());
    try {
      try (FileChannel channel =
          FileChannel.open(temporaryFile, Set.of(CREATE_NEW, WRITE), FILE_MODE)) {
        for (int offset = 0; offset < content.length; ) {
          int length = Math.min(MAX_WRITE_BYTES, content.length - offset);
          offset += channel.write(ByteBuffer.wrap(content, offset, length));
        }
        channel.force(true);
      }
      Files.createLink(file, temporaryFile);
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    } finally {
      Files.deleteIfExists(temporaryFile);
      syncDirectory(directory);
    }
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(root.resolve(key))) {
      byte[] bytes = new byte[Math.clamp(channel.size() - offset, 0, length)];
      Channels.newInputStream(channel.position(offset)).readNBytes(bytes, 0, bytes.length);
      return bytes;
    } catch (NoSuchFileException e) {
      checkRoot();
      throw new DamagedObjectException(key, "is missing");
    }
  }

  @Override
  public List<StoredObject> listObjects(String directory, String startAfterName)
      throws IOException {
    List<StoredObject> objects = new ArrayList<>();
    try (var files = Files.newDirectoryStream(root.resolve(directory))) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        if (name.compareTo(startAfterName) > 0 && Files.isRegularFile(file)) {
          objects.add(new StoredObject(directory + name, file.toFile().length()));
        }
      }
    } catch (NoSuchFileException e) {
      checkRoot();
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
    objects.sort(Comparator.comparing(StoredObject::key));
    return objects;
  }

  @Override
  public void deleteObject(String key) throws IOException {
    Files.deleteIfExists(root.resolve(key));
  }

  private void checkRoot() throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("The store's directory does not exist: store=" + getUrl());
    }
  }

  /** Durably creates {@code directory} and its ancestors below {@code existingAncestor}. */
  private static void createDirectory(Path directory, Path existingAncestor) throws IOException {
    if (directory.equals(existingAncestor) || Files.isDirectory(directory)) {
      return;
    }
    Path parent = requireNonNull(directory.getParent());
    createDirectory(parent, existingAncestor);
    try {
      Files.createDirectory(directory, DIRECTORY_MODE);
    } catch (FileAlreadyExistsException e) {
      if (!Files.isDirectory(directory)) {
        throw new IOException("The store needs a directory, but a file exists: path=" + directory);
      }
    }
    syncDirectory(parent);
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
