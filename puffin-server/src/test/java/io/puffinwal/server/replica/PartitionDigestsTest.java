package io.puffinwal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.fixture.EmptyLog;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PartitionDigestsTest {
  private final Partition partition =
      new Partition(0, "a", 0, Membership.createInitial(List.of("a", "b", "c")));
  private final PartitionDigests digests = partition.getDigests();
  private final List<Replica> replicas = new ArrayList<>();
  private int stateReadCount;

  @Test
  void bucketsMatchTheirReplicasAtEveryStageOfADoubling() {
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 900; step++) {
      addReplica(step);
      for (int count = 0; count < 4; count++) {
        advanceReplica(replicas.get(random.nextInt(replicas.size())), random.nextInt(16) == 0);
      }
      if (random.nextInt(3) == 0) {
        digests.removeReplica(replicas.remove(random.nextInt(replicas.size())));
      }
      if (replicas.size() == 490) {
        digests.ensureBucketBits(8);
      }
      checkBuckets();
    }
    assertThat(digests.getBucketBits()).isEqualTo(8);
    while (!replicas.isEmpty()) {
      digests.removeReplica(replicas.removeFirst());
    }
    checkBuckets();
    assertThat(digests.getBucketCount()).isOne();
  }

  @Test
  void additionReadsTheStatesOfOnlyAFewReplicas() {
    for (int index = 0; index <= 8192; index++) {
      stateReadCount = 0;
      addReplica(index);
      assertThat(stateReadCount).isLessThan(32);
    }
    assertThat(digests.getBucketCount()).isEqualTo(2048);
  }

  private void addReplica(int index) {
    QuorumLogId id = new QuorumLogId(LogName.of("log-" + index), 0, 1, 0);
    replicas.add(new Replica(new MutableLog(id), partition));
    digests.addReplica(replicas.getLast());
  }

  private void advanceReplica(Replica replica, boolean leavesTail) {
    ReplicaState previous = replica.getState();
    Position position = new Position(1, previous.position().end() + 1);
    Position commit = leavesTail ? previous.commit() : position;
    ReplicaState state =
        new ReplicaState(1, ReplicaState.NO_OWNER, position, commit, 0, false, previous.entry());
    ((MutableLog) replica.getLog()).state = state;
    digests.recordTransition(replica.getId(), previous, state);
  }

  private void checkBuckets() {
    int visitedCount = 0;
    for (int bucket = 0; bucket < digests.getBucketCount(); bucket++) {
      List<Replica> members = new ArrayList<>();
      digests.visitReplicas(bucket, members::add);
      PartitionDigests expected = new PartitionDigests();
      for (Replica member : members) {
        expected.recordTransition(member.getId(), ReplicaState.EMPTY, member.getState());
      }
      assertThat(digests.getDigest(digests.getBucketBits(), bucket))
          .isEqualTo(expected.getDigest(0, 0));
      assertThat(digests.scanUncommitted(bucket, 1)).isEqualTo(expected.scanUncommitted(0, 1));
      visitedCount += members.size();
    }
    assertThat(visitedCount).isEqualTo(replicas.size());
  }

  private final class MutableLog implements EmptyLog {
    private final QuorumLogId id;
    private ReplicaState state = ReplicaState.EMPTY;

    MutableLog(QuorumLogId id) {
      this.id = id;
    }

    @Override
    public QuorumLogId getId() {
      return id;
    }

    @Override
    public ReplicaState getState() {
      stateReadCount++;
      return state;
    }
  }
}
