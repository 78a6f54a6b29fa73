package io.puffinwal.cli.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.cli.log.ExportFile.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportFileTest {
  @Test
  void skipsTruncatedRecords(@TempDir Path directory) throws IOException {
    Path path =
        Files.writeString(
            directory.resolve("records.jsonl"),
            """
            {"log":"empty","sequence":4,"truncated":true,"timestampMillis":9,"payloadBase64":"AQ=="}
            {"log":"empty","sequence":5,"truncated":false,"payloadBase64":null}
            {"log":"held","sequence":0,"truncated":true,"payloadBase64":"Ag=="}
            {"log":"held","sequence":1,"payloadBase64":"Aw=="}
            """);

    assertThat(ExportFile.readRanges(path))
        .isEqualTo(Map.of("empty", new Range(5, 5, false, 0), "held", new Range(1, 2, false, 0)));
    try (ExportFile file = new ExportFile(path)) {
      assertThat(file.readRecord().payload()).containsExactly(3);
    }
  }

  @Test
  void readsTheGreaterOfEpochAndOptionalLastEpoch(@TempDir Path directory) throws IOException {
    Path path =
        Files.writeString(
            directory.resolve("records.jsonl"),
            """
            {"log":"current","sequence":0,"epoch":7,"lastEpoch":9,"payloadBase64":"AQ=="}
            {"log":"previous","sequence":0,"epoch":7,"payloadBase64":"AQ=="}
            """);

    assertThat(ExportFile.readRanges(path))
        .isEqualTo(
            Map.of("current", new Range(0, 1, false, 9), "previous", new Range(0, 1, false, 7)));
  }

  @Test
  void readsConcatenatedArraysAndObjects(@TempDir Path directory) throws IOException {
    Path path =
        Files.writeString(
            directory.resolve("records.json"),
            """
            [{"log":"a","sequence":0,"payloadBase64":"AQ=="}]
            [{"log":"b","sequence":0,"payloadBase64":"AQ=="}] []
            {"log":"c","sequence":0,"payloadBase64":"AQ=="}
            """);

    assertThat(ExportFile.readRanges(path)).containsOnlyKeys("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'log':'a','sequence':0,'payload':'AQ=='}",
        "null {'log':'a','sequence':0,'payloadBase64':'AQ=='}",
        "[{'log':'a','sequence':0,'payloadBase64':'AQ=='}",
        "[{'log':'a','sequence':0,'payloadBase64':'AQ=='}] text"
      })
  void refusesInputThatIsNotARecord(String lines, @TempDir Path directory) throws IOException {
    Path path = Files.writeString(directory.resolve("records.jsonl"), lines.replace('\'', '"'));

    assertThatThrownBy(() -> ExportFile.readRanges(path)).hasMessageContaining("is invalid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'log':'a','sequence':1,'deleted':true,'payloadBase64':'AQ=='}",
        "{'log':'a','sequence':0,'payloadBase64':'AQ=='} {'log':'a','sequence':1,'deleted':true,'payloadBase64':null}",
        "{'log':'a','sequence':1,'deleted':true,'payloadBase64':null} {'log':'a','sequence':1,'payloadBase64':'AQ=='}"
      })
  void refusesRecordsOfADeletedLog(String lines, @TempDir Path directory) throws IOException {
    Path path = Files.writeString(directory.resolve("records.jsonl"), lines.replace('\'', '"'));

    assertThatThrownBy(() -> ExportFile.readRanges(path)).hasMessageContaining("log=a is deleted");
  }
}
