package io.puffinwal.bench.history.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.bench.history.Event.Anomaly;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.HistoryReader;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.bench.history.Rule;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The comparison of a standby's pages with the settled end of its takeover. */
class RecordedLogTest {
  private static final String LOG = "log";
  private static final long START_SEQUENCE = 5;
  private static final long SETTLED_END = 8;

  /** What ends the recorder's wait for the takeover. */
  enum WaitEnd {
    COMPLETION,
    INTERRUPT,
    TIMEOUT
  }

  @TempDir Path directory;

  private final CompletableFuture<LogWriter> takeover = new CompletableFuture<>();
  private Consumer<List<LogRecord>> pageHandler;

  @ParameterizedTest
  @EnumSource
  void acceptsAStandbyThatDeliversEveryRecord(WaitEnd waitEnd) throws Exception {
    assertThat(recordTakeover(waitEnd, SETTLED_END)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void detectsAStandbyThatEndsBeforeTheSettledEnd(WaitEnd waitEnd) throws Exception {
    assertThat(recordTakeover(waitEnd, SETTLED_END - 1))
        .containsExactly(
            new Anomaly(
                Rule.P2, "A standby did not end at the settled end: nextSequence=7 settledEnd=8"));
  }

  /** Returns the anomalies of a standby that delivers the records below {@code deliveredEnd}. */
  private List<Anomaly> recordTakeover(WaitEnd waitEnd, long deliveredEnd)
      throws IOException, InterruptedException {
    try (var history = new HistoryWriter(directory)) {
      Duration timeout = waitEnd == WaitEnd.TIMEOUT ? Duration.ZERO : Duration.ofMinutes(1);
      Runnable onTakeover =
          waitEnd == WaitEnd.COMPLETION ? () -> completeTakeover(deliveredEnd) : () -> {};
      var log = new RecordedLog(LOG, createClient(onTakeover), history, timeout);
      if (waitEnd == WaitEnd.INTERRUPT) {
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> log.takeOverThroughStandby(START_SEQUENCE, 0))
            .isInstanceOf(InterruptedException.class);
      } else {
        assertThat(log.takeOverThroughStandby(START_SEQUENCE, 0).isPresent())
            .isEqualTo(waitEnd == WaitEnd.COMPLETION);
      }
      if (!takeover.isDone()) {
        completeTakeover(deliveredEnd);
      }
    }
    return HistoryReader.readDirectory(directory).stream()
        .map(HistoryEntry::event)
        .filter(Anomaly.class::isInstance)
        .map(Anomaly.class::cast)
        .toList();
  }

  private void completeTakeover(long deliveredEnd) {
    pageHandler.accept(
        LongStream.range(START_SEQUENCE, deliveredEnd)
            .mapToObj(
                sequence -> new LogRecord(sequence, 1, Payloads.createPayload(LOG, 1, sequence)))
            .toList());
    takeover.complete(
        createStub(
            LogWriter.class,
            Map.of(
                "getEpoch", _ -> 2L,
                "getStartSequence", _ -> 0L,
                "getSettledEndSequence", _ -> SETTLED_END)));
  }

  // The third argument of openStandby is the page handler, and the proxy returns the future.
  @SuppressWarnings({"unchecked", "FutureReturnValueIgnored"})
  private PuffinClient createClient(Runnable onTakeover) {
    Function<Object[], Object> takeOverLog =
        _ -> {
          onTakeover.run();
          return takeover;
        };
    Function<Object[], Object> openStandby =
        arguments -> {
          pageHandler = (Consumer<List<LogRecord>>) arguments[2];
          return createStub(LogStandby.class, Map.of("takeOverLog", takeOverLog));
        };
    return createStub(PuffinClient.class, Map.of("openStandby", openStandby));
  }

  private static <T> T createStub(
      Class<T> type, Map<String, Function<Object[], Object>> methodByName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> methodByName.get(method.getName()).apply(arguments)));
  }
}
