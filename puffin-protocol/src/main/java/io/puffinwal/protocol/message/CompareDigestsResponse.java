package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.List;

/** The answer to a {@link CompareDigests}, with one section for each of the request's. */
public record CompareDigestsResponse(List<Section> sections) implements Message {
  /**
   * The result for one partition.
   *
   * @param missingRecordCount retained records of the partition that the voter has yet to copy
   * @param differingBuckets in the order of the request
   */
  public record Section(
      Result result, long memberId, long missingRecordCount, List<Integer> differingBuckets) {
    static Section decode(ByteBuf in) {
      return new Section(
          Result.decode(in),
          Wire.readVarLong(in),
          Wire.readVarLong(in),
          Wire.readList(in, Wire::readVarInt));
    }

    void encode(ByteBuf out) {
      Wire.writeEnum(out, result);
      Wire.writeVarLong(out, memberId);
      Wire.writeVarLong(out, missingRecordCount);
      Wire.writeList(out, differingBuckets, (bucket, buffer) -> Wire.writeVarLong(buffer, bucket));
    }
  }

  static CompareDigestsResponse decode(ByteBuf in) {
    return new CompareDigestsResponse(Wire.readList(in, Section::decode));
  }

  @Override
  public MessageType getType() {
    return MessageType.COMPARE_DIGESTS_RESPONSE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeList(out, sections, Section::encode);
  }
}
