package io.puffinwal.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  String createUrl() {
    return "file://" + directory.resolve("my store");
  }

  @Test
  void movedDirectoryIsAnOutageAndNotAnEmptyStore() throws IOException {
    store.createObject("d/key", new byte[1]);
    Files.move(directory.resolve("my store"), directory.resolve("moved"));

    for (ThrowingCallable request :
        List.<ThrowingCallable>of(
            () -> store.createObject("d/other", new byte[1]),
            () -> store.readRange("d/key", 0, 1),
            () -> store.listObjects("d/", ""))) {
      assertThatIOException().isThrownBy(request).withMessageContaining("does not exist");
    }
    assertThat(directory.resolve("my store")).doesNotExist();
  }

  @Test
  void admitsOnlyItsOwner() throws IOException {
    store.createObject("d/e/key", new byte[1]);

    try (Stream<Path> paths = Files.walk(directory.resolve("my store"))) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as("%s", path)
            .endsWith("------");
      }
    }
  }

  @Test
  void startRemovesOnlyOldTemporaryFiles() throws IOException {
    Path temporary = Files.createDirectory(directory.resolve("my store/temporary"));
    Files.setLastModifiedTime(Files.createFile(temporary.resolve("old")), FileTime.fromMillis(1));
    Files.createFile(temporary.resolve("new"));

    store.createRoot();

    assertThat(temporary.toFile().list()).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/mnt/backup",
        "file://",
        "gs://bucket",
        "s3://",
        "s3://b?regoin=x",
        "s3://b?endpoint=host"
      })
  void refusesAMalformedUrl(String url) {
    assertThatIllegalArgumentException().isThrownBy(() -> ObjectStore.open(url));
  }
}
