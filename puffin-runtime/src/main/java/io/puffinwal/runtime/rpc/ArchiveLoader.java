package io.puffinwal.runtime.rpc;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * R27: reads the archives of a metadata entry, for clients and nodes. It asks each responsive node
 * that may store an archive once, and the caller retries with a newer entry. Not thread-safe.
 */
public final class ArchiveLoader {
  private final Function<String, @Nullable RequestChannel> channels;
  private final QuorumLogId metadataLogId;
  private final List<String> nodeIds = new ArrayList<>();
  private final Set<String> memberIds = new HashSet<>();
  private boolean mayBeStored;

  /** {@code channels} returns the channel to a node id, or null to omit that node. */
  public ArchiveLoader(
      ClusterState state, LogName name, Function<String, @Nullable RequestChannel> channels) {
    this.channels = channels;
    metadataLogId = state.getMetadataLogId(name);
    Membership membership = state.getMembership(metadataLogId.partition());
    membership.members().forEach(member -> nodeIds.add(member.nodeId()));
    memberIds.addAll(nodeIds);
    Collections.rotate(nodeIds, name.hashCode());
    nodeIds.addAll(membership.formerNodeIds());
  }

  /**
   * Passes {@code entry} to {@code onDone}, possibly during this call, with the archives loaded
   * that match {@code isRequired}. It passes null if one of them is unavailable or was replaced.
   */
  public void loadArchives(
      MetadataEntry entry,
      Predicate<Archive> isRequired,
      Consumer<@Nullable MetadataEntry> onDone) {
    loadArchives(entry, isRequired, 0, 0, onDone);
  }

  /**
   * After a failed load, returns true if every member, and every former one that was asked, has
   * answered that it stores no copy. A timeout or a refusal is no such answer.
   */
  public boolean isAbsenceConfirmed() {
    return !mayBeStored;
  }

  /** Continues with the node that answered, because a stalled one costs a timeout per archive. */
  private void loadArchives(
      MetadataEntry entry,
      Predicate<Archive> isRequired,
      int firstNodeIndex,
      int failureCount,
      Consumer<@Nullable MetadataEntry> onDone) {
    Archive archive = entry.findArchive(isRequired);
    if (archive == null || failureCount == nodeIds.size()) {
      onDone.accept(archive == null ? entry : null);
      return;
    }
    int nodeIndex = (firstNodeIndex + failureCount) % nodeIds.size();
    RequestChannel channel = channels.apply(nodeIds.get(nodeIndex));
    if (channel == null || !channel.isResponsive()) {
      mayBeStored |= memberIds.contains(nodeIds.get(nodeIndex));
      loadArchives(entry, isRequired, firstNodeIndex, failureCount + 1, onDone);
      return;
    }
    Read read = new Read(archive.getId(metadataLogId), 0, 1, Limits.MAX_READ_BYTES);
    channel.request(
        read,
        NodePool.PEER_REQUEST_TIMEOUT,
        response -> {
          Archive.Content content = decodeContent(archive, read, response);
          if (content == null) {
            mayBeStored |=
                !(response instanceof Records records && records.result() == Result.NOT_STORED);
            loadArchives(entry, isRequired, firstNodeIndex, failureCount + 1, onDone);
          } else {
            mayBeStored = false;
            loadArchives(entry.loadArchive(archive, content), isRequired, nodeIndex, 0, onDone);
          }
        });
  }

  private static Archive.@Nullable Content decodeContent(
      Archive archive, Read read, Message response) {
    RecordBatch record =
        response instanceof Records records
            ? read.selectRecords(records)
            : RecordBatch.createEmpty(0);
    try {
      return record.count() == 1 && record.isIntact(read.id())
          ? MetadataEntryCodec.decodeArchive(archive, record.copyPayloads().get(0))
          : null;
    } catch (MalformedDataException e) {
      // A faulty client wrote it, so it is as unavailable as a damaged copy.
      return null;
    }
  }
}
