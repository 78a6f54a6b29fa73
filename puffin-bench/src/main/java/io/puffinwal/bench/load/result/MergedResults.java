package io.puffinwal.bench.load.result;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.puffinwal.bench.load.result.ResultLine.LogCount;
import io.puffinwal.bench.load.result.ResultLine.RunDescription;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/** The sum of the result files of one run, which may still be growing. Not thread-safe. */
public final class MergedResults {
  private static final ObjectReader JSON = new ObjectMapper().readerFor(ResultLine.class);

  private final Map<Path, Long> readOffsets = new HashMap<>();
  private final Map<Integer, Path> filesByProcess = new HashMap<>();
  private final NavigableMap<Integer, Measurements> seconds = new TreeMap<>();
  private final OwnershipChecker ownershipChecker = new OwnershipChecker();
  private final ServingTable servings = new ServingTable();
  private final List<ResultLine.Message> messages = new ArrayList<>();
  private final Map<Integer, LogCount> countsByLog = new HashMap<>();
  private @Nullable RunDescription run;
  private @Nullable Instant startTime;
  private int finishedProcessCount;

  /** Adds the complete lines not yet read from result files, or from all below directories. */
  public void readNewLines(List<Path> paths) throws IOException {
    for (Path path : paths) {
      readPath(path);
    }
  }

  private void readPath(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      readFile(path);
      return;
    }
    PathMatcher matcher = path.getFileSystem().getPathMatcher("glob:" + ResultWriter.FILE_GLOB);
    try (Stream<Path> paths = Files.walk(path)) {
      for (Path file :
          paths.filter(entry -> matcher.matches(entry.getFileName())).sorted().toList()) {
        readFile(file);
      }
    }
  }

  private void readFile(Path file) throws IOException {
    Path realPath = file.toRealPath();
    long offset = readOffsets.getOrDefault(realPath, 0L);
    byte[] bytes;
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(offset);
      bytes = input.readAllBytes();
    }
    int lineStart = 0;
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == '\n') {
        try {
          addLine(file, JSON.readValue(bytes, lineStart, index - lineStart));
        } catch (JsonProcessingException | DataFormatException exception) {
          throw new IOException(
              "%s has an invalid result line at byte %d".formatted(file, offset + lineStart),
              exception);
        }
        lineStart = index + 1;
      }
    }
    readOffsets.put(realPath, offset + lineStart);
  }

  private void addLine(Path file, ResultLine line) throws IOException, DataFormatException {
    switch (line) {
      case ResultLine.Header header -> addHeader(file, header);
      case ResultLine.Start start -> startTime = Instant.ofEpochMilli(start.epochMillis());
      case ResultLine.Second second ->
          second.addTo(seconds.computeIfAbsent(second.second(), _ -> new Measurements()));
      case ResultLine.Ownership ownership -> ownershipChecker.addOwnership(ownership);
      case ResultLine.Serving serving -> servings.addServing(serving);
      case ResultLine.MemberLoss loss -> servings.addLoss(loss);
      case ResultLine.LogCounts counts ->
          counts.logs().forEach(log -> countsByLog.merge(log.logIndex(), log, LogCount::addCounts));
      case ResultLine.Message message -> messages.add(message);
      case ResultLine.End _ -> finishedProcessCount++;
    }
  }

  private void addHeader(Path file, ResultLine.Header header) throws IOException {
    if (run != null && !run.equals(header.run())) {
      throw new IOException(
          "%s (run %s) differs from the other files (run %s) in run, workload or process count; merge one run at a time"
              .formatted(file, header.run().runId(), run.runId()));
    }
    run = header.run();
    Path other = filesByProcess.put(header.processIndex(), file);
    if (other != null) {
      throw new IOException(
          "%s and %s are both results of process %d; remove one"
              .formatted(other, file, header.processIndex()));
    }
  }

  public boolean isEmpty() {
    return run == null;
  }

  @Nullable Instant getStartTime() {
    return startTime;
  }

  RunDescription getRun() {
    if (run == null) {
      throw new IllegalStateException("No result file has been read");
    }
    return run;
  }

  int getFinishedProcessCount() {
    return finishedProcessCount;
  }

  List<ResultLine.Message> getMessages() {
    return messages;
  }

  Collection<LogCount> getLogCounts() {
    return countsByLog.values();
  }

  ServingTable getServings() {
    return servings;
  }

  List<String> findOwnershipViolations() {
    return ownershipChecker.findViolations();
  }

  Measurements sumSeconds(int startInclusive, int endExclusive) {
    var sum = new Measurements();
    seconds.subMap(startInclusive, endExclusive).values().forEach(sum::addAll);
    return sum;
  }
}
