package io.puffinwal.server.hold;

import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StartRestore;
import io.puffinwal.server.session.InvalidRequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Applies one {@link StartRestore} to the cluster state. Not thread-safe. */
final class RestoreChange {
  private final List<ConsumerRegistration> expiredConsumers = new ArrayList<>();
  private @Nullable String refusal;

  /** Throws {@link InvalidRequestException} for an invalid name, or too many consumers. */
  RestoreChange(StartRestore request, RandomGenerator random) {
    for (StartRestore.ExpiredConsumer consumer : request.expiredConsumers()) {
      try {
        expiredConsumers.add(
            ConsumerRegistration.createExpired(
                random.nextLong(1, Long.MAX_VALUE),
                ConsumerName.of(consumer.name(), consumer.logPrefix()),
                consumer.principal()));
      } catch (IllegalArgumentException e) {
        throw new InvalidRequestException(String.valueOf(e.getMessage()));
      }
    }
    if (Wire.encode(out -> Wire.writeList(out, expiredConsumers, ConsumerRegistration::encode))
            .length
        > RegistryService.MAX_REGISTRY_BYTES) {
      throw new InvalidRequestException(describeOverflow());
    }
  }

  ClusterState applyTo(ClusterState state) {
    ConsumerRegistry registry = state.consumers();
    for (ConsumerRegistration consumer : expiredConsumers) {
      if (registry.listByName(consumer.name().name()).isEmpty()) {
        registry = registry.putConsumer(consumer);
      }
    }
    if (state.featureLevel() < Release.RELEASE_040_FEATURE_LEVEL) {
      refusal = StartRestore.describeLevelRefusal(state.featureLevel());
    } else if (!registry.equals(state.consumers())
        && Wire.encode(registry::encode).length > RegistryService.MAX_REGISTRY_BYTES) {
      refusal = describeOverflow();
    } else {
      refusal = null;
    }
    return refusal == null ? state.withConsumers(registry).withIsRestored(true) : state;
  }

  /** {@code state} includes the result of the last {@link #applyTo}. */
  Message createResponse(ClusterState state) {
    if (refusal != null) {
      return new Failure(Failure.Code.INVALID_REQUEST, refusal);
    }
    return state.isRestored()
        ? new ClusterStateResponse(state)
        : Failure.ofUnavailable("the metadata store has not stored the change");
  }

  private String describeOverflow() {
    return "Too many consumers: expiredCount=%d limitBytes=%d. Drop the obsolete ones."
        .formatted(expiredConsumers.size(), RegistryService.MAX_REGISTRY_BYTES);
  }
}
