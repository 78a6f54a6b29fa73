package io.puffinwal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.fixture.EmptyLog;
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
        expected.put(id, new Replica(new NewLog(id), partition));
        index.add(expected.get(id));
      } else {
        index.remove(replica);
      }
    }
    assertThat(index.getSize()).isEqualTo(expected.size());
  }

  @Test
  void entriesAreOrderedLikeTheirIds() {
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 20_000; step++) {
      String prefix = "x".repeat(1 + random.nextInt(36));
      QuorumLogId left = generateId(prefix, random);
      QuorumLogId right = generateId(prefix, random);

      int order =
          ReplicaIndex.Entry.compareIds(
              new ReplicaIndex.Entry(left), new ReplicaIndex.Entry(right));

      assertThat(Integer.signum(order))
          .as("left=%s right=%s", left, right)
          .isEqualTo(Integer.signum(left.compareTo(right)));
    }
  }

  private static QuorumLogId generateId(String prefix, SplittableRandom random) {
    StringBuilder name = new StringBuilder(prefix);
    random.ints(random.nextInt(4), 0, 3).forEach(index -> name.append("azé".charAt(index)));
    return new QuorumLogId(
        LogName.of(name.toString()), random.nextInt(2), random.nextInt(2), random.nextInt(2));
  }

  private record NewLog(QuorumLogId getId) implements EmptyLog {
    @Override
    public ReplicaState getState() {
      return ReplicaState.EMPTY;
    }
  }
}
