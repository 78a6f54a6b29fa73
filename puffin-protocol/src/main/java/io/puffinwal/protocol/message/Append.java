package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.TombstoneGenerations;

/**
 * R4: moves a replica to the position ({@code epoch}, end of {@code records}). Answered by {@link
 * AppendResponse}.
 *
 * <p>The creating epoch of a segment sends any consecutive records, or none to find out whether the
 * replica has all earlier ones. A later epoch sends a possibly empty suffix that ends at the
 * recovered tail; that append is its epoch marker. An append to a metadata log has exactly one
 * record.
 *
 * @param commit the greatest position that the sender knows to be committed; at most the new
 *     position
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}; ignored for a metadata log
 */
public record Append(
    QuorumLogId id,
    long epoch,
    Position commit,
    long confirmedTombstoneGeneration,
    RecordBatch records)
    implements QuorumLogRequest {
  static Append decode(ByteBuf in) {
    return new Append(
        QuorumLogId.decode(in),
        Wire.readVarLong(in),
        Position.decode(in),
        Wire.readVarLong(in),
        RecordBatch.decode(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.APPEND;
  }

  @Override
  public void encode(ByteBuf out) {
    id.encode(out);
    Wire.writeVarLong(out, epoch);
    commit.encode(out);
    Wire.writeVarLong(out, confirmedTombstoneGeneration);
    records.encode(out);
  }
}
