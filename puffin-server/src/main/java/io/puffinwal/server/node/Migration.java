package io.puffinwal.server.node;

import io.puffinwal.server.hold.CursorService;
import io.puffinwal.server.lifecycle.StateMigration;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.replica.NodeContext;

/** The two points at which a node lets puffin-migration convert the data of earlier releases. */
public interface Migration extends StateMigration {
  /** For a cluster that this release has created. */
  Migration NONE =
      new Migration() {
        @Override
        public void migrateState(Attempt attempt) {
          attempt
              .onRefusal()
              .accept(
                  new ClusterOperationException(
                      "The cluster belongs to an earlier release. Start the node with 'puffin node start'."));
        }

        @Override
        public void startConsumerMigration(NodeContext context, CursorService cursors) {}
      };

  /** Called once for each start, when the node begins to serve. */
  void startConsumerMigration(NodeContext context, CursorService cursors);
}
