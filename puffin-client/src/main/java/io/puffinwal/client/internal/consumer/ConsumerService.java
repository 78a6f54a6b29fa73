package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.LoopGate;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.reader.LogQuery;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the client's calls that open, describe and drop consumers. Not thread-safe. */
public final class ConsumerService {
  private final ClusterView cluster;
  private final LoopGate gate;
  private final ReadService reads;
  private final CursorReader reader;

  public ConsumerService(ClusterView cluster, LoopGate gate, ReadService reads) {
    this.cluster = cluster;
    this.gate = gate;
    this.reads = reads;
    reader = new CursorReader(cluster, reads);
  }

  public void openConsumer(ConsumerName name, CompletableFuture<LogConsumer> future) {
    Scope scope = startOperation("openConsumer", name.logPrefix() + "*", future);
    new RegistryChange(cluster, scope, name.name())
        .openConsumer(
            name,
            consumer ->
                reader.readFormat2Cursors(
                    scope,
                    consumer,
                    null,
                    format2Cursors -> {
                      scope.end();
                      new ConsumerHandle(reader, gate, consumer, format2Cursors).start(future);
                    }));
  }

  public void dropConsumer(String name, CompletableFuture<Void> future) {
    Scope scope = startOperation("dropConsumer", "*", future);
    new RegistryChange(cluster, scope, name)
        .dropConsumer(
            () -> {
              scope.end();
              future.complete(null);
            });
  }

  public void listConsumers(CompletableFuture<List<ConsumerInfo>> future) {
    Scope scope = startOperation("listConsumers", "*", future);
    readRegistry(
        scope,
        null,
        registry -> {
          scope.end();
          future.complete(
              registry.registrations().stream()
                  .map(
                      consumer ->
                          new ConsumerInfo(consumer.name().name(), consumer.name().logPrefix()))
                  .sorted(Comparator.comparing(ConsumerInfo::name))
                  .toList());
        });
  }

  public void listConsumerCursors(String name, CompletableFuture<List<ConsumerCursor>> future) {
    Scope scope = startOperation("listConsumerCursors", "*", future);
    readRegistry(
        scope,
        null,
        registry -> {
          List<ConsumerRegistration> consumers = registry.listByName(name);
          if (consumers.isEmpty()) {
            scope.fail(new ConsumerNotFoundException(name));
            return;
          }
          List<ConsumerCursor> results = new ArrayList<>();
          var countdown =
              new Countdown(consumers.size(), () -> completeCursors(scope, results, future));
          for (ConsumerRegistration consumer : consumers) {
            reader.readFormat2Cursors(
                scope,
                consumer,
                null,
                format2Cursors -> queryLogs(scope, consumer, format2Cursors, results, countdown));
          }
        });
  }

  public void listLogCursors(LogName log, CompletableFuture<List<ConsumerCursor>> future) {
    Scope scope = startOperation("listLogCursors", log, future);
    readRegistry(
        scope,
        log,
        registry ->
            reader.listLogCursors(
                scope,
                log,
                registry.listByLog(log),
                results -> completeCursors(scope, results, future)));
  }

  /** Asks the partition of {@code log}, or else the first. */
  private void readRegistry(
      Scope scope, @Nullable LogName log, Consumer<ConsumerRegistry> onRegistry) {
    cluster.runWhenReady(
        scope,
        () ->
            CursorCall.refreshRegistry(
                cluster,
                scope,
                log == null ? 0 : cluster.getState().getMetadataLogId(log).partition(),
                () -> onRegistry.accept(cluster.getState().consumers())));
  }

  /** Finishes one step of {@code countdown} when {@code results} has the cursors of all logs. */
  private void queryLogs(
      Scope scope,
      ConsumerRegistration consumer,
      Map<LogName, Long> format2Cursors,
      List<ConsumerCursor> results,
      Countdown countdown) {
    reads.listMetadataLogs(
        scope,
        consumer.name().logPrefix(),
        (log, state) -> {
          cluster.getOperations().restartTimeout(scope);
          if (state.entry().length == 0 || MetadataEntryCodec.isDeletionRecord(state.entry())) {
            return;
          }
          long cursor =
              Math.max(
                  state.cursors().getSequence(consumer.ids()),
                  format2Cursors.getOrDefault(log, 0L));
          countdown.addStep();
          reads.queryLog(
              scope,
              log,
              LogQuery.Goal.END,
              view ->
                  reader.describeCursor(
                      scope,
                      consumer,
                      log,
                      view,
                      cursor,
                      result -> {
                        cluster.getOperations().restartTimeout(scope);
                        results.addAll(view.isDeleted() ? List.of() : List.of(result));
                        countdown.finishStep();
                      }));
        },
        countdown::finishStep);
  }

  private static void completeCursors(
      Scope scope, List<ConsumerCursor> results, CompletableFuture<List<ConsumerCursor>> future) {
    scope.end();
    results.sort(
        Comparator.comparing(ConsumerCursor::logName).thenComparing(ConsumerCursor::consumerName));
    future.complete(List.copyOf(results));
  }

  private Scope startOperation(String action, Object subject, CompletableFuture<?> future) {
    return cluster.getOperations().startOperation(action, subject, future::completeExceptionally);
  }
}
