package io.puffinwal.cli.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.history.record.Payloads;
import io.puffinwal.cli.local.JavaCommand;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.UnavailableException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * A writer in its own JVM. It prints its epoch, and then one line per outcome, such as {@code 7
 * committed}. Each input line is a number of records to append, optionally followed by {@code
 * halt}.
 */
final class ScriptedWriter implements AutoCloseable {
  private final Process process;
  private final long epoch;

  ScriptedWriter(FaultCluster cluster, String log) throws IOException {
    List<String> command =
        new ArrayList<>(
            JavaCommand.buildCommand(
                JavaCommand.Profile.COMMAND,
                cluster.getCluster().getLayout().createZoneOptions(cluster.getClientZone()),
                List.of()));
    command.removeLast();
    command.addAll(
        List.of(ScriptedWriter.class.getName(), cluster.getCluster().getEndpoints(), log));
    process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    epoch = Long.parseLong(readLine());
  }

  long getEpoch() {
    return epoch;
  }

  long getPid() {
    return process.pid();
  }

  /** Returns once the writer has accepted {@code recordCount} appends. */
  void sendAppends(int recordCount) throws IOException {
    writeLine(Integer.toString(recordCount));
    assertThat(readLine()).isEqualTo("accepted");
  }

  /** Appends {@code recordCount} records and waits until all are committed. */
  void commitAppends(int recordCount) throws IOException {
    sendAppends(recordCount);
    assertThat(readOutcomes(recordCount)).allMatch(outcome -> outcome.endsWith(" committed"));
  }

  /** Like {@link #commitAppends}, but the JVM halts inside the last acknowledgement's callback. */
  void commitAppendsAndHalt(int recordCount) throws IOException, InterruptedException {
    writeLine(recordCount + " halt");
    assertThat(readLine()).isEqualTo("accepted");
    assertThat(readOutcomes(recordCount)).allMatch(outcome -> outcome.endsWith(" committed"));
    process.waitFor();
  }

  List<String> readOutcomes(int count) throws IOException {
    List<String> outcomes = new ArrayList<>();
    while (outcomes.size() < count) {
      outcomes.add(readLine());
    }
    return outcomes;
  }

  @Override
  public void close() {
    Signals.killProcess(process);
  }

  private void writeLine(String line) throws IOException {
    process.outputWriter(UTF_8).append(line).append('\n').flush();
  }

  private String readLine() throws IOException {
    String line = process.inputReader(UTF_8).readLine();
    assertThat(line).as("output of the writer process").isNotNull();
    return line;
  }

  public static void main(String[] arguments) throws IOException {
    String log = arguments[1];
    PuffinClient client = PuffinClient.createBuilder(arguments[0]).build();
    LogWriter writer = openWriter(client, log);
    System.out.println(writer.getEpoch());
    long nextSequence = writer.getSettledEndSequence();
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      long end = nextSequence + Integer.parseInt(line.replace(" halt", ""));
      long haltSequence = line.endsWith("halt") ? end - 1 : -1;
      // The lock makes "accepted" precede the outcomes.
      synchronized (ScriptedWriter.class) {
        for (; nextSequence < end; nextSequence++) {
          byte[] payload = Payloads.createPayload(log, writer.getEpoch(), nextSequence);
          writer.appendRecord(
              payload,
              0,
              payload.length,
              (sequence, failure) -> printOutcome(sequence, failure, haltSequence));
        }
        System.out.println("accepted");
      }
    }
    client.close();
  }

  /**
   * Repeats an open that times out, for as long as the fixture's clients wait. The client keeps its
   * default timeout, which a test's pause must exceed.
   */
  private static LogWriter openWriter(PuffinClient client, String log) {
    long deadlineNanos = System.nanoTime() + ClusterFixture.OPERATION_TIMEOUT.toNanos();
    while (true) {
      try {
        return client.openWriter(log).join();
      } catch (CompletionException exception) {
        if (!(exception.getCause() instanceof UnavailableException)
            || System.nanoTime() - deadlineNanos >= 0) {
          throw exception;
        }
      }
    }
  }

  private static synchronized void printOutcome(
      long sequence, Throwable failure, long haltSequence) {
    System.out.println(
        sequence + " " + (failure == null ? "committed" : failure.getClass().getSimpleName()));
    if (sequence == haltSequence) {
      Runtime.getRuntime().halt(0);
    }
  }
}
