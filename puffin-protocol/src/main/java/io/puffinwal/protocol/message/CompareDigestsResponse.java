package io.puffinwal.protocol.message;

import java.util.List;

/** The answer to a {@link CompareDigests}, with one section for each of the request's. */
public record CompareDigestsResponse(@Field(1) List<Section> sections) implements Message {
  /**
   * The result for one partition.
   *
   * @param missingRecordCount retained records of the partition that the voter has yet to copy
   * @param differingBuckets in the order of the request
   */
  public record Section(
      @Field(1) Result result,
      @Field(2) long memberId,
      @Field(3) long missingRecordCount,
      @Field(4) List<Integer> differingBuckets) {}
}
