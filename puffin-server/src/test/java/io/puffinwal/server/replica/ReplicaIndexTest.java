package io.puffinwal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.storage.StoredLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReplicaIndexTest {
  private final Partition partition =
      new Partition(0, "a", 0, Membership.createInitial(List.of("a", "b", "c")));

  @Test
  void behavesLikeAMapForNamesOfEveryLength() {
    ReplicaIndex index = new ReplicaIndex();
    Map<QuorumLogId, Replica> expected = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 200_000; step++) {
      LogName name = LogName.of("x".repeat(random.nextInt(40)) + random.nextInt(30));
      QuorumLogId id =
          new QuorumLogId(name, random.nextInt(3), random.nextInt(3), random.nextInt(2));
      Replica replica = expected.remove(id);
      assertThat(index.find(id)).as("step=%d id=%s", step, id).isSameAs(replica);
      if (replica == null) {
        expected.put(id, new Replica(new EmptyLog(id), partition));
        index.add(expected.get(id));
      } else {
        index.remove(replica);
      }
    }
    assertThat(index.getSize()).isEqualTo(expected.size());
  }

  private record EmptyLog(QuorumLogId getId) implements StoredLog {
    @Override
    public ReplicaState getState() {
      return ReplicaState.EMPTY;
    }

    @Override
    public long getLastWriteOffset() {
      return 0;
    }

    @Override
    public long findMissingIndex(long startIndex) {
      return startIndex;
    }

    @Override
    public long findStoredIndex(long startIndex) {
      return Long.MAX_VALUE;
    }
  }
}
