package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.local.JavaCommand;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a command inherits from its parent process. */
class CommandLauncherTest {
  @TempDir Path directory;

  @Test
  void leavesNoStandardDescriptorFreeForTheJvm() throws Exception {
    Path bin = Files.createDirectory(directory.resolve("bin"));
    for (String name : List.of("puffin", "select-jdk.sh")) {
      Files.copy(Path.of(System.getProperty("puffin.home"), "bin", name), bin.resolve(name));
    }
    Files.writeString(directory.resolve("release"), "JAVA_VERSION=\"25\"\n");
    Path java =
        Files.writeString(
            bin.resolve("java"),
            """
            #!/usr/bin/env bash
            for descriptor in 0 1 2; do [[ /dev/fd/$descriptor -ef /dev/null ]] || exit 10; done
            cat && exit 11
            echo result && exit 12
            exit 0
            """);
    Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
    var builder = new ProcessBuilder("bash", "-c", "bash bin/puffin log append x <&- >&- 2>&-");
    builder.environment().put("JAVA_HOME", directory.toString());

    assertThat(builder.directory(directory.toFile()).start().waitFor()).isZero();
  }

  /** The JVM decodes both byte sequences as U+FFFD. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "\"$@\" log read $'m\\xfcller' '' --help | 2 | is not valid UTF-8",
        "PUFFIN_TLS_KEY=$'m\\xfcller' \"$@\" --version | 2 | is not valid UTF-8",
        "\"$@\" log read $'m\\xef\\xbf\\xbdller' --help | 0 | Usage:"
      })
  void refusesOnlyBytesThatAreNotUtf8(String script, int expectedExitCode, String expectedOutput)
      throws Exception {
    List<String> command = new ArrayList<>(List.of("bash", "-c", script, "bash"));
    command.addAll(JavaCommand.buildCommand(JavaCommand.Profile.COMMAND, List.of(), List.of()));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("LC_ALL", "C.UTF-8");
    Process process = builder.start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains(expectedOutput);
    assertThat(process.waitFor()).isEqualTo(expectedExitCode);
  }
}
