package io.puffinwal.cli.export;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.console.CommandException;
import io.puffinwal.restore.SourceConsumer;
import io.puffinwal.restore.SourceLog;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ExportFileTest {
  /** A fixture of format 1. Its digest is that of {@code sha256sum} over the first six lines. */
  private static final String EXPORT =
      """
      {"header":{"formatVersion":1,"clusterId":"00000000-0000-0000-0000-000000000001","logPrefix":"","nodeIds":["a1"],"lastRecordTime":null}}
      {"consumer":{"name":"feed","logPrefix":"held","principal":"warehouse","expired":false}}
      {"log":"held","sequence":4,"epoch":7,"lastEpoch":9,"segmentOrdinal":0,"index":0,"committed":true,"truncated":true,"deleted":false,"timestampMillis":1,"payloadBase64":"AQ=="}
      {"log":"held","sequence":5,"epoch":7,"lastEpoch":9,"segmentOrdinal":0,"index":1,"committed":false,"truncated":false,"deleted":false,"timestampMillis":2,"payloadBase64":"Ag=="}
      {"cursor":{"consumer":"feed","log":"held","sequence":4}}
      {"log":"é😀","sequence":3,"epoch":1,"lastEpoch":1,"segmentOrdinal":0,"index":0,"committed":true,"truncated":false,"deleted":true,"timestampMillis":0,"payloadBase64":null}
      {"trailer":{"lineCount":6,"sha256":"2a2f103b46525d8d613ad597c0a43a3b0a748e59f76976fad0442c1550d65be7"}}
      """;

  private static final List<String> LINES = EXPORT.lines().toList();
  private static final SourceLog HELD_LOG = createLog("held", 4, 5, 6, false, 9, 2);
  private static final SourceLog DELETED_LOG = createLog("é😀", 3, 3, 3, true, 1, 0);

  @TempDir private Path directory;
  private String logPrefix = "";
  private boolean acceptsUnverified;
  private boolean acceptsIncomplete;

  static Stream<byte[]> listSavedForms() {
    return Stream.of(
        EXPORT.getBytes(UTF_8),
        EXPORT.strip().getBytes(UTF_8),
        ("\uFEFF" + EXPORT.replace("\n", "\r\n")).getBytes(UTF_8),
        ("\uFEFF" + EXPORT).getBytes(UTF_16LE),
        EXPORT.replace("\n", " \n\n").replace(",", ",\n  ").getBytes(UTF_8),
        EXPORT.replace("é😀", "\\u00e9\\ud83d\\ude00").getBytes(UTF_8),
        ("[" + String.join(",", LINES) + "] []").getBytes(UTF_8));
  }

  @ParameterizedTest
  @MethodSource("listSavedForms")
  void readsAnExportInEveryFormThatKeepsItsValues(byte[] content) throws IOException {
    try (ExportFile file = readExport(content)) {
      assertThat(file.listLogs()).containsExactly(HELD_LOG, DELETED_LOG);
      assertThat(file.listConsumers())
          .containsExactly(
              new SourceConsumer("feed", "held", "warehouse", false, Map.of("held", 4L)));
      assertThat(file.openRecords(HELD_LOG, 4).readRecord().payload()).containsExactly(1);
      assertThat(file.openRecords(HELD_LOG, 5).readRecord().timestampMillis()).isEqualTo(2);
      assertThat(file.getUncommittedRecordCount()).isEqualTo(1);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void writerReproducesTheFixture() throws IOException {
    assertThat(writeExport(LINES.subList(0, 6))).isEqualTo(EXPORT);
  }

  @Test
  void skipsTheBatchInWhichAnUnverifiedFileEnds() throws IOException {
    acceptsUnverified = true;
    String lines =
        """
        {"log":"a","sequence":0,"batchSize":2,"payloadBase64":""}
        {"log":"a","sequence":1,"batchIndex":1,"batchSize":2,"payloadBase64":""}
        {"log":"a","sequence":2,"batchSize":2,"payloadBase64":""}
        """;

    try (ExportFile file = readExport(lines.getBytes(UTF_8))) {
      SourceLog log = createLog("a", 0, 0, 2, false, 0, 0);
      assertThat(file.listLogs()).containsExactly(log);
      assertThat(file.getSkippedRecordCount()).isOne();
      assertThat(file.openRecords(log, 0).readRecord().endsBatch()).isFalse();
      assertThat(file.openRecords(log, 1).readRecord().endsBatch()).isTrue();
    }
  }

  @Test
  void refusesEveryCutFile() {
    byte[] content = EXPORT.strip().getBytes(UTF_8);
    for (int length = 0; length < content.length; length++) {
      assertRefused(Arrays.copyOf(content, length));
      assertRefused(Arrays.copyOfRange(content, length + 1, content.length));
    }
  }

  @Test
  void refusesEveryChangedByte() {
    for (int index = 0; index < EXPORT.getBytes(UTF_8).length; index++) {
      byte[] content = EXPORT.getBytes(UTF_8);
      content[index] ^= 1;
      assertRefused(content);
    }
  }

  @Test
  void refusesAMissingLineWhateverTheOptionsAccept() {
    acceptsUnverified = true;
    acceptsIncomplete = true;
    for (int index = 0; index < LINES.size() - 1; index++) {
      List<String> lines = new ArrayList<>(LINES);
      lines.remove(index);
      assertRefused(String.join("\n", lines), "has changed since its export: lineCount=5");
    }
    assertRefused(" \n", "is empty");
    assertRefused(EXPORT + EXPORT, "line 8 of input is invalid: it follows the trailer");
    assertRefused(LINES.getFirst() + EXPORT, "a header must be the first line");
    assertRefused(EXPORT.replace("Version\":1", "Version\":3"), "formatVersion=3");
  }

  @Test
  void readsAFileWithoutATrailerOnlyIfTheOptionsAcceptIt() throws IOException {
    String cutExport = String.join("\n", LINES.subList(0, 4));
    String earlierExport = String.join("\n", LINES.subList(2, 4));
    acceptsIncomplete = true;
    assertRefused(cutExport, "was cut", "--accept-unverified");
    assertRefused(earlierExport, "version 0.3", "--accept-unverified");

    acceptsUnverified = true;

    assertThat(readLogs(cutExport)).containsExactly(HELD_LOG);
    assertThat(readLogs(earlierExport)).containsExactly(HELD_LOG);
  }

  @Test
  void omitsTheLineInsideWhichAnUnverifiedFileEnds() throws IOException {
    acceptsUnverified = true;
    byte[] content = EXPORT.getBytes(UTF_8);
    int startLength = String.join("\n", LINES.subList(0, 5)).length();
    int endLength = startLength + LINES.get(5).getBytes(UTF_8).length;

    for (int length = startLength; length <= endLength; length++) {
      try (ExportFile file = readExport(Arrays.copyOf(content, length))) {
        assertThat(file.listLogs()).as("length=%d", length).containsExactly(HELD_LOG);
      }
    }
    assertRefused(EXPORT.replace("\"sequence\":5", "\"sequence\"5"), "line 4 of input is invalid");
  }

  @Test
  void readsStatedFlagsAndInfersAnUnstatedOneFromACursor() throws IOException {
    logPrefix = "held";
    String export =
        writeExport(
            Stream.of(
                    LINES.getFirst().replace("Version\":1", "Version\":2"),
                    "{'consumer':{'name':'stated','logPrefix':'','principal':'','includesInternalLogs':true,'exemptFromCap':true}}",
                    "{'consumer':{'name':'inferred','logPrefix':'','principal':''}}",
                    "{'consumer':{'name':'ordinary','logPrefix':'','principal':''}}",
                    "{'consumer':{'name':'backup-0123456789ab','logPrefix':'','principal':''}}",
                    "{'cursor':{'consumer':'inferred','log':'_snapshots/group/held','sequence':1}}",
                    LINES.get(2))
                .map(line -> line.replace('\'', '"'))
                .toList());

    try (ExportFile file = readExport(export.getBytes(UTF_8))) {
      assertThat(file.listConsumers())
          .containsExactly(
              new SourceConsumer("stated", "", "", false, true, true, Map.of()),
              new SourceConsumer("inferred", "", "", false, true, false, Map.of()),
              new SourceConsumer("ordinary", "", "", false, Map.of()),
              new SourceConsumer("backup-0123456789ab", "", "", false, false, true, Map.of()));
      assertThat(file.listConsumersWithUnknownFlags()).containsExactly("inferred", "ordinary");
    }
  }

  @Test
  void readsAFailedExportOnlyIfTheOptionsAcceptIt() throws IOException {
    String export =
        writeExport(
            List.of(
                LINES.getFirst(),
                LINES.get(2).replace("\"sequence\":4", "\"sequence\":1"),
                LINES.get(2),
                LINES.get(3),
                LINES.get(3).replace("\"sequence\":5", "\"sequence\":null"),
                "{\"problem\":{\"description\":\"Node b1 is missing\"}}"));
    acceptsUnverified = true;
    assertRefused(export, "Node b1 is missing", "--accept-incomplete");

    acceptsIncomplete = true;

    try (ExportFile file = readExport(export.getBytes(UTF_8))) {
      assertThat(file.listLogs()).containsExactly(HELD_LOG);
      assertThat(file.getSkippedRecordCount()).isEqualTo(2);
    }
  }

  @Test
  void prefixSelectsLogsAndConsumersButVerifiesAllLines() throws IOException {
    logPrefix = "é";
    try (ExportFile file = readExport(EXPORT.getBytes(UTF_8))) {
      assertThat(file.listLogs()).containsExactly(DELETED_LOG);
      assertThat(file.listConsumers()).isEmpty();
    }
    assertRefused(EXPORT.replace("Ag==", "Aw=="), "has changed");
    logPrefix = "hold";
    assertRefused(EXPORT, "no log with prefix=hold");
  }

  @Test
  void readsTheLinesOfEarlierReleases() throws IOException {
    acceptsUnverified = true;

    assertThat(
            readLogs(
                """
                [{"log":"empty","sequence":4,"truncated":true,"timestampMillis":9,"payloadBase64":"AQ=="}]
                [{"log":"empty","sequence":5,"payloadBase64":null}] []
                {"log":"withoutLastEpoch","sequence":0,"epoch":7,"payloadBase64":"AQ=="}
                """))
        .containsExactly(
            createLog("empty", 4, 5, 5, false, 0, 9),
            createLog("withoutLastEpoch", 0, 0, 1, false, 7, 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'log':'a','sequence':0,'payload':'AQ=='} | payloadBase64
          null {'log':'a','sequence':0,'payloadBase64':'AQ=='} | expected a JSON object
          [{'log':'a','sequence':0,'payloadBase64':'AQ=='} | end-of-input
          [{'log':'a','sequence':0,'payloadBase64':'AQ=='}] text | text
          {'log':null,'sequence':0,'payloadBase64':'AQ=='} | log
          {'log':'','sequence':0,'payloadBase64':'AQ=='} | name
          {'log':'a','sequence':-1,'payloadBase64':'AQ=='} | sequence=-1
          {'log':'a','sequence':null,'payloadBase64':'AQ=='} | has no sequence
          {'log':'a','sequence':0,'payloadBase64':''} {'log':'a','sequence':2,'payloadBase64':''} | expectedSequence=1
          {'log':'a','sequence':0,'payloadBase64':''} {'log':'b','sequence':0,'payloadBase64':''} {'log':'a','sequence':1,'payloadBase64':''} | not consecutive
          {'log':'a','sequence':0,'timestampMillis':1,'payloadBase64':''} {'log':'a','sequence':1,'payloadBase64':''} | timestamps of log=a decrease
          {'log':'a','sequence':0,'payloadBase64':''} {'log':'a','sequence':1,'truncated':true,'payloadBase64':''} | follows a readable one
          {'log':'a','sequence':1,'deleted':true,'payloadBase64':'AQ=='} | log=a is deleted
          {'log':'a','sequence':0,'payloadBase64':'AQ=='} {'log':'a','sequence':1,'deleted':true,'payloadBase64':null} | log=a is deleted
          {'log':'a','sequence':1,'deleted':true,'payloadBase64':null} {'log':'a','sequence':1,'payloadBase64':'AQ=='} | log=a is deleted
          {'log':'a','sequence':1,'batchIndex':1,'batchSize':2,'payloadBase64':''} | expectedBatchIndex=0
          {'log':'a','sequence':0,'batchSize':2,'payloadBase64':''} {'log':'a','sequence':1,'payloadBase64':''} | expectedBatchIndex=1
          {'log':'a','sequence':0,'batchSize':2,'truncated':true,'payloadBase64':''} {'log':'a','sequence':1,'batchIndex':1,'batchSize':2,'payloadBase64':''} | or truncated
          {'log':'a','sequence':0,'batchSize':1001,'payloadBase64':''} | batchSize=1001
          {'cursor':{'consumer':'feed','log':'a','sequence':1}} | registers consumer=feed
          {'consumer':{'name':'feed'}} | logPrefix
          """)
  void refusesAnInvalidLineOfAnUnverifiedFile(String lines, String expectedReason) {
    acceptsUnverified = true;

    assertRefused(lines.replace('\'', '"'), "line 1 of input is invalid", expectedReason);
  }

  private void assertRefused(byte[] content) {
    assertThatThrownBy(() -> readExport(content).close(), "%s", new String(content, UTF_8))
        .isInstanceOf(CommandException.class);
  }

  private void assertRefused(String content, String... expectedTexts) {
    assertThatThrownBy(() -> readLogs(content))
        .isInstanceOf(CommandException.class)
        .hasMessageContainingAll(expectedTexts);
  }

  private List<SourceLog> readLogs(String content) throws IOException {
    try (ExportFile file = readExport(content.getBytes(UTF_8))) {
      return file.listLogs();
    }
  }

  private ExportFile readExport(byte[] content) throws IOException {
    return ExportFile.readExport(
        new ByteArrayInputStream(content),
        "input",
        new ExportFile.Options(logPrefix, acceptsUnverified, acceptsIncomplete, directory));
  }

  private static String writeExport(List<String> lines) throws IOException {
    var output = new ByteArrayOutputStream();
    var writer = new ExportWriter(output);
    for (String line : lines) {
      writer.writeLine(ExportJson.decodeLine(ExportJson.MAPPER.readTree(line)));
    }
    writer.writeTrailer();
    return output.toString(UTF_8);
  }

  private static SourceLog createLog(
      String name,
      long first,
      long truncationPoint,
      long end,
      boolean isDeleted,
      long lastEpoch,
      long lastTimestampMillis) {
    return new SourceLog(
        name, first, truncationPoint, end, isDeleted, lastEpoch, 0, lastTimestampMillis);
  }
}
