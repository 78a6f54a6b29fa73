package io.puffinwal.cli.consumer;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.ReadOnlyCommand;
import io.puffinwal.console.StandardOutput;
import io.puffinwal.ownership.ConsumerGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** It commits nothing that it has not flushed, so a lost output loses no record. */
@Command(
    name = "read",
    description = {
      "Run a consumer until it is stopped: print its records, and commit what has been flushed.",
      "Each line is JSON with log, sequence, epoch, timestampMillis and payloadBase64. A new name is registered, and holds records until it is dropped."
    },
    footer = {
      "%nExamples:",
      "  puffin consumer read warehouse --prefix ledger/",
      "  puffin consumer read warehouse --prefix ledger/ --group"
    })
final class ReadCommand implements Callable<Integer>, ReadOnlyCommand {
  private static final Duration POLL_WAIT = Duration.ofMillis(100);

  /** The size of a pipe's buffer. A signal or a revocation waits until one poll is printed. */
  private static final long MAX_POLL_BYTES = 64 << 10;

  @Parameters(paramLabel = "NAME", description = "The consumer's name.")
  private String name;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      required = true,
      description = "Read the logs whose names start with this text.")
  private String logPrefix;

  @Option(
      names = "--group",
      description = "Divide the logs with the other instances of NAME that pass this flag.")
  private boolean joinsGroup;

  @Mixin private ClientOptions clientOptions;

  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private final AtomicLong printedRecordCount = new AtomicLong();
  private volatile boolean isStopping;

  @Override
  public Integer call() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopReading, "puffin-shutdown"));
    try (PuffinClient client = clientOptions.createClientBuilder().build()) {
      if (joinsGroup) {
        try (ConsumerGroup group =
            ConsumerGroup.createBuilder(client, name, logPrefix).joinGroup().join()) {
          printRecords(group::pollEvents, group::commitEvents);
        }
      } else {
        try (LogConsumer consumer = client.openConsumer(name, logPrefix).join()) {
          printRecords(consumer::pollPages, consumer::commitPages);
        }
      }
    } finally {
      termination.complete(true);
    }
    return 0;
  }

  /** After a signal, finishes the commits and hands the slots over, unless stdout is blocked. */
  private void stopReading() {
    isStopping = true;
    long timeoutMillis = clientOptions.getTimeout().toMillis();
    long previousCount;
    do {
      previousCount = printedRecordCount.get();
    } while (!termination
            .copy()
            .completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS)
            .join()
        && printedRecordCount.get() > previousCount);
  }

  /** The consumer repeats a commit that times out, and any other failure also fails its polls. */
  private <E extends ConsumerEvent> void printRecords(
      BiFunction<Duration, Long, CompletableFuture<List<E>>> poll,
      Function<List<E>, CompletableFuture<Void>> commit)
      throws IOException {
    JsonGenerator output =
        new JsonFactoryBuilder()
            .rootValueSeparator("")
            .build()
            .createGenerator(StandardOutput.openStream());
    while (!isStopping) {
      List<E> events = poll.apply(POLL_WAIT, MAX_POLL_BYTES).join();
      for (E event : events) {
        if (event instanceof LogPage page) {
          writePage(page, output);
        }
      }
      output.flush();
      var _ = commit.apply(events);
    }
  }

  private void writePage(LogPage page, JsonGenerator output) throws IOException {
    for (LogRecord record : page.records()) {
      output.writeStartObject();
      output.writeStringField("log", page.logName());
      output.writeNumberField("sequence", record.sequence());
      output.writeNumberField("epoch", record.epoch());
      output.writeNumberField("timestampMillis", record.timestampMillis());
      if (record.batchSize() > 1) {
        output.writeNumberField("batchIndex", record.batchIndex());
        output.writeNumberField("batchSize", record.batchSize());
      }
      output.writeBinaryField("payloadBase64", record.payload());
      output.writeEndObject();
      output.writeRaw('\n');
      printedRecordCount.incrementAndGet();
    }
  }
}
