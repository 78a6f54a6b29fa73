package io.puffinwal.bench.load.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.bench.load.generator.RunPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class WorkloadFileTest {
  @TempDir Path directory;

  static List<Path> listShippedWorkloads() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of(System.getProperty("puffin.home"), "workloads"))) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listShippedWorkloads")
  void shippedWorkloadIsValid(Path file) {
    Workload workload = WorkloadFile.readWorkload(file);
    WorkloadValidator.validateWorkload(workload);

    assertThat(workload.description).isNotBlank();
    assertThat(new RunPlan(workload, workload.deploy.duration.isZero() ? 3 : 6)).isNotNull();
  }

  @Test
  void referenceFileHasTheDefaults() {
    Workload reference =
        WorkloadFile.readWorkload(
            Path.of(System.getProperty("puffin.home"), "workloads/reference.yaml"));
    reference.description = "";

    assertThat(WorkloadFile.describeWorkload(reference))
        .isEqualTo(WorkloadFile.describeWorkload(new Workload()));
  }

  @Test
  void refusesEndlessFile() {
    assertThatThrownBy(() -> WorkloadFile.readWorkload(Path.of("/dev/zero")))
        .hasMessageContaining("/dev/zero is too large");
  }

  @Test
  void readsFileWithByteOrderMarkAndCrlf() throws IOException {
    Workload workload = loadWorkload("\uFEFFlogs: 1_000\r\ntruncation:\r\n  retention: 1.5s\r\n");

    assertThat(workload.logs).isEqualTo(1000);
    assertThat(workload.truncation.retention).isEqualTo(Duration.ofMillis(1500));
  }

  @Test
  void overrideKeepsTheOtherKeysOfItsSection() throws IOException {
    Workload workload = loadWorkload("takeovers: {rate: 5, replay: none}");

    workload = WorkloadFile.overrideKey(workload, "takeovers.rate", "7");

    assertThat(workload.takeovers.rate).isEqualTo(7);
    assertThat(workload.takeovers.replay).isEqualTo(Workload.Replay.NONE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          tailing: {fraction: 1}                         | line 2: unknown key tailing.fraction; expected one of [logFraction, sameProcess]
          rate: 200,000                                  | line 2: rate is '200,000'; expected a whole number
          tailing: 0.25                                  | line 2: tailing has the wrong form; expected a section
          rateCurve: {at: 1s, factor: 1}                 | line 2: rateCurve has the wrong form; expected a list
          rate: 1.5                                      | line 2: rate is '1.5'; expected a whole number
          rate:                                          | line 2: rate
          duration: 20                                   | line 2: duration: invalid duration '20'
          seed: 2                                        | Duplicate field 'seed'
          takeovers: {replay: later}                     | takeovers.replay is 'later'; expected none, before-append or background
          recordSizes: [{min: 1KiB, weight: 1}]          | 'max'
          recordSizes: [{min: 8B, max: 1KiB, weight: 1}] | recordSizes[0].min is 8; expected 32 to
          tailing: {logFraction: 25}                     | tailing.logFraction is 25; expected 0 to 1
          duration: 1500ms                               | duration is 1.5s; expected a whole number of seconds
          massTakeovers: [{at: 5s}]                      | massTakeovers[0] needs exactly one of logFraction and lostZoneIndex
          massTakeovers: [{at: 1m, logFraction: 1}]      | massTakeovers[0].at is 1m
          """)
  void errorNamesTheKey(String secondLine, String expectedMessage) {
    assertThatThrownBy(() -> loadWorkload("seed: 1\n" + secondLine))
        .isInstanceOf(WorkloadException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesFileThatIsNotKeysAndValues() {
    assertThatThrownBy(() -> loadWorkload("logs=1000"))
        .hasMessageContaining("such as 'logs: 1000'");
  }

  private Workload loadWorkload(String text) throws IOException {
    Workload workload =
        WorkloadFile.readWorkload(Files.writeString(directory.resolve("workload.yaml"), text));
    WorkloadValidator.validateWorkload(workload);
    return workload;
  }
}
