package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/java-server} on a JDK that neither prints nor accepts the flag MaxRAM. */
class ServerLauncherTest {
  @TempDir Path javaHome;

  @BeforeEach
  void createJdk() throws IOException {
    Files.writeString(javaHome.resolve("release"), "JAVA_VERSION=\"27\"\n");
    Path java = Files.createDirectory(javaHome.resolve("bin")).resolve("java");
    Files.writeString(
        java,
        """
        #!/usr/bin/env bash
        [[ $* != *-XX:MaxRAM=* ]] || { echo "Unrecognized VM option 'MaxRAM'" >&2; exit 1; }
        "%s/bin/java" "$@" 2>&1 | grep -v ' MaxRAM '
        """
            .formatted(System.getProperty("java.home")));
    Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void detectsTheMemoryOfTheMachine() throws Exception {
    assertThat(runLauncher("-Xmx128m"))
        .containsPattern(" MaxHeapSize += 134217728 ")
        .containsPattern("puffin.memoryBytes = [1-9][0-9]{8,}");
  }

  @Test
  void dividesTheAssignedMemory() throws Exception {
    assertThat(runLauncher("-XX:MaxRAM=1g"))
        .containsPattern(" MaxHeapSize += %d ".formatted(256 << 20))
        .containsPattern(" MaxDirectMemorySize += %d ".formatted(576 << 20))
        .contains("puffin.memoryBytes = " + (1 << 30));
  }

  @Test
  void keepsAnExplicitHeapLimit() throws Exception {
    assertThat(runLauncher("-XX:MaxRAM=4g", "-Xmx512m", "-XX:MaxRAM=2G"))
        .containsPattern(" MaxHeapSize += %d ".formatted(512 << 20))
        .contains("puffin.memoryBytes = " + (2L << 30));
  }

  private String runLauncher(String... options) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(System.getProperty("puffin.home") + "/bin/java-server");
    command.addAll(List.of(options));
    command.addAll(List.of("-XX:+PrintFlagsFinal", "-XshowSettings:properties", "-version"));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", javaHome.toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
