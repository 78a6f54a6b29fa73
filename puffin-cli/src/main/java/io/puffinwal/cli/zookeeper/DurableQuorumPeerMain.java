package io.puffinwal.cli.zookeeper;

import io.puffinwal.server.metadata.EnsembleMonitor;
import io.puffinwal.storage.disk.FileDisk;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ServerMetrics;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper server whose snapshots, transaction logs and epochs survive a power loss.
 *
 * <p>ZooKeeper itself syncs only a snapshot that it receives from a leader, and a new leader
 * rewrites its latest one in place. After a power loss a server can thus have no valid snapshot,
 * and then it refuses to start. Nor does it sync the directory entry of a new transaction log or
 * epoch file.
 */
final class DurableQuorumPeerMain extends QuorumPeerMain {
  /** Longer than a follower's attempts to connect to its leader, so a LOOKING one has given up. */
  private static final int EPOCH_TIMEOUT_MILLIS = 1000;

  private final Path directory;
  private final Set<Long> destroyedServerIds;

  DurableQuorumPeerMain(Path directory, Set<Long> destroyedServerIds) {
    this.destroyedServerIds = destroyedServerIds;
    this.directory = directory.toAbsolutePath();
  }

  @Override
  protected QuorumPeer getQuorumPeer() throws SaslException {
    // By default, a new leader waits for initLimit although its voter has returned to the election.
    Leader.setMaxTimeToWaitForEpoch(EPOCH_TIMEOUT_MILLIS);
    return new QuorumPeer() {
      @Override
      public synchronized void start() {
        Thread.setDefaultUncaughtExceptionHandler(
            (thread, cause) -> handleThreadFailure(this, thread, cause));
        ServerMetrics.getMetrics()
            .getMetricsProvider()
            .getRootContext()
            .registerGauge(
                EnsembleMonitor.DISK_PROBE_AGE_GAUGE, new DiskProbe(directory)::probeAgeMillis);
        super.start();
      }

      @Override
      protected Election createElectionAlgorithm(int ignored) {
        var manager = new ElectionConnectionManager(this, quorumCnxnThreadsSize);
        manager.listener.start();
        var election = new BootstrapElection(this, manager, destroyedServerIds);
        election.start();
        return election;
      }

      @Override
      public QuorumCnxManager getQuorumCnxManager() {
        return ((FastLeaderElection) getElectionAlg()).getCnxManager();
      }

      @Override
      public void setTxnFactory(FileTxnSnapLog ignored) {
        try {
          super.setTxnFactory(new DurableSnapLog(directory));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      /*
       * Followers synchronize by snapshots, so the cache of transactions is unused. Its
       * configurable minimum is 500, each of which can hold a cluster state of 1 MiB.
       */
      @Override
      public void setZKDatabase(ZKDatabase database) {
        database.commitLogCount = 1;
        super.setZKDatabase(database);
      }

      @Override
      public void setAcceptedEpoch(long epoch) throws IOException {
        super.setAcceptedEpoch(epoch);
        FileDisk.syncDirectory(getTxnFactory().getSnapDir().toPath());
      }

      @Override
      public void setCurrentEpoch(long epoch) throws IOException {
        super.setCurrentEpoch(epoch);
        FileDisk.syncDirectory(getTxnFactory().getSnapDir().toPath());
      }
    };
  }

  /**
   * A vote that arrives while a leader resigns can end the thread that receives votes. The server
   * would then never join an ensemble again; see journal/zookeeper-operation.md.
   */
  private static void handleThreadFailure(QuorumPeer peer, Thread thread, Throwable cause) {
    LoggerFactory.getLogger(DurableQuorumPeerMain.class).error("Thread {} died", thread, cause);
    if (thread.getName().equals("WorkerReceiver[myid=%d]".formatted(peer.getMyId()))) {
      peer.restartLeaderElection(/* qvOLD= */ null, peer.getQuorumVerifier());
    }
  }

  private static final class DurableSnapLog extends FileTxnSnapLog {
    private final Path directory;

    DurableSnapLog(Path directory) throws IOException {
      super(directory.toFile(), directory.toFile());
      this.directory = directory;
    }

    /** Transactions are acknowledged after this call, and may be in a new file. */
    @Override
    public void commit() throws IOException {
      super.commit();
      FileDisk.syncDirectory(getDataLogDir().toPath());
    }

    @Override
    public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean syncSnap)
        throws IOException {
      File snapshot = super.save(tree, sessions, /* syncSnap= */ true);
      FileDisk.syncDirectory(getSnapDir().toPath());
      FileDisk.syncDirectory(directory);
      return snapshot;
    }
  }
}
