package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @Test
  void verifiesEveryRecordAndRemovesItsFiles(@TempDir Path directory) throws Exception {
    Path parentDirectory = Files.createDirectory(directory.resolve("demo"));

    JsonNode summary =
        new CommandRunner(directory).runSuccessfully("demo --directory demo -o json").parseJson();

    assertThat(summary.get("acknowledgedCount").asLong()).isGreaterThanOrEqualTo(40_000);
    assertThat(summary.get("verifiedCount").asLong())
        .isGreaterThan(summary.get("acknowledgedCount").asLong());
    assertThat(parentDirectory).isEmptyDirectory();
  }
}
