package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.testing.ManualLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.BiPredicate;

/** A formatted in-memory disk and the store that is currently open on it. */
final class StoreFixture implements LogStore.Listener {
  static final int BLOCK_BYTES = 128;

  /** Checkpoints only at the start and on demand. */
  static final StoreSettings SMALL_SETTINGS =
      new StoreSettings(1 << 20, 8192, 0, 128 << 10, Duration.ofHours(1), 4, Duration.ofHours(1));

  final SplittableRandom random;
  final MemoryDisk disk;
  final StoreSettings settings;
  final TestRecords records;
  final List<Throwable> failures = new ArrayList<>();
  final List<QuorumLogId> damagedLogIds = new ArrayList<>();

  /** Selects the disk calls, by method name and arguments, that go to {@link #stalledCalls}. */
  BiPredicate<String, List<Object>> isStalled = (_, _) -> false;

  final List<Callable<Object>> stalledCalls = new ArrayList<>();
  ManualLoop loop;
  JournalStore store;
  private long incarnation;

  /** Neither formats nor opens {@code disk}. */
  StoreFixture(
      SplittableRandom random, MemoryDisk disk, StoreSettings settings, int maxPayloadBytes) {
    this.random = random;
    this.disk = disk;
    this.settings = settings;
    records = new TestRecords(maxPayloadBytes);
    loop = new ManualLoop(random);
  }

  StoreFixture(long seed, StoreSettings settings, int maxPayloadBytes) {
    this(new SplittableRandom(seed), settings, maxPayloadBytes);
  }

  private StoreFixture(SplittableRandom random, StoreSettings settings, int maxPayloadBytes) {
    this(random, new MemoryDisk(random, BLOCK_BYTES), settings, maxPayloadBytes);
    try {
      JournalStore.format(disk.open(loop), new UUID(1, 2), "node", settings, random);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    openStore();
    beginIncarnation();
    loop.runFor(Duration.ofMillis(50));
  }

  /** Kills the process and opens the store without writing. */
  void openStore() {
    loop = new ManualLoop(random);
    try {
      store = JournalStore.open(interceptCalls(disk.open(loop)), loop, settings);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    store.setListener(this);
  }

  private Disk interceptCalls(Disk target) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              if (arguments != null && isStalled.test(method.getName(), List.of(arguments))) {
                stalledCalls.add(() -> method.invoke(target, arguments));
                return null;
              }
              try {
                return method.invoke(target, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  void beginIncarnation() {
    store.beginIncarnation(++incarnation);
  }

  void restartAfterPowerLoss() {
    disk.losePower();
    openStore();
    beginIncarnation();
    waitUntilDurable();
  }

  void waitUntilDurable() {
    loop.runUntil(() -> store.getDurableOffset() == store.getWriteOffset());
  }

  StoredLog getOrCreateLog(QuorumLogId id) {
    return store.listLogs().stream()
        .filter(log -> log.getId().equals(id))
        .findAny()
        .orElseGet(() -> store.createLog(id));
  }

  StoredLog getOrCreateLog(int logNumber) {
    return getOrCreateLog(TestRecords.createSegmentId(logNumber));
  }

  Map<QuorumLogId, ReplicaState> getStates() {
    Map<QuorumLogId, ReplicaState> states = new TreeMap<>();
    store.listLogs().forEach(log -> states.put(log.getId(), log.getState()));
    return states;
  }

  void appendRecords(StoredLog log, int count) {
    long endIndex = log.getState().position().end();
    store.write(
        log,
        TestRecords.createState(log.getState().trimIndex(), endIndex + count),
        records.createBatch(log.getId(), endIndex, endIndex + count));
  }

  void trimLog(StoredLog log, long trimIndex) {
    writeState(log, log.getState().withTrimIndex(trimIndex));
  }

  void writeState(StoredLog log, ReplicaState state) {
    store.write(log, state, RecordBatch.createEmpty(0));
  }

  /** Reads once, and checks the content of the records that are returned. */
  RecordBatch readRecords(StoredLog log, long startIndex, long endIndex, int maxBytes) {
    List<RecordBatch> results = new ArrayList<>();
    store.readRecords(
        log,
        startIndex,
        endIndex,
        maxBytes,
        SchedulingGroup.BULK,
        new RequestScope(),
        batch -> results.add(batch.copy()));
    loop.runUntil(() -> !results.isEmpty());
    assertContent(log.getId(), results.getFirst());
    return results.getFirst();
  }

  void assertContent(QuorumLogId id, RecordBatch batch) {
    assertThat(batch.data())
        .isEqualTo(records.createBatch(id, batch.firstIndex(), batch.getEndIndex()).data());
  }

  /** Reads all stored records and returns the number of intact ones. */
  long countReadableRecords(StoredLog log) {
    long count = 0;
    for (long index = log.findStoredIndex(0); index != Long.MAX_VALUE; ) {
      RecordBatch batch = readRecords(log, index, Long.MAX_VALUE, 1 << 20);
      count += batch.count();
      index = log.findStoredIndex(batch.getEndIndex());
    }
    return count;
  }

  /** Flips one bit in every copy of {@code bytes} on the disk. */
  void damageBytes(byte[] bytes) {
    int copyCount = 0;
    for (String fileName : disk.listFiles()) {
      byte[] content = disk.getContent(fileName);
      int offset =
          ByteBufUtil.indexOf(Unpooled.wrappedBuffer(bytes), Unpooled.wrappedBuffer(content));
      if (offset >= 0) {
        content[offset] ^= 1;
        copyCount++;
      }
    }
    assertThat(copyCount).isPositive();
  }

  List<String> listFiles(String prefix) {
    return disk.listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  @Override
  public void handleDurable() {}

  @Override
  public void handleDamagedRecords(StoredLog log) {
    damagedLogIds.add(log.getId());
  }

  @Override
  public void handleFailure(Throwable cause) {
    failures.add(cause);
  }
}
