package io.puffinwal.server.audit;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Set;

/**
 * The audit log of one node. Denials have their own queue and files, so that a client without
 * rights cannot displace the changes. Thread-safe; only {@link #close} blocks.
 */
public final class AuditLog implements AutoCloseable {
  /** The key of the metadata store that holds the entry of the last command that wrote to it. */
  public static final String COMMAND_KEY = "last-command";

  private static final Set<String> DENIAL_RESULTS =
      Set.of("permission_denied", "invalid_request", "handshake_failed");

  /** Where the files are, and the most space that they use together. */
  public record Settings(Path directory, long capacityBytes) {}

  private final AuditWriter changes;
  private final AuditWriter denials;

  /** Records the start. One that follows no stop shows that a crash may have lost entries. */
  public AuditLog(Settings settings, String nodeId) {
    long shareBytes = settings.capacityBytes() / 2;
    changes =
        new AuditWriter(new RotatingFile(settings.directory(), nodeId + "-changes", shareBytes));
    denials =
        new AuditWriter(new RotatingFile(settings.directory(), nodeId + "-denials", shareBytes));
    recordEntry(new AuditEntry("node_start", null, "", "ok", Map.of()));
    // A file's first write removes the partial line of a power loss.
    denials.queueLine(() -> "");
  }

  public void recordEntry(AuditEntry entry) {
    Instant time = Instant.now();
    (DENIAL_RESULTS.contains(entry.result()) ? denials : changes)
        .queueLine(() -> AuditFormat.formatLine(entry, time));
  }

  /** Copies the value of {@link #COMMAND_KEY}, which is empty or formatted already. */
  public void recordCommand(String value) {
    changes.queueLine(() -> value);
  }

  public long getLostEntryCount() {
    return changes.getLostEntryCount() + denials.getLostEntryCount();
  }

  public boolean isFailing() {
    return changes.isFailing() || denials.isFailing();
  }

  @Override
  public void close() {
    recordEntry(new AuditEntry("node_stop", null, "", "ok", Map.of()));
    try {
      changes.stopWriting();
      denials.stopWriting();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
