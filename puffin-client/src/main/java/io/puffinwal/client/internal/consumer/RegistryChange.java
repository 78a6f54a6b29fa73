package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerFlags;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.ChangeConsumer;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * R26: one open or drop of a consumer. Each step starts from registrations that a quorum of every
 * partition holds, and that were still current after that. Not thread-safe.
 *
 * <p>A drop takes two steps. A later open sees the first and cancels it, so a drop that has failed
 * cannot take effect after that open. An open that finds no started drop writes nothing.
 */
final class RegistryChange {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterView cluster;
  private final Scope scope;
  private final String name;
  private final Backoff backoff = new Backoff(Duration.ofMillis(10), Duration.ofSeconds(1));
  private Consumer<List<ConsumerRegistration>> step = registrations -> {};

  /** The id for which a node has last accepted a request, and so this client's principal. */
  private long acceptedId;

  private boolean isDrop;
  private ConsumerOptions options = ConsumerOptions.DEFAULT;

  RegistryChange(ClusterView cluster, Scope scope, String name) {
    this.cluster = cluster;
    this.scope = scope;
    this.name = name;
  }

  void openConsumer(
      ConsumerName consumer, ConsumerOptions newOptions, Consumer<ConsumerRegistration> onOpened) {
    options = newOptions;
    step = registrations -> continueOpen(consumer, registrations, onOpened);
    cluster.runWhenReady(scope, () -> startStep(0));
  }

  void dropConsumer(Runnable onDropped) {
    isDrop = true;
    step =
        found -> {
          if (found.isEmpty()) {
            ConsumerRegistry registry = cluster.getState().consumers();
            scope.fail(
                registry.isMigrated()
                    ? new ConsumerNotFoundException(name)
                    : CursorCall.createOverflowFailure(registry));
            return;
          }
          List<Long> ids = found.stream().map(ConsumerRegistration::getId).toList();
          step = registrations -> continueDrop(registrations, ids, onDropped);
          step.accept(found);
        };
    cluster.runWhenReady(scope, () -> startStep(0));
  }

  private void continueOpen(
      ConsumerName consumer,
      List<ConsumerRegistration> registrations,
      Consumer<ConsumerRegistration> onOpened) {
    ConsumerRegistration existing =
        registrations.stream()
            .filter(other -> other.name().equals(consumer))
            .findFirst()
            .orElse(null);
    int featureLevel = cluster.getState().featureLevel();
    if (!options.equals(ConsumerOptions.DEFAULT)
        && featureLevel < Release.RELEASE_040_FEATURE_LEVEL) {
      scope.fail(
          new RequestRefusedException(
              "The consumer's options need feature level 6: consumer=%s featureLevel=%d options=%s. Finish the cluster's upgrade."
                  .formatted(name, featureLevel, options)));
    } else if (registrations.isEmpty()) {
      long newId = cluster.getLoop().getRandom().nextLong(1, Long.MAX_VALUE);
      sendChange(ChangeConsumer.Operation.OPEN, consumer, newId, 0);
    } else if (existing == null) {
      scope.fail(
          new RequestRefusedException(
              "Consumer is registered with another prefix: consumer=%s logPrefix=%s registeredLogPrefix=%s. Drop it, or use another name."
                  .formatted(name, consumer.logPrefix(), registrations.get(0).name().logPrefix())));
    } else if (existing.isExpired()) {
      scope.fail(new ConsumerExpiredException(name));
    } else if (existing.isDropping()
        || !existing.ids().contains(acceptedId)
        || !existing
            .flags()
            .containsAll(
                new ConsumerFlags(options.includesInternalLogs(), options.isExemptFromCap()))) {
      sendChange(ChangeConsumer.Operation.OPEN, consumer, existing.getId(), existing.revision());
    } else {
      onOpened.accept(existing);
    }
  }

  /** An expiry during the drop replaces an id. */
  private void continueDrop(
      List<ConsumerRegistration> registrations, List<Long> ids, Runnable onDropped) {
    for (ConsumerRegistration consumer : registrations) {
      if (consumer.isExpired() || !Collections.disjoint(consumer.ids(), ids)) {
        sendChange(
            consumer.isDropping()
                ? ChangeConsumer.Operation.FINISH_DROP
                : ChangeConsumer.Operation.START_DROP,
            consumer.name(),
            consumer.getId(),
            consumer.revision());
        return;
      }
    }
    onDropped.run();
  }

  private void startStep(long minStateVersion) {
    ClusterState spreadState = cluster.getState();
    CursorCall.askEveryPartition(
        cluster,
        scope,
        null,
        Math.max(minStateVersion, spreadState.version()),
        isDrop,
        () -> {
          List<ConsumerRegistration> current = cluster.getState().consumers().listByName(name);
          if (current.equals(spreadState.consumers().listByName(name))) {
            step.accept(current);
          } else {
            startStep(0);
          }
        });
  }

  private void sendChange(
      ChangeConsumer.Operation operation, ConsumerName consumer, long id, long revision) {
    ClusterState state = cluster.getState();
    RandomGenerator random = cluster.getLoop().getRandom();
    Route route = cluster.getControlRoute(random.nextInt(state.partitions().size()));
    NodeChannel channel = route.findResponsiveChannel(random.nextInt(route.getZoneCount()));
    if (channel == null) {
      handleResponse(id, Failure.ofUnavailable("no voter is responsive"));
    } else {
      channel.request(
          new ChangeConsumer(
              operation,
              state.version(),
              id,
              revision,
              name,
              consumer.logPrefix(),
              state.consumers().getLastDroppedId(),
              options.includesInternalLogs(),
              options.isExemptFromCap()),
          REQUEST_TIMEOUT,
          response -> handleResponse(id, response));
    }
  }

  private void handleResponse(long id, Message response) {
    if (scope.isEnded()) {
      return;
    }
    if (response instanceof StateNotice notice) {
      acceptedId = id;
      startStep(notice.version());
    } else if (response instanceof Failure failure && ClusterView.isPermanent(failure)) {
      scope.fail(new RequestRefusedException(failure.description()));
    } else {
      scope.recordProblem("the registration is not changed, which needs ZooKeeper: " + response);
      backoff.scheduleRetry(cluster.getLoop(), () -> startStep(0));
    }
  }
}
