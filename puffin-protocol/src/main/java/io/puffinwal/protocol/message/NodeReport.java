package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.List;

/**
 * A node's own measurements, for the controller and for health checks.
 *
 * @param generationSum the sum of all partitions' generations, which identifies the memberships
 *     that the repair counts refer to
 * @param isActiveController true if the node is the controller and reaches both a majority of zones
 *     and the metadata store
 * @param syncLatencyMicros the median of recent fsync latencies, or 0 if the disk is idle
 * @param latencyMicros the queue delay plus the fsync latency that have outlasted a short stall
 * @param unsynchronizedCount partitions whose state it has not yet delivered to every other voter
 * @param missingRecordCount retained records that its voters have yet to copy
 * @param metadataRefusal why the node refuses the metadata store's content, or empty
 * @param slowPeers the nodes that writers have continuously reported to this node as slow: one
 *     entry for each reporting host, at most two per node
 */
public record NodeReport(
    long generationSum,
    boolean isActiveController,
    long capacityBytes,
    long usedBytes,
    long liveBytes,
    boolean isFull,
    long writtenBytesPerSecond,
    long syncLatencyMicros,
    long latencyMicros,
    long damagedRecordCount,
    int unsynchronizedCount,
    long missingRecordCount,
    long repairedBytes,
    String metadataRefusal,
    List<ReportSlowNode> slowPeers)
    implements Message {
  static NodeReport decode(ByteBuf in) {
    return new NodeReport(
        Wire.readVarLong(in),
        in.readBoolean(),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        in.readBoolean(),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readVarInt(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readString(in),
        Wire.readList(in, ReportSlowNode::decode));
  }

  @Override
  public MessageType getType() {
    return MessageType.NODE_REPORT;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, generationSum);
    out.writeBoolean(isActiveController);
    Wire.writeVarLong(out, capacityBytes);
    Wire.writeVarLong(out, usedBytes);
    Wire.writeVarLong(out, liveBytes);
    out.writeBoolean(isFull);
    Wire.writeVarLong(out, writtenBytesPerSecond);
    Wire.writeVarLong(out, syncLatencyMicros);
    Wire.writeVarLong(out, latencyMicros);
    Wire.writeVarLong(out, damagedRecordCount);
    Wire.writeVarLong(out, unsynchronizedCount);
    Wire.writeVarLong(out, missingRecordCount);
    Wire.writeVarLong(out, repairedBytes);
    Wire.writeString(out, metadataRefusal);
    Wire.writeList(out, slowPeers, ReportSlowNode::encode);
  }
}
