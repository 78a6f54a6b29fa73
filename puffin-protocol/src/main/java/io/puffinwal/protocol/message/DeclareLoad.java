package io.puffinwal.protocol.message;

import java.util.List;

/**
 * Replaces the append load that this connection has declared to the node, which lasts until the
 * connection closes. Answered by {@link NodeLoad}. Advice for placement; safety never depends on
 * it.
 *
 * @param kibPerSecond the writer's append rate to this node; 0 withdraws it, or only asks
 * @param partition the partition that the writer appends to, or one in which its appends have
 *     stalled
 * @param unreachableNodeIds voters of the writer's open segments to which its connection has
 *     failed, for health checks. They expire unless repeated every second
 * @param isDelayed whether the writer's commits show a delay of this node. With a load of 0, it is
 *     leaving for that delay. It is false below feature level 7
 */
public record DeclareLoad(
    @Field(1) int kibPerSecond,
    @Field(2) int partition,
    @Field(4) List<String> unreachableNodeIds,
    @Field(5) boolean isDelayed)
    implements Message {
  public DeclareLoad(int kibPerSecond, int partition, List<String> unreachableNodeIds) {
    this(kibPerSecond, partition, unreachableNodeIds, /* isDelayed= */ false);
  }

  public DeclareLoad(int kibPerSecond, int partition) {
    this(kibPerSecond, partition, List.of());
  }
}
