package io.puffinwal.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AuditLogTest {
  private static final long LARGE_CAPACITY_BYTES = 1 << 30;

  @TempDir Path directory;

  @Test
  void keepsNamesAsText() throws IOException {
    String name = "a\"}\n{\"event\":\"delete\\\r\u001b[2J\u0085\u2028\u202e{0}%n${x}\uD83D\uDC27";
    try (AuditLog auditLog = openLog(LARGE_CAPACITY_BYTES)) {
      auditLog.recordEntry(new AuditEntry("open", name, "10.0.0.1", "ok", Map.of("log", name)));
    }

    assertThat(Files.readAllLines(getChangesFile())).hasSize(3).allMatch(s -> s.matches("[ -~]+"));
    assertThat(readChanges().get(1).get("log").asText()).isEqualTo(name);
    assertThat(readChanges().get(1).get("principal").asText()).isEqualTo(name);
  }

  @Test
  void boundsFilesAndKeepsChangesThroughManyDenials() throws Exception {
    long capacityBytes = 512 << 10;
    try (AuditLog auditLog = openLog(capacityBytes)) {
      auditLog.recordEntry(createOpen("ok", 0));
      for (int index = 0; index < 10_000; index++) {
        auditLog.recordEntry(createOpen("permission_denied", index));
      }
      waitUntil(() -> Files.exists(directory.resolve("a1-denials.7.jsonl")));
    }

    try (Stream<Path> files = Files.list(directory)) {
      // Each of the 16 files may exceed its share by one line.
      assertThat(files.mapToLong(file -> file.toFile().length()).sum())
          .isBetween(capacityBytes / 4, capacityBytes + 16 * 200);
    }
    assertThat(readEvents()).containsExactly("node_start", "open", "node_stop");
  }

  @Test
  void writesOrCountsEveryEntryAfterAFailure() throws Exception {
    Files.createDirectory(getChangesFile());
    int entryCount = AuditWriter.MAX_QUEUED_COUNT + 100;
    try (AuditLog auditLog = openLog(LARGE_CAPACITY_BYTES)) {
      waitUntil(auditLog::isFailing);
      for (int index = 0; index < entryCount; index++) {
        auditLog.recordEntry(createOpen("ok", index));
      }
      assertThat(auditLog.getLostEntryCount()).isEqualTo(100);

      Files.delete(getChangesFile());
      waitUntil(() -> !auditLog.isFailing());
      waitUntil(() -> Files.readString(getChangesFile()).contains("ledger/65535"));
    }

    List<JsonNode> entries = readChanges();
    assertThat(entries.stream().filter(entry -> entry.get("event").asText().equals("entries_lost")))
        .singleElement()
        .satisfies(entry -> assertThat(entry.get("count").asInt()).isEqualTo(100));
    assertThat(entries.stream().filter(entry -> entry.has("log")).count())
        .isEqualTo(entryCount - 100);
  }

  @Test
  void closesAlthoughTheDestinationFails() throws Exception {
    Files.createDirectory(getChangesFile());
    AuditLog auditLog = openLog(LARGE_CAPACITY_BYTES);
    waitUntil(auditLog::isFailing);

    auditLog.close();

    assertThat(auditLog.isFailing()).isTrue();
  }

  @Test
  void removesThePartialLineOfAPowerLoss() throws IOException {
    Files.writeString(getChangesFile(), "{\"event\":\"open\"}\n{\"event\":\"del\0\0\0");

    openLog(LARGE_CAPACITY_BYTES).close();

    assertThat(readEvents()).containsExactly("open", "node_start", "node_stop");
  }

  @Test
  void removesAPartialDenialAlthoughNoDenialFollows() throws Exception {
    Path denialsFile = directory.resolve("a1-denials.0.jsonl");
    Files.writeString(denialsFile, "{\"event\":\"open\"}\n\0\0\0");

    try (AuditLog _ = openLog(LARGE_CAPACITY_BYTES)) {
      waitUntil(() -> !Files.readString(denialsFile).contains("\0"));
    }

    assertThat(Files.readAllLines(denialsFile)).containsExactly("{\"event\":\"open\"}");
  }

  @Test
  void syncsEveryWrite() throws IOException {
    Path recordingFile = directory.resolve("syncs.jfr");
    try (var file = new RotatingFile(directory, "a1-changes", LARGE_CAPACITY_BYTES);
        var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      file.appendLines("{}\n");
      file.appendLines("{}\n");
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .filteredOn(event -> getChangesFile().toString().equals(event.getString("path")))
        .hasSize(2);
  }

  @Test
  void createsAFileAgainThatWasMovedAway() throws Exception {
    try (AuditLog _ = openLog(LARGE_CAPACITY_BYTES)) {
      waitUntil(() -> getChangesFile().toFile().length() > 0);
      Files.move(getChangesFile(), directory.resolve("shipped"));
    }

    // A move during the write of node_start makes the writer repeat that line.
    assertThat(readEvents()).isIn(List.of("node_stop"), List.of("node_start", "node_stop"));
  }

  @Test
  void repeatsNoLineAfterAMoveBetweenWrites() throws IOException {
    try (var file = new RotatingFile(directory, "a1-changes", LARGE_CAPACITY_BYTES)) {
      file.appendLines("first\n");
      Files.move(getChangesFile(), directory.resolve("shipped"));
      file.appendLines("second\n");
    }

    assertThat(directory.resolve("shipped")).hasContent("first");
    assertThat(getChangesFile()).hasContent("second");
  }

  @Test
  void repeatsAWriteThatFailsDuringTheStop() throws Exception {
    Semaphore failurePermit = new Semaphore(0);
    AuditWriter writer =
        new AuditWriter(
            new RotatingFile(directory, "a1-changes", LARGE_CAPACITY_BYTES) {
              private boolean hasFailed;

              @Override
              void appendLines(String lines) throws IOException {
                if (!hasFailed) {
                  failurePermit.acquireUninterruptibly();
                  hasFailed = true;
                  throw new IOException("The file was replaced during a write");
                }
                super.appendLines(lines);
              }
            });
    writer.queueLine(() -> "first\n");
    waitUntil(failurePermit::hasQueuedThreads);
    writer.queueLine(() -> "second\n");
    writer.stopWriting();

    failurePermit.release();

    waitUntil(() -> getChangesFile().toFile().length() == "first\nsecond\n".length());
    assertThat(getChangesFile()).hasContent("first\nsecond");
  }

  @Test
  void writesToTheFileThatReplacesItsOwn() throws IOException {
    try (var file = new RotatingFile(directory, "a1-changes", LARGE_CAPACITY_BYTES)) {
      file.appendLines("first\n");
      Files.delete(getChangesFile());
      Files.createFile(getChangesFile());
      file.appendLines("second\n");
    }

    assertThat(getChangesFile()).hasContent("second");
  }

  @Test
  void failsWhileAWriteBlocks() throws Exception {
    Semaphore writePermits = new Semaphore(0);
    AuditWriter writer =
        new AuditWriter(
            new RotatingFile(directory, "a1-changes", LARGE_CAPACITY_BYTES) {
              @Override
              void appendLines(String lines) throws IOException {
                writePermits.acquireUninterruptibly();
                super.appendLines(lines);
              }
            });
    writer.queueLine(() -> "{}\n");
    waitUntil(writer::isFailing);

    writePermits.release(2);
    waitUntil(() -> !writer.isFailing());
    writer.stopWriting();

    assertThat(getChangesFile()).hasContent("{}");
  }

  private AuditLog openLog(long capacityBytes) {
    return new AuditLog(new AuditLog.Settings(directory, capacityBytes), "a1");
  }

  private static AuditEntry createOpen(String result, int index) {
    return new AuditEntry("open", "ledger", "10.0.0.1", result, Map.of("log", "ledger/" + index));
  }

  private Path getChangesFile() {
    return directory.resolve("a1-changes.0.jsonl");
  }

  private List<JsonNode> readChanges() throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    List<JsonNode> entries = new ArrayList<>();
    for (String line : Files.readAllLines(getChangesFile())) {
      entries.add(mapper.readTree(line));
    }
    return entries;
  }

  private List<String> readEvents() throws IOException {
    return readChanges().stream().map(entry -> entry.get("event").asText()).toList();
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }
}
