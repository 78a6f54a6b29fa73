package io.puffinwal.server.warmup;

import io.puffinwal.server.metadata.MetadataStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The metadata store of nodes that share one event loop. */
final class MemoryMetadataStore implements MetadataStore {

  private final Executor loop;
  private final Map<String, VersionedValue> values = new HashMap<>();
  private final Map<String, List<Consumer<VersionedValue>>> listenersByKey = new HashMap<>();

  MemoryMetadataStore(Executor loop) {
    this.loop = loop;
  }

  @Override
  public void read(String key, Consumer<@Nullable VersionedValue> callback) {
    loop.execute(() -> callback.accept(getValue(key)));
  }

  @Override
  public void compareAndSet(
      String key,
      VersionedValue expected,
      byte[] value,
      Map<String, byte[]> otherValueByKey,
      Consumer<WriteResult> callback) {
    boolean isApplied = getValue(key).equals(expected);
    loop.execute(() -> callback.accept(isApplied ? WriteResult.SUCCESS : WriteResult.CONFLICT));
    if (isApplied) {
      putValue(key, value);
      otherValueByKey.forEach(this::putValue);
    }
  }

  @Override
  public void watch(String key, Consumer<VersionedValue> listener) {
    listenersByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(listener);
    if (values.containsKey(key)) {
      read(key, listener);
    }
  }

  private VersionedValue getValue(String key) {
    return values.getOrDefault(key, VersionedValue.ABSENT);
  }

  private void putValue(String key, byte[] value) {
    values.put(key, new VersionedValue(value, getValue(key).version() + 1));
    listenersByKey.getOrDefault(key, List.of()).forEach(listener -> read(key, listener));
  }
}
