package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ClusterTime;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.EntryDecoder;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the client's calls that open, describe and drop consumers. Not thread-safe. */
public final class ConsumerService {
  private final ClusterView cluster;
  private final CallDispatcher dispatcher;
  private final ReadService reads;
  private final ClusterClock clock;
  private final CursorReader reader;

  public ConsumerService(
      ClusterView cluster, CallDispatcher dispatcher, ReadService reads, ClusterClock clock) {
    this.clock = clock;
    this.cluster = cluster;
    this.dispatcher = dispatcher;
    this.reads = reads;
    reader = new CursorReader(cluster, reads);
  }

  public void openConsumer(ConsumerName name, CompletableFuture<LogConsumer> future) {
    startConsumer(name, ConsumerOptions.DEFAULT, future, ConsumerHandle::followAllSlots);
  }

  public void openEventConsumer(
      ConsumerName name, ConsumerOptions options, CompletableFuture<EventConsumer> future) {
    startConsumer(name, options, future, handle -> {});
  }

  private void startConsumer(
      ConsumerName name,
      ConsumerOptions options,
      CompletableFuture<? super ConsumerHandle> future,
      Consumer<ConsumerHandle> onCreated) {
    Scope scope = startOperation("openConsumer", name.logPrefix() + "*", future);
    new RegistryChange(cluster, scope, name.name())
        .openConsumer(
            name,
            options,
            consumer -> {
              Runnable startHandle =
                  () -> {
                    scope.end();
                    var handle = new ConsumerHandle(reader, dispatcher, clock, consumer, options);
                    onCreated.accept(handle);
                    handle.start(future);
                  };
              if (options.reportsChanges()) {
                new ConsumerClock(cluster, clock, scope, name.name())
                    .waitForTime(time -> startHandle.run());
              } else {
                startHandle.run();
              }
            });
  }

  public void readClusterTime(CompletableFuture<ClusterTime> future) {
    Scope scope = startOperation("readClusterTime", "*", future);
    cluster.runWhenReady(
        scope,
        () ->
            new ConsumerClock(cluster, clock, scope, "clock")
                .waitForTime(
                    time -> {
                      scope.end();
                      future.complete(time);
                    }));
  }

  public void readFeatureLevel(CompletableFuture<Integer> future) {
    Scope scope = startOperation("readFeatureLevel", "*", future);
    cluster.runWhenReady(
        scope,
        () -> {
          scope.end();
          future.complete(cluster.getState().featureLevel());
        });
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
    listRegistrations(
        consumer -> new ConsumerInfo(consumer.name().name(), consumer.name().logPrefix()), future);
  }

  public void describeConsumers(CompletableFuture<List<ConsumerDescription>> future) {
    listRegistrations(
        consumer ->
            new ConsumerDescription(
                consumer.getId(),
                consumer.name().name(),
                consumer.name().logPrefix(),
                consumer.principal(),
                consumer.isExpired(),
                consumer.flags().includesInternalLogs(),
                consumer.flags().isExemptFromCap()),
        future);
  }

  private <T> void listRegistrations(
      Function<ConsumerRegistration, T> describe, CompletableFuture<List<T>> future) {
    Scope scope = startOperation("listConsumers", "*", future);
    readRegistry(
        scope,
        null,
        registry -> {
          scope.end();
          future.complete(
              registry.registrations().stream()
                  .sorted(Comparator.comparing(consumer -> consumer.name().name()))
                  .map(describe)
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
          if (consumers.isEmpty() || !registry.listExpired(name).isEmpty()) {
            scope.fail(CursorCall.createRemovalFailure(registry, name));
            return;
          }
          queryLogs(
              scope,
              consumers,
              (cursors, hasRemoval) -> {
                if (!hasRemoval) {
                  completeCursors(scope, cursors, future);
                } else {
                  scope.fail(CursorCall.createRemovalFailure(cluster.getState().consumers(), name));
                }
              });
        });
  }

  public void listPrefixCursors(String logPrefix, CompletableFuture<List<ConsumerCursor>> future) {
    Scope scope = startOperation("listPrefixCursors", logPrefix + "*", future);
    readRegistry(
        scope,
        null,
        registry ->
            queryLogs(
                scope,
                registry.registrations().stream()
                    .filter(consumer -> consumer.name().logPrefix().equals(logPrefix))
                    .filter(consumer -> !consumer.isExpired())
                    .toList(),
                (cursors, hasRemoval) -> completeCursors(scope, cursors, future)));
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
                results -> {
                  if (results == null) {
                    scope.fail(new LogNotFoundException(log.toString()));
                  } else {
                    omitRemovedConsumers(
                        scope,
                        log,
                        registry.listByLog(log),
                        results,
                        (cursors, hasRemoval) -> completeCursors(scope, cursors, future));
                  }
                }));
  }

  /** Reads the registry last, because a drop or an expiry removes the cursor. */
  public void readCommittedSequence(String name, LogName log, CompletableFuture<Long> future) {
    Scope scope = startOperation("readCommittedSequence", log, future);
    Consumer<ReplicaState> onState =
        state ->
            readRegistry(
                scope,
                log,
                registry -> {
                  List<ConsumerRegistration> consumers = registry.listByName(name);
                  if (consumers.isEmpty() || !registry.listExpired(name).isEmpty()) {
                    scope.fail(CursorCall.createRemovalFailure(registry, name));
                    return;
                  }
                  MetadataEntry entry =
                      state.entry().length == 0
                          ? MetadataEntry.NONE
                          : EntryDecoder.decodeOrFail(state.getEntryBatch(), cluster, scope);
                  if (entry != null) {
                    List<Long> ids =
                        consumers.stream().flatMap(consumer -> consumer.ids().stream()).toList();
                    scope.end();
                    future.complete(entry.findMaxCommonEnd(state.cursors().getPosition(ids)));
                  }
                });
    cluster.runWhenReady(scope, () -> reader.readMetadataLog(scope, log, onState));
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

  /**
   * Passes on the cursors of those {@code consumers} that are still registered, and whether any has
   * expired or was dropped. Its released records would otherwise count as committed.
   */
  private void omitRemovedConsumers(
      Scope scope,
      @Nullable LogName log,
      List<ConsumerRegistration> consumers,
      List<ConsumerCursor> cursors,
      BiConsumer<List<ConsumerCursor>, Boolean> onResults) {
    readRegistry(
        scope,
        log,
        registry -> {
          Set<String> removedNames =
              consumers.stream()
                  .filter(consumer -> registry.findById(consumer.getId()) == null)
                  .map(consumer -> consumer.name().name())
                  .collect(Collectors.toSet());
          onResults.accept(
              cursors.stream()
                  .filter(cursor -> !removedNames.contains(cursor.consumerName()))
                  .toList(),
              !removedNames.isEmpty());
        });
  }

  /** Queries each log once for all {@code consumers} with the same prefix. */
  private void queryLogs(
      Scope scope,
      List<ConsumerRegistration> consumers,
      BiConsumer<List<ConsumerCursor>, Boolean> onResults) {
    Map<String, List<ConsumerRegistration>> groups =
        consumers.stream()
            .collect(
                Collectors.groupingBy(
                    consumer -> consumer.name().logPrefix(), TreeMap::new, Collectors.toList()));
    List<ConsumerCursor> results = new ArrayList<>();
    var countdown =
        new Countdown(
            groups.size(), () -> omitRemovedConsumers(scope, null, consumers, results, onResults));
    groups.forEach((prefix, group) -> queryPrefix(scope, prefix, group, results, countdown));
  }

  /** Finishes one step of {@code countdown} when {@code results} has the cursors of all logs. */
  private void queryPrefix(
      Scope scope,
      String prefix,
      List<ConsumerRegistration> consumers,
      List<ConsumerCursor> results,
      Countdown countdown) {
    reads.listMetadataLogs(
        scope,
        prefix,
        /* requiresAllLogs= */ true,
        (log, state) -> {
          cluster.getOperations().restartTimeout(scope);
          List<ConsumerRegistration> holders =
              consumers.stream().filter(consumer -> consumer.holdsLog(log)).toList();
          if (holders.isEmpty() || CursorReader.isAbsent(state)) {
            return;
          }
          countdown.addStep();
          reader.describeCursors(
              scope,
              log,
              holders,
              state.cursors(),
              cursors -> {
                cluster.getOperations().restartTimeout(scope);
                results.addAll(cursors == null ? List.of() : cursors);
                countdown.finishStep();
              });
        },
        countdown::finishStep);
  }

  private static void completeCursors(
      Scope scope, List<ConsumerCursor> results, CompletableFuture<List<ConsumerCursor>> future) {
    scope.end();
    future.complete(
        results.stream()
            .sorted(
                Comparator.comparing(ConsumerCursor::logName)
                    .thenComparing(ConsumerCursor::consumerName))
            .toList());
  }

  private Scope startOperation(String action, Object subject, CompletableFuture<?> future) {
    return cluster.getOperations().startOperation(action, subject, future::completeExceptionally);
  }
}
