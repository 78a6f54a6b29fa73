package io.puffinwal.examples.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/** A {@link LedgerMain} in its own JVM. Requests are sent by one thread. */
final class LedgerProcess implements AutoCloseable {
  /** The answer to a request whose process died first. */
  static final String NO_ANSWER = "NO_ANSWER";

  private final Process process;
  private final Thread answerReader;
  private final Map<String, CompletableFuture<String>> answerByRequest = new ConcurrentHashMap<>();
  private final BlockingQueue<String> printedRequests = new LinkedBlockingQueue<>();

  LedgerProcess(String endpoints) throws IOException {
    process = createBuilder(endpoints).start();
    answerReader = Thread.ofPlatform().daemon().start(this::readAnswers);
  }

  static ProcessBuilder createBuilder(String endpoints) {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + System.getProperty("puffin.home") + "/conf/jvm/common.options",
            "@" + System.getProperty("puffin.home") + "/conf/jvm/command.options",
            "-cp",
            System.getProperty("java.class.path"),
            LedgerMain.class.getName(),
            endpoints)
        .redirectError(Redirect.INHERIT);
  }

  CompletableFuture<String> sendRequest(String request) {
    var answer = new CompletableFuture<String>();
    assertThat(answerByRequest.put(request, answer)).as("pending: %s", request).isNull();
    try {
      process.outputWriter().append(request).append('\n').flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return answer;
  }

  /** Waits for the next request that this process prints for another. */
  String takePrintedRequest() throws InterruptedException {
    return printedRequests.take();
  }

  void sendSignal(String signalName) throws IOException, InterruptedException {
    String command = "kill -" + signalName + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  /** Sends SIGKILL, and completes the remaining requests with {@link #NO_ANSWER}. */
  void kill() throws InterruptedException {
    close();
    answerReader.join();
    answerByRequest.values().forEach(answer -> answer.complete(NO_ANSWER));
  }

  @Override
  public void close() {
    process.toHandle().destroyForcibly();
  }

  private void readAnswers() {
    process
        .inputReader()
        .lines()
        .map(line -> line.split(" -> ", 2))
        .forEach(
            parts -> {
              if (parts.length == 1) {
                printedRequests.add(parts[0]);
              } else {
                answerByRequest.remove(parts[0]).complete(parts[1]);
              }
            });
  }
}
