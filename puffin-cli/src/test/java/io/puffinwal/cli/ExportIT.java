package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportIT {
  @Test
  void exportsRetainedRecordsOnceWithoutACluster(@TempDir Path directory) throws Exception {
    var runner = new CommandRunner(directory);
    List<String> dataDirectories = runner.startCluster("").findValuesAsText("dataDirectory");
    try {
      runner.runCommand("log append shard", "a\nb\n").assertExitCode(0);
      runner.runCommand("log append shard", "c\n").assertExitCode(0);
      runner.runSuccessfully("log truncate shard --below 1 --yes");
      runner.runCommand("log append deleted", "d\n").assertExitCode(0);
      runner.runSuccessfully("log delete deleted --yes");
      runner.runCommand("log append open", "e\n").assertExitCode(0);
    } finally {
      runner.stopCluster();
    }
    String command = "node export --directory " + String.join(" --directory ", dataDirectories);

    List<String> records = new ArrayList<>();
    for (String line : listRecordLines(runner.runSuccessfully(command))) {
      JsonNode record = new ObjectMapper().readTree(line);
      records.add(
          "%s %s %s"
              .formatted(
                  record.get("log").asText(),
                  record.get("sequence"),
                  record.get("deleted").asBoolean()
                      ? "payload=" + record.get("payloadBase64")
                      : new String(
                          record.get("payloadBase64").binaryValue(), StandardCharsets.UTF_8)));
    }

    assertThat(records)
        .containsExactly("deleted 1 payload=null", "open 0 e", "shard 1 b", "shard 2 c");
    assertThat(listRecordLines(runner.runSuccessfully(command + " --prefix sh")))
        .hasSize(2)
        .allMatch(line -> line.contains("\"committed\":true"));

    var partial = runner.runCommand("node export --directory " + dataDirectories.getFirst(), "");
    partial.assertExitCode(1);
    assertThat(partial.stderr()).contains("may be missing", "directories of nodeIds=[b1, c1]");

    // Two intact directories supply the records, but cannot prove that neither is an older copy.
    Files.write(Path.of(dataDirectories.getFirst(), "journal-000000000000"), new byte[5000]);
    var repaired = runner.runCommand(command).assertExitCode(1);
    assertThat(listRecordLines(repaired)).hasSize(4);
    assertThat(repaired.stdout()).contains("{\"problem\":");
    assertThat(repaired.stderr())
        .contains(
            "warning: " + dataDirectories.getFirst(),
            "may be missing: they need the intact, current directories of nodeIds=[a1]")
        .doesNotContain("No given directory", "in no given directory", "two histories");
  }

  /** Also checks that the export has its header and its trailer. */
  private static List<String> listRecordLines(CommandRunner.Result export) {
    List<String> lines = export.stdout().lines().toList();
    assertThat(lines.getFirst()).startsWith("{\"header\":");
    assertThat(lines.getLast()).startsWith("{\"trailer\":{\"lineCount\":" + (lines.size() - 1));
    return lines.stream().filter(line -> line.startsWith("{\"log\":")).toList();
  }
}
