package io.puffinwal.bench.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Reads the files of {@link HistoryWriter}, plain or compressed with gzip. */
public final class HistoryReader {
  private static final String COMPRESSED_SUFFIX = HistoryWriter.FILE_SUFFIX + ".gz";
  private static final ObjectReader JSON_READER =
      JsonMapper.builder()
          .registerSubtypes(Event.class.getPermittedSubclasses())
          .build()
          .readerFor(HistoryEntry.class)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  private HistoryReader() {}

  /** Returns the entries of every history file in {@code directory} and its subdirectories. */
  public static List<HistoryEntry> readDirectory(Path directory) throws IOException {
    List<HistoryEntry> entries = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted().toList()) {
        if (path.toString().endsWith(HistoryWriter.FILE_SUFFIX)) {
          readFile(path, Files.newInputStream(path), entries);
        } else if (path.toString().endsWith(COMPRESSED_SUFFIX)) {
          readFile(path, new GZIPInputStream(Files.newInputStream(path)), entries);
        }
      }
    }
    return entries;
  }

  private static void readFile(Path path, InputStream input, List<HistoryEntry> entries)
      throws IOException {
    try (var reader = new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8))) {
      long lineNumber = 0;
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lineNumber++;
        try {
          entries.add(parseEntry(line));
        } catch (JsonProcessingException exception) {
          // Only the last line may be incomplete: its recorder was killed while writing it.
          if (reader.readLine() != null) {
            throw new IOException(
                "Malformed history entry: file=%s line=%d: %s"
                    .formatted(path, lineNumber, exception.getOriginalMessage()),
                exception);
          }
        }
      }
    }
  }

  private static HistoryEntry parseEntry(String line) throws JsonProcessingException {
    HistoryEntry entry = JSON_READER.readValue(line);
    return new HistoryEntry(
        entry.recorder().intern(),
        entry.log().intern(),
        entry.startMicros(),
        entry.durationMicros(),
        entry.event());
  }
}
