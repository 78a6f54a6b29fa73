package io.puffinwal.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptDirectoriesTest {
  @TempDir private Path dataDirectory;

  @Test
  void replacesAnInterruptedCopyButNeverACompleteOne() throws IOException {
    Path file = Files.writeString(dataDirectory.resolve("journal-1"), "original");
    Path partialCopy = Files.createDirectory(dataDirectory.resolve("partial-copy"));
    Files.writeString(partialCopy.resolve("journal-1"), "orig");

    assertThat(createCopy()).isNull();
    Files.writeString(file, "changed");
    assertThat(createCopy()).isNull();

    assertThat(dataDirectory.resolve("kept-7/journal-1")).hasContent("original");
    assertThat(partialCopy).doesNotExist();
  }

  @Test
  void listsACopyUntilItIsRemoved() throws IOException {
    Path copy = Files.createDirectory(dataDirectory.resolve("kept-7"));
    var copies = new KeptDirectories(dataDirectory, Runnable::run);
    assertThat(copies.listPaths()).containsExactly(copy.toString());

    Files.delete(copy);

    assertThat(copies.listPaths()).isEmpty();
  }

  @Test
  void reportsAFailedCopyWithTheAlternative() throws IOException {
    Files.writeString(dataDirectory.resolve("partial-copy"), "not a directory");

    assertThat(createCopy()).hasMessageContainingAll("kept-7", "another volume");
    assertThat(dataDirectory.resolve("kept-7")).doesNotExist();
  }

  private IOException createCopy() throws IOException {
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    new KeptDirectories(dataDirectory, Runnable::run).createCopy(7, failure::complete);
    return failure.join();
  }
}
