package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.NodeRestartException;
import io.puffinwal.server.metadata.NodeSupersededException;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.LogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R20: copies the store's durable mark to the metadata store. Every write is conditional on a
 * version at which no later incarnation owned the entry, so it never overwrites a successor's mark.
 * An entry that this process has not written is never replaced in a store that holds another
 * cluster. Not thread-safe.
 */
final class MarkRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkRecorder.class);

  private final LogStore store;
  private final MetadataStore metadataStore;
  private final String key;
  private final long incarnation;
  private final Consumer<Throwable> onFatalError;
  private final List<Consumer<Boolean>> waitingCallbacks = new ArrayList<>();
  private DiskMark recordedMark;

  /** The content of the key; null after a write that did not succeed. */
  private MetadataStore.@Nullable VersionedValue keyValue;

  private boolean isRecording;

  /** Continues from {@code claim}, which this process has written as {@code keyVersion}. */
  MarkRecorder(
      LogStore store,
      MetadataStore metadataStore,
      RecordedMark claim,
      int keyVersion,
      Consumer<Throwable> onFatalError) {
    this.store = store;
    this.metadataStore = metadataStore;
    keyValue = new MetadataStore.VersionedValue(claim.encode(), keyVersion);
    this.onFatalError = onFatalError;
    key = RecordedMark.getKey(store.getNodeId());
    incarnation = claim.ownerIncarnation();
    recordedMark = claim.mark();
  }

  /** Records the durable mark unless an attempt is in progress. */
  void recordMarkIfIdle() {
    if (!isRecording) {
      recordMark(isRecorded -> {});
    }
  }

  /** Makes one attempt that starts after this call; {@code callback} receives true on success. */
  void recordMark(Consumer<Boolean> callback) {
    waitingCallbacks.add(callback);
    if (!isRecording) {
      startAttempt();
    }
  }

  private void startAttempt() {
    isRecording = true;
    List<Consumer<Boolean>> callbacks = List.copyOf(waitingCallbacks);
    waitingCallbacks.clear();
    Consumer<Boolean> onComplete =
        isRecorded -> {
          callbacks.forEach(callback -> callback.accept(isRecorded));
          isRecording = false;
          if (!waitingCallbacks.isEmpty()) {
            startAttempt();
          }
        };
    if (keyValue != null) {
      writeMark(keyValue, onComplete);
    } else {
      readAndWriteMark(onComplete);
    }
  }

  private void readAndWriteMark(Consumer<Boolean> onComplete) {
    metadataStore.read(
        key,
        value -> {
          if (value == null) {
            onComplete.accept(false);
            return;
          }
          // A start precedes its claim, so the later read shows the owner's incarnation.
          metadataStore.read(
              StoredClusterState.KEY,
              stateValue -> {
                if (stateValue == null) {
                  onComplete.accept(false);
                  return;
                }
                ClusterState state =
                    stateValue.version() == MetadataStore.ABSENT_VERSION
                        ? null
                        : StoredClusterState.decode(stateValue).state();
                if (state == null) {
                  replaceEntry(value, null, onComplete);
                } else if (state.clusterId().equals(store.getClusterId())) {
                  replaceEntry(value, state.nodes().get(store.getNodeId()), onComplete);
                } else {
                  onComplete.accept(false);
                }
              });
        });
  }

  private void replaceEntry(
      MetadataStore.VersionedValue value, @Nullable NodeInfo node, Consumer<Boolean> onComplete) {
    RecordedMark recorded = RecordedMark.decode(value);
    // An earlier owner means that the metadata store was restored or rebuilt.
    if (recorded.ownerIncarnation() <= incarnation) {
      recordedMark = recorded.mark();
    } else if (node != null && node.incarnation() == incarnation) {
      LOGGER.warn(
          "Node {} replaces a disk mark whose owner has not started in this cluster: incarnation={} ownerIncarnation={}",
          node.id(),
          incarnation,
          recorded.ownerIncarnation());
      recordedMark = new DiskMark(0, 0);
    } else {
      onFatalError.accept(
          new NodeSupersededException(
              "Incarnation %d owns the disk mark".formatted(recorded.ownerIncarnation()),
              store.getNodeId(),
              incarnation));
      onComplete.accept(false);
      return;
    }
    keyValue = value;
    writeMark(value, onComplete);
  }

  private void writeMark(MetadataStore.VersionedValue expected, Consumer<Boolean> onComplete) {
    DiskMark mark = store.getDurableMark();
    if (mark.compareTo(recordedMark) < 0) {
      onFatalError.accept(
          new NodeRestartException(
              "The disk of running node %s is behind its recorded mark: diskMark=%s recordedMark=%s"
                  .formatted(store.getNodeId(), mark, recordedMark)));
      onComplete.accept(false);
      return;
    }
    if (mark.equals(recordedMark)) {
      onComplete.accept(true);
      return;
    }
    byte[] value = new RecordedMark(incarnation, mark).encode();
    metadataStore.compareAndSet(
        key,
        expected,
        value,
        result -> {
          boolean isRecorded = result == MetadataStore.WriteResult.SUCCESS;
          keyValue =
              isRecorded ? new MetadataStore.VersionedValue(value, expected.version() + 1) : null;
          if (isRecorded) {
            recordedMark = mark;
          }
          onComplete.accept(isRecorded);
        });
  }
}
