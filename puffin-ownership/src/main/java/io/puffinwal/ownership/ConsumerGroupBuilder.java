package io.puffinwal.ownership;

import static io.puffinwal.ownership.OwnerGroupBuilder.MIN_TIMEOUT;
import static io.puffinwal.ownership.OwnerGroupBuilder.checkDuration;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.internal.group.GroupLogNames;
import io.puffinwal.ownership.internal.group.MemberSettings;
import io.puffinwal.ownership.internal.group.Membership;
import io.puffinwal.ownership.internal.io.GroupLoop;
import io.puffinwal.ownership.internal.io.TaskScope;
import io.puffinwal.ownership.internal.io.ThreadedLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Configures an instance of a {@link ConsumerGroup}. A setter throws {@link
 * IllegalArgumentException} for an invalid value. Not thread-safe.
 */
public final class ConsumerGroupBuilder {
  private static final String GROUP_NAME_PREFIX = "consumer-";
  private static final int MAX_NAME_BYTES = 55;

  private final PuffinClient client;
  private final String consumerName;
  private final String logPrefix;
  private final GroupLogNames names;
  private ConsumerOptions options = ConsumerOptions.DEFAULT;
  private String zone = System.getenv().getOrDefault("PUFFIN_ZONE", "").strip();
  private @Nullable String memberName;
  private Duration failureTimeout = Duration.ofSeconds(1);
  private Duration rebalanceDelay = Duration.ofSeconds(3);
  private Duration pollTimeout = Duration.ofMinutes(5);

  ConsumerGroupBuilder(PuffinClient client, String consumerName, String logPrefix) {
    if (consumerName.getBytes(UTF_8).length > MAX_NAME_BYTES || consumerName.contains("/")) {
      throw new IllegalArgumentException(
          "The consumerName of a group must have at most %d bytes of UTF-8 and no '/': value=%s"
              .formatted(MAX_NAME_BYTES, consumerName));
    }
    this.client = requireNonNull(client);
    this.consumerName = consumerName;
    this.logPrefix = requireNonNull(logPrefix);
    names = new GroupLogNames(GROUP_NAME_PREFIX + consumerName);
  }

  /** Sets the options of {@link PuffinClient#openEventConsumer}. */
  public ConsumerGroupBuilder setOptions(ConsumerOptions newOptions) {
    options = requireNonNull(newOptions);
    return this;
  }

  /** Sets this process's zone. The default is the environment variable {@code PUFFIN_ZONE}. */
  public ConsumerGroupBuilder setZone(String newZone) {
    GroupLogNames.checkMemberName("zone", newZone);
    zone = newZone;
    return this;
  }

  /**
   * Sets a name that is unique among the running instances. A process replaces an earlier one with
   * its name at once. The default is random.
   */
  public ConsumerGroupBuilder setMemberName(String newName) {
    GroupLogNames.checkMemberName("memberName", newName);
    memberName = newName;
    return this;
  }

  /**
   * Sets the silence after which the others take over this instance's slots. The default is 1 s.
   */
  public ConsumerGroupBuilder setFailureTimeout(Duration timeout) {
    failureTimeout = checkDuration("failureTimeout", timeout, MIN_TIMEOUT);
    return this;
  }

  /** Like {@link OwnerGroupBuilder#setRebalanceDelay}. The default is 3 s. */
  public ConsumerGroupBuilder setRebalanceDelay(Duration delay) {
    rebalanceDelay = checkDuration("rebalanceDelay", delay, Duration.ZERO);
    return this;
  }

  /**
   * Sets how long the application may have no pending poll. After that the others take over its
   * slots, and its next poll joins the group again. The default is 5 minutes.
   */
  public ConsumerGroupBuilder setPollTimeout(Duration timeout) {
    pollTimeout = checkDuration("pollTimeout", timeout, MIN_TIMEOUT);
    return this;
  }

  /**
   * Opens the consumer, and joins its group. The first instance creates both.
   *
   * @return the instance, once the group has admitted it; its slots follow. It fails as {@link
   *     PuffinClient#openEventConsumer} does, and with {@link UnavailableException} or {@link
   *     RequestRefusedException} if it cannot write the group's logs. Cancelling the future leaves
   *     the group
   */
  public CompletableFuture<ConsumerGroup> joinGroup() {
    String threadName = "puffin-group-" + names.groupName();
    ThreadedLoop loop = new ThreadedLoop(threadName);
    ThreadFactory threads = ThreadedLoop.createThreadFactory(threadName + "-callback");
    return startInstance(loop, task -> threads.newThread(task).start(), loop.getFatalError());
  }

  /** For simulation: like {@link #joinGroup}, without threads of its own. */
  public CompletableFuture<ConsumerGroup> joinGroupOnLoop(GroupLoop loop) {
    return startInstance(loop, loop, new CompletableFuture<>());
  }

  private CompletableFuture<ConsumerGroup> startInstance(
      GroupLoop loop, Executor executor, CompletableFuture<Throwable> fatalError) {
    var settings =
        new MemberSettings(
            names,
            memberName == null ? "member-%016x".formatted(loop.getRandom().nextLong()) : memberName,
            zone,
            "",
            SlotHost.ITEMS,
            failureTimeout,
            rebalanceDelay,
            /* acceptsStandbys= */ false);
    Duration timeout = pollTimeout;
    CompletableFuture<ConsumerGroup> result = new CompletableFuture<>();
    CompletableFuture<ConsumerGroup> started =
        client
            .openEventConsumer(consumerName, logPrefix, options)
            .thenApplyAsync(
                consumer -> {
                  var group =
                      new ConsumerGroup(
                          consumer,
                          loop,
                          executor,
                          timeout,
                          slots -> new Membership(client, loop, settings, slots));
                  var unused = fatalError.thenAccept(group::stop);
                  var unusedLeave =
                      result.exceptionallyCompose(
                          failure -> group.leaveGroup().thenApply(cause -> group));
                  return group;
                },
                loop);
    // The application's stages must not run on the loop, which sends the heartbeats.
    var unusedAdmission =
        started
            .thenCompose(ConsumerGroup::waitForAdmission)
            .whenCompleteAsync(
                (group, failure) -> {
                  if (failure == null) {
                    result.complete(group);
                  } else {
                    result.completeExceptionally(TaskScope.unwrapFailure(failure));
                  }
                },
                executor);
    return result;
  }
}
