package io.puffinwal.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class VerificationMarkTest {
  private static final FileChange UNVERIFIED = new FileChange("data", FileChange.Kind.UNVERIFIED);

  @TempDir Path directory;

  @Test
  void reportsAFileAtEveryStartUntilALaterCheckOrAfterTheClockIsSetBack() throws IOException {
    Files.createFile(directory.resolve("data"));
    VerificationMark.createIfAbsent(directory, List.of("data"));
    assertThat(runChecksAfterStart(1)).containsExactly(UNVERIFIED);
    assertThat(runChecksAfterStart(2)).containsExactly(UNVERIFIED);

    while (!runChecksAfterStart(2).isEmpty()) {
      Thread.onSpinWait();
    }

    Files.setLastModifiedTime(
        directory.resolve(VerificationMark.FILE_NAME),
        FileTime.from(Instant.now().plusSeconds(3600)));
    assertThat(runChecksAfterStart(1)).containsExactly(UNVERIFIED);
  }

  /** Returns the result of the first of {@code checkCount} checks. */
  private List<FileChange> runChecksAfterStart(int checkCount) throws IOException {
    var files = new FileTable(directory, Set.of("data"));
    var mark = new VerificationMark(directory, Set.of("data"));
    List<FileChange> changes = mark.findChangedFiles(files);
    for (int count = 1; count < checkCount; count++) {
      assertThat(mark.findChangedFiles(files)).isEmpty();
    }
    return changes;
  }
}
