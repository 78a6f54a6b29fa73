package io.puffinwal.gateway;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.gateway.v1.GroupOptions;
import io.puffinwal.gateway.v1.OpenConsumer;
import io.puffinwal.ownership.ConsumerGroup;
import io.puffinwal.ownership.ConsumerGroupBuilder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/**
 * The operations that a single consumer and a member of a consumer group have in common.
 *
 * @param closer blocks until the pending commits have ended
 */
record ConsumerInstance(
    BiFunction<Duration, Long, CompletableFuture<? extends List<? extends ConsumerEvent>>> poller,
    Function<List<LogPage>, CompletableFuture<Void>> committer,
    ObjLongConsumer<SlotAssigned> slotRestarter,
    Runnable closer) {

  static CompletableFuture<ConsumerInstance> openInstance(PuffinClient client, OpenConsumer open) {
    if (!open.hasGroup()) {
      return client
          .openConsumer(open.getConsumerName(), open.getLogPrefix())
          .thenApply(
              consumer ->
                  new ConsumerInstance(
                      consumer::pollPages,
                      consumer::commitPages,
                      (_, _) -> {
                        throw new IllegalArgumentException("Only a group can restart a slot");
                      },
                      consumer::close));
    }
    GroupOptions options = open.getGroup();
    ConsumerGroupBuilder builder =
        ConsumerGroup.createBuilder(client, open.getConsumerName(), open.getLogPrefix());
    if (options.hasMemberName()) {
      builder.setMemberName(options.getMemberName());
    }
    if (options.hasRebalanceDelayMillis()) {
      builder.setRebalanceDelay(Duration.ofMillis(options.getRebalanceDelayMillis()));
    }
    if (options.hasPollTimeoutMillis()) {
      builder.setPollTimeout(Duration.ofMillis(options.getPollTimeoutMillis()));
    }
    if (options.hasChangeIntervalMillis()) {
      Duration interval = Duration.ofMillis(options.getChangeIntervalMillis());
      builder.setOptions(ConsumerOptions.DEFAULT.withLogChanges(interval));
    }
    return builder
        .joinGroup()
        .thenApply(
            group ->
                new ConsumerInstance(
                    group::pollEvents, group::commitEvents, group::restartSlot, group::close));
  }
}
