package io.puffinwal.server.replica;

import io.puffinwal.protocol.cluster.Membership;
import java.util.List;

/** Creates partitions for the tests of other packages. */
public final class Partitions {
  private Partitions() {}

  public static Partition createEmptyPartition() {
    return new Partition(0, "a0", 0, Membership.createInitial(List.of("a0", "b0", "c0")));
  }
}
