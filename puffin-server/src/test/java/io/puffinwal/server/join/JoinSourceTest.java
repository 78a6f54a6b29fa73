package io.puffinwal.server.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.ReplicaState;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class JoinSourceTest {
  private final ReplicaState own = ReplicaState.EMPTY.withCursors(Cursors.of(1, 5));

  @Test
  void keepsNoCopyOfTheNodesOwnCursors() {
    ReplicaState source = ReplicaState.EMPTY.withPromise(3, 7).withCursors(Cursors.of(1, 5));

    ReplicaState shared = JoinSource.shareCursors(source, own);

    assertThat(shared).isEqualTo(source);
    assertThat(shared.cursors()).isSameAs(own.cursors());
  }

  @Test
  @ExpectedToFail(
      value = "A join holds cursors that differ from the node's own once per source",
      withExceptions = AssertionError.class)
  void keepsOneCopyOfCursorsThatAdvancedDuringAnOutage() {
    ReplicaState first = ReplicaState.EMPTY.withCursors(Cursors.of(1, 6));
    ReplicaState second = ReplicaState.EMPTY.withCursors(Cursors.of(1, 6));

    assertThat(JoinSource.shareCursors(first, own).cursors())
        .isSameAs(JoinSource.shareCursors(second, own).cursors());
  }

  @Test
  void keepsCursorsThatDiffer() {
    ReplicaState source = ReplicaState.EMPTY.withCursors(Cursors.of(1, 4));

    assertThat(JoinSource.shareCursors(source, own)).isEqualTo(source);
  }
}
