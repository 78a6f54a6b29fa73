package io.puffinwal.bench.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryReaderTest {
  private static final List<Event> EVENTS =
      List.of(
          new Event.QuorumLost(),
          new Event.Appended(1, 0, 5, Event.Outcome.COMMITTED),
          new Event.Opened(2, 0, 5));

  @TempDir Path directory;
  private Path file;

  @BeforeEach
  void writeHistory() throws IOException {
    try (var writer = new HistoryWriter(directory)) {
      EVENTS.forEach(event -> writer.writeEvent("log", event));
    }
    try (Stream<Path> files = Files.list(directory)) {
      file = files.findAny().orElseThrow();
    }
  }

  @Test
  void readsCompressedFileInSubdirectory() throws IOException {
    Path compressedFile = Files.createDirectory(directory.resolve("machine")).resolve("a.jsonl.gz");
    try (var output = new GZIPOutputStream(Files.newOutputStream(compressedFile))) {
      Files.copy(file, output);
    }
    Files.delete(file);

    assertThat(readEvents()).isEqualTo(EVENTS);
  }

  @Test
  void ignoresLastLineTornAtAnyOffset() throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int lastLineOffset = bytes.length - Files.readAllLines(file).getLast().length() - 1;
    for (int length = lastLineOffset; length < bytes.length - 1; length++) {
      Files.write(file, Arrays.copyOf(bytes, length));

      assertThat(readEvents()).as("length=%d", length).isEqualTo(EVENTS.subList(0, 2));
    }
  }

  @Test
  void rejectsMalformedLineBeforeTheEnd() throws IOException {
    Files.writeString(file, Files.readString(file).replace("COMMITTED", "COMM"));

    assertThatThrownBy(this::readEvents).hasMessageContaining("line=2");
  }

  private List<Event> readEvents() throws IOException {
    return HistoryReader.readDirectory(directory).stream().map(HistoryEntry::event).toList();
  }
}
