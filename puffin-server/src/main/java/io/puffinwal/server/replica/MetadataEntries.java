package io.puffinwal.server.replica;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.rpc.ArchiveLoader;
import org.jspecify.annotations.Nullable;

/** What a node concludes from the last entry of a metadata log. */
public final class MetadataEntries {
  private MetadataEntries() {}

  /**
   * Returns the last entry of {@code metadataLog}, or null if it has none that this node can read.
   */
  public static @Nullable MetadataEntry decodeEntry(ReplicaState metadataLog) {
    if (metadataLog.position().end() == 0) {
      return null;
    }
    try {
      return MetadataEntryCodec.decode(metadataLog.copyEntryPayload());
    } catch (MalformedDataException e) {
      // A client of a later format, or a faulty one, wrote it. It proves nothing.
      return null;
    }
  }

  /** Returns a loader that reads the archives of {@code name} from this node's peers. */
  public static ArchiveLoader createArchiveLoader(NodeContext context, LogName name) {
    return new ArchiveLoader(
        context.cluster().getState(),
        name,
        nodeId ->
            nodeId.equals(context.table().getNodeId())
                ? null
                : context.peers().getRequestChannel(nodeId, TrafficClass.BULK));
  }

  /**
   * Returns true if the segment {@code id} follows all those of {@code entry}. Only an epoch's
   * first entry adds an archive.
   */
  public static boolean mayListLater(MetadataEntry entry, QuorumLogId id) {
    Segment open = entry.findOpenSegment();
    return id.epoch() > entry.epoch()
        || (id.epoch() == entry.epoch()
            && open != null
            && !id.isArchive()
            && id.ordinal() > open.ordinal());
  }
}
