package io.puffinwal.client.internal.reader;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.EntryDecoder;
import io.puffinwal.client.internal.quorum.QuorumBackoff;
import io.puffinwal.client.internal.quorum.TailQuery;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.rpc.ArchiveLoader;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * R16: finds the metadata log's tail, then the tail of its open segment. Stops as soon as the
 * result suffices for its goal, so a read of old records needs no proof of the newest. Not
 * thread-safe.
 */
public final class LogQuery {

  /**
   * What the caller needs.
   *
   * @param needsProof whether the metadata entry must be committed
   * @param readSequence the first record that the caller reads, or Long.MAX_VALUE if the truncation
   *     point is irrelevant
   * @param sufficientEnd an end at or above this one need not be exact
   * @param sufficientEndIfBlocked the same, for a tail that an unfinished open blocks
   * @param isArchiveRequired selects the archives that are loaded in the resulting entry
   */
  public record Goal(
      boolean needsProof,
      long readSequence,
      long sufficientEnd,
      long sufficientEndIfBlocked,
      Predicate<Archive> isArchiveRequired) {
    /** The committed metadata entry alone. */
    public static final Goal ENTRY = new Goal(true, Long.MAX_VALUE, 0, 0, archive -> false);

    /** The exact range. */
    public static final Goal RANGE =
        new Goal(true, 0, Long.MAX_VALUE, Long.MAX_VALUE, archive -> false);

    /** The end as far as it is provable, and an entry whose truncation point is irrelevant. */
    public static final Goal END = ofTail(Long.MAX_VALUE);

    /** The exact end, unless a lower bound of it is at least {@code sufficientEnd}. */
    public static Goal ofEnd(long sufficientEnd) {
      return new Goal(false, Long.MAX_VALUE, sufficientEnd, sufficientEnd, archive -> false);
    }

    static Goal ofRead(long startSequence, long endSequence) {
      return new Goal(
          false,
          startSequence,
          endSequence,
          Math.min(startSequence, endSequence - 1) + 1,
          archive -> archive.containsSequence(startSequence));
    }

    static Goal ofTail(long startSequence) {
      return new Goal(
          false,
          startSequence,
          Long.MAX_VALUE,
          0,
          archive -> archive.containsSequence(startSequence));
    }

    /** The committed entry, with the range of {@code epoch}. */
    public static Goal ofEpoch(long epoch) {
      return ENTRY.withArchives(archive -> archive.containsEpoch(epoch));
    }

    /** Returns false for a goal that needs the exact end in any case, as a description does. */
    boolean isRead() {
      return sufficientEndIfBlocked != Long.MAX_VALUE;
    }

    public Goal withArchives(Predicate<Archive> isRequired) {
      return new Goal(needsProof, readSequence, sufficientEnd, sufficientEndIfBlocked, isRequired);
    }
  }

  private final ClusterView cluster;
  private final Scope scope;
  private final LogName name;
  private final Goal goal;
  private final Consumer<LogView> onView;
  private final Backoff backoff = QuorumBackoff.createBackoff();
  private @Nullable Long firstMissNanos;

  public LogQuery(
      ClusterView cluster, Scope scope, LogName name, Goal goal, Consumer<LogView> onView) {
    this.cluster = cluster;
    this.scope = scope;
    this.name = name;
    this.goal = goal;
    this.onView = onView;
  }

  /** Starts the query, or starts it again from the metadata log. */
  public void start() {
    if (scope.isEnded()) {
      return;
    }
    long tombstoneGeneration = cluster.getState().tombstoneGeneration();
    GetStatus request =
        new GetStatus(cluster.getState().getMetadataLogId(name), tombstoneGeneration);
    new TailQuery(cluster, scope, request, this::handleMetadataLogTail).start();
  }

  /** Starts the query again after a short delay, because its last result was already outdated. */
  public void restart() {
    backoff.scheduleRetry(cluster.getLoop(), this::start);
  }

  private boolean handleMetadataLogTail(TailQuery.Tail tail) {
    if (!tail.isExact() && goal.needsProof) {
      return false;
    }
    MetadataEntry entry = EntryDecoder.decodeOrFail(tail.state().getEntryBatch(), cluster, scope);
    if (entry == null) {
      return true;
    }
    boolean isProofIrrelevant = !entry.isDeleted() && goal.readSequence >= entry.truncationPoint();
    if (!tail.isExact() && !isProofIrrelevant) {
      return false;
    }
    LogView view =
        new LogView(
            entry,
            tail.commit(),
            tail.isExact() && entry.isDeleted(),
            tail.isExact() ? entry.truncationPoint() : entry.committedTruncationPoint(),
            entry.getKnownEndSequence(),
            entry.isDeleted(),
            tail.tombstoneGeneration());
    queryEnd(view);
    return true;
  }

  private void queryEnd(LogView view) {
    Segment segment = view.entry().findOpenSegment();
    if (segment == null
        || (goal.readSequence == Long.MAX_VALUE && view.endSequence() >= goal.sufficientEnd)) {
      loadArchives(view);
    } else {
      querySegment(view, segment);
    }
  }

  private void loadArchives(LogView view) {
    Archive archive = view.entry().findArchive(goal.isArchiveRequired);
    // A read of a truncated record fails, and must not wait for an archive that may be lost.
    if (archive == null || (goal.isRead() && goal.readSequence < view.startSequence())) {
      onView.accept(view);
      return;
    }
    ArchiveLoader loader = cluster.createArchiveLoader(name);
    loader.loadArchives(
        view.entry(),
        goal.isArchiveRequired,
        entry -> {
          updateFirstMiss(entry == null && loader.isAbsenceConfirmed());
          if (entry == null) {
            handleMissingArchive(archive);
          } else if (!scope.isEnded()) {
            onView.accept(view.withEntry(entry));
          }
        });
  }

  private void updateFirstMiss(boolean isAbsenceConfirmed) {
    if (!isAbsenceConfirmed) {
      firstMissNanos = null;
    } else if (firstMissNanos == null) {
      firstMissNanos = cluster.getLoop().getNanoTime();
    }
  }

  /** R22: a consumer's query has no timeout, but must not wait silently for a lost archive. */
  private void handleMissingArchive(Archive archive) {
    if (firstMissNanos != null
        && cluster.getLoop().getNanoTime() - firstMissNanos
            > 2 * cluster.getSettings().operationTimeout().toNanos()
        && cluster.getState().mayHaveGivenUpDisk()) {
      scope.fail(
          new ClosedException(
              "Query stopped, because its log has lost an archive of its metadata: logName=%s startSequence=%d endSequence=%d. Unless a disk with it can return, let the consumer commit a page with the last record of that range."
                  .formatted(name, archive.startSequence(), archive.endSequence())));
      return;
    }
    scope.recordProblem("no node returned an archive of the metadata: log=" + name);
    scope.reportBlocked();
    cluster.suspectStaleState();
    restart();
  }

  private void querySegment(LogView view, Segment segment) {
    TailQuery.Listener listener =
        new TailQuery.Listener() {
          @Override
          public boolean handleTail(TailQuery.Tail tail) {
            LogView result =
                view.withStart(segment.getTruncationPoint(tail.commit().truncationIndex()))
                    .withEnd(segment.startSequence() + tail.commit().end(), tail.isExact());
            long sufficientEnd =
                tail.isBlocked() ? goal.sufficientEndIfBlocked : goal.sufficientEnd;
            boolean mayBeTruncated =
                segment.getTruncationPoint(tail.maxTruncationIndex())
                    > Math.max(goal.readSequence, result.startSequence());
            if (mayBeTruncated || (!tail.isExact() && result.endSequence() < sufficientEnd)) {
              return false;
            }
            loadArchives(result);
            return true;
          }

          @Override
          public void handleObsoleteSegment() {
            restart();
          }
        };
    GetStatus request = new GetStatus(segment.getId(name), view.confirmedTombstoneGeneration());
    new TailQuery(cluster, scope, request, listener).start();
  }
}
