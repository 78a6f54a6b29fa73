package io.puffinwal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A real build of a released version, in the directory {@code home}. */
record EarlierRelease(String version, Path home) {
  private static final int MISSING_HISTORY_EXIT_CODE = 3;
  private static final Path PROJECT_HOME = Path.of(System.getProperty("puffin.home"));

  /** Builds it unless it is cached. Skips the test in a checkout without the git history. */
  static EarlierRelease buildRelease(String version) throws Exception {
    Process process =
        new ProcessBuilder(PROJECT_HOME.resolve("bin/build-earlier-release").toString(), version)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assumeTrue(process.waitFor() != MISSING_HISTORY_EXIT_CODE, output);
    assertThat(process.exitValue()).as(output).isZero();
    assertThat(output).contains("puffin " + version);
    return new EarlierRelease(version, Path.of(output.lines().toList().getLast()));
  }

  /** Runs a source file of {@code src/test/data} with this release's client library. */
  Process startProgram(String fileName, String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + home.resolve("conf/jvm/common.options"));
    command.addAll(
        List.of("-XX:TieredStopAtLevel=1", "-cp", home.resolve("build/lib/*").toString()));
    command.add(PROJECT_HOME.resolve("puffin-cli/src/test/data").resolve(fileName).toString());
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
  }
}
