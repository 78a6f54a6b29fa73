package io.puffinwal.cli.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.log.ExportFile.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
        .isEqualTo(Map.of("empty", new Range(5, 5), "held", new Range(1, 2)));
    try (ExportFile file = new ExportFile(path)) {
      assertThat(file.readRecord().payload()).containsExactly(3);
    }
  }
}
