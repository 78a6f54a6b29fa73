package io.puffinwal.simulation.runtime;

import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import io.puffinwal.server.metadata.MetadataStore.WriteResult;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.metadata.StoredStateDelta;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable versioned store with everything that {@link MetadataStore} allows to go wrong:
 * outages, slow operations, writes with an unknown outcome that apply late or never, and watches
 * that lag and skip values. Its content can also be replaced by an earlier one.
 */
public final class SimulatedMetadataService {

  /**
   * Random faults of the operations.
   *
   * @param failureProbability of a failed read or a write with an unknown outcome
   * @param delayProbability of a delay of a request, a response or a watch notification
   */
  public record Faults(double failureProbability, double delayProbability, long maxDelayNanos) {
    public static final Faults NONE = new Faults(0, 0, 1_000_000);
  }

  private final Scheduler scheduler;
  private final RandomSource random;
  private final Map<String, VersionedValue> valueByKey = new HashMap<>();
  private final List<Watch> watches = new ArrayList<>();
  private final List<Predicate<Host>> outages = new ArrayList<>();
  private final List<BiConsumer<String, byte[]>> writeObservers = new ArrayList<>();
  private final Map<String, Long> attemptCountByKey = new HashMap<>();
  private final Set<SimulatedProcess> unnotifiedProcesses = new HashSet<>();
  private final Set<SimulatedProcess> ignoredProcesses = new HashSet<>();
  private final Map<SimulatedProcess, Consumer<Runnable>> writeInterceptors = new HashMap<>();
  private Faults faults = Faults.NONE;
  private int droppedReplyCount;
  private long ambiguousWriteCount;
  private long sentBytes;
  private int restoreCount;

  public SimulatedMetadataService(Scheduler scheduler) {
    this.scheduler = scheduler;
    random = scheduler.getRandom().split();
  }

  public void setFaults(Faults newFaults) {
    faults = newFaults;
  }

  /** Makes the next {@code count} successful writes report an unknown outcome. */
  public void dropWriteReplies(int count) {
    droppedReplyCount = count;
  }

  /**
   * Makes the next write of {@code process} report an unknown outcome. It applies only when the
   * task that {@code interceptor} receives runs.
   */
  public void interceptNextWrite(SimulatedProcess process, Consumer<Runnable> interceptor) {
    writeInterceptors.put(process, interceptor);
  }

  public void dropNotifications(SimulatedProcess process) {
    unnotifiedProcesses.add(process);
  }

  /** Unlike in an outage, {@code process} gets no failures either. */
  public void dropRequests(SimulatedProcess process) {
    dropNotifications(process);
    ignoredProcesses.add(process);
  }

  /** Returns the number of writes that were applied but reported an unknown outcome. */
  public long getAmbiguousWriteCount() {
    return ambiguousWriteCount;
  }

  /** Returns the size of all values that reads and watches have returned. */
  public long getSentBytes() {
    return sentBytes;
  }

  public long getWriteAttemptCount(String key) {
    return attemptCountByKey.getOrDefault(key, 0L);
  }

  /** Passes the key and value of every applied write to {@code observer}. */
  public void addWriteObserver(BiConsumer<String, byte[]> observer) {
    writeObservers.add(observer);
  }

  /** Makes the store unreachable from the {@code affectedHosts} until the returned task runs. */
  public Runnable addOutage(Predicate<Host> affectedHosts) {
    outages.add(affectedHosts);
    return () -> {
      outages.remove(affectedHosts);
      watches.forEach(Watch::scheduleNotification);
    };
  }

  public void heal() {
    faults = Faults.NONE;
    outages.clear();
    watches.forEach(Watch::scheduleNotification);
  }

  public VersionedValue getValue(String key) {
    return valueByKey.getOrDefault(key, VersionedValue.ABSENT);
  }

  /** Writes at once and unconditionally, as an operator's successful compare-and-set does. */
  public void putValue(String key, byte[] value) {
    valueByKey.put(key, new VersionedValue(value, getValue(key).version() + 1));
    writeObservers.forEach(observer -> observer.accept(key, value));
    watches.removeIf(watch -> !watch.process.isAlive());
    for (Watch watch : watches) {
      if (watch.key.equals(key)) {
        watch.scheduleNotification();
      }
    }
  }

  /** Like {@link #putValue}, for the cluster state and its delta. */
  public void putState(StoredClusterState state) {
    putValue(StoredClusterState.KEY, state.encodeValue());
    putValue(StoredStateDelta.KEY, StoredStateDelta.encodeValue(state));
  }

  /** Returns a backup of all keys. */
  public Map<String, VersionedValue> copyValues() {
    return Map.copyOf(valueByKey);
  }

  /** Replaces all keys, so that their versions are assigned again, and discards pending writes. */
  public void restoreValues(Map<String, VersionedValue> backup) {
    restoreCount++;
    valueByKey.clear();
    valueByKey.putAll(backup);
    watches.forEach(Watch::scheduleNotification);
  }

  /** Returns the store as {@code process} uses it. */
  public MetadataStore createClient(SimulatedProcess process) {
    return new Client(process);
  }

  private boolean isReachable(SimulatedProcess process) {
    return outages.stream().noneMatch(outage -> outage.test(process.getHost()));
  }

  private long drawLatencyNanos() {
    return random.drawChance(faults.delayProbability)
        ? random.drawLogUniform(1_000_000, faults.maxDelayNanos)
        : random.nextLong(200_000, 2_000_000);
  }

  private long drawTimeoutNanos() {
    return random.drawNanos(5, 1000);
  }

  private boolean applyWrite(String key, VersionedValue expected, byte[] value) {
    if (!getValue(key).equals(expected)) {
      return false;
    }
    putValue(key, value);
    return true;
  }

  private final class Client implements MetadataStore {
    private final SimulatedProcess process;

    Client(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public boolean isConnected() {
      return isReachable(process);
    }

    @Override
    public void read(String key, Consumer<@Nullable VersionedValue> callback) {
      if (ignoredProcesses.contains(process)) {
        return;
      }
      if (!isReachable(process) || random.drawChance(faults.failureProbability)) {
        process.deliverAfter(drawTimeoutNanos(), () -> callback.accept(null));
        return;
      }
      scheduler.schedule(
          drawLatencyNanos(),
          () -> {
            VersionedValue value = getValue(key);
            sentBytes += value.value().length;
            process.deliverAfter(drawLatencyNanos(), () -> callback.accept(value));
          });
    }

    @Override
    public void compareAndSet(
        String key,
        VersionedValue expected,
        byte[] value,
        Map<String, byte[]> otherValueByKey,
        Consumer<WriteResult> callback) {
      BooleanSupplier write =
          () -> {
            boolean isApplied = applyWrite(key, expected, value);
            if (isApplied) {
              otherValueByKey.forEach(SimulatedMetadataService.this::putValue);
            }
            return isApplied;
          };
      submitWrite(key, write, callback);
    }

    private void submitWrite(String key, BooleanSupplier write, Consumer<WriteResult> callback) {
      attemptCountByKey.merge(key, 1L, Long::sum);
      if (ignoredProcesses.contains(process)) {
        return;
      }
      Consumer<Runnable> interceptor = writeInterceptors.remove(process);
      if (interceptor != null) {
        interceptor.accept(
            () -> {
              var _ = write.getAsBoolean();
            });
        process.deliverAfter(drawLatencyNanos(), () -> callback.accept(WriteResult.UNKNOWN));
        return;
      }
      int initialRestoreCount = restoreCount;
      boolean isReachable = isReachable(process);
      if (!isReachable || random.drawChance(faults.failureProbability)) {
        process.deliverAfter(drawTimeoutNanos(), () -> callback.accept(WriteResult.UNKNOWN));
        if (isReachable && random.drawChance(0.7)) {
          // The write may apply after its caller has given up, or has died.
          scheduler.schedule(
              random.drawNanos(0.2, 3000),
              () ->
                  ambiguousWriteCount +=
                      restoreCount == initialRestoreCount && write.getAsBoolean() ? 1 : 0);
        }
        return;
      }
      scheduler.schedule(
          drawLatencyNanos(),
          () -> {
            WriteResult result =
                restoreCount != initialRestoreCount
                    ? WriteResult.UNKNOWN
                    : getReply(write.getAsBoolean());
            process.deliverAfter(drawLatencyNanos(), () -> callback.accept(result));
          });
    }

    private WriteResult getReply(boolean isApplied) {
      if (isApplied && droppedReplyCount > 0) {
        droppedReplyCount--;
        ambiguousWriteCount++;
        return WriteResult.UNKNOWN;
      }
      return isApplied ? WriteResult.SUCCESS : WriteResult.CONFLICT;
    }

    @Override
    public void watch(String key, Consumer<VersionedValue> listener) {
      Watch watch = new Watch(process, key, listener);
      watches.add(watch);
      watch.scheduleNotification();
    }
  }

  /** At most one notification is in flight, so values arrive in order. */
  private final class Watch {
    private final SimulatedProcess process;
    private final String key;
    private final Consumer<VersionedValue> listener;
    private VersionedValue deliveredValue = VersionedValue.ABSENT;
    private boolean isNotifying;

    Watch(SimulatedProcess process, String key, Consumer<VersionedValue> listener) {
      this.process = process;
      this.key = key;
      this.listener = listener;
    }

    void scheduleNotification() {
      VersionedValue value = getValue(key);
      if (isNotifying
          || value.equals(deliveredValue)
          || value.equals(VersionedValue.ABSENT)
          || !isReachable(process)
          || unnotifiedProcesses.contains(process)) {
        return;
      }
      isNotifying = true;
      sentBytes += value.value().length;
      process.deliverAfter(
          drawLatencyNanos(),
          () -> {
            isNotifying = false;
            deliveredValue = value;
            listener.accept(value);
            scheduleNotification();
          });
    }
  }
}
