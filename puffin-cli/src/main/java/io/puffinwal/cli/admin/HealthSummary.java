package io.puffinwal.cli.admin;

import io.puffinwal.console.Polling;
import io.puffinwal.server.admin.ClusterAdmin;
import io.puffinwal.server.admin.HealthCause;
import io.puffinwal.server.admin.HealthReport;
import io.puffinwal.server.metadata.ClusterOperationException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/** The verdict of a health check. */
public record HealthSummary(boolean healthy, List<HealthCause> causes, List<HealthCause> warnings) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  public static HealthSummary fromReport(HealthReport report) {
    return new HealthSummary(report.isHealthy(), report.causes(), report.warnings());
  }

  /**
   * Returns the first healthy result, or the last result once {@code timeout} has passed.
   *
   * @throws ClusterOperationException if the nodes refuse the caller, which is no verdict on them
   */
  public static HealthSummary waitUntilHealthy(ClusterAdmin admin, Duration timeout) {
    var lastSummary = new AtomicReference<HealthSummary>();
    var lastRefusal = new AtomicReference<ClusterOperationException.Refused>();
    Polling.waitUntil(
        () -> {
          try {
            lastRefusal.set(null);
            return lastSummary.updateAndGet(_ -> checkHealth(admin)).healthy();
          } catch (ClusterOperationException.Refused e) {
            // A reload of the rules or certificates may end it.
            lastRefusal.set(e);
            return false;
          }
        },
        timeout,
        POLL_INTERVAL);
    ClusterOperationException refusal = lastRefusal.get();
    if (refusal != null) {
      throw refusal;
    }
    return Objects.requireNonNull(lastSummary.get());
  }

  private static HealthSummary checkHealth(ClusterAdmin admin) {
    try {
      return fromReport(admin.checkHealth());
    } catch (ClusterOperationException.Refused e) {
      throw e;
    } catch (ClusterOperationException e) {
      var cause =
          new HealthCause(HealthCause.Kind.NODE_UNREACHABLE, String.valueOf(e.getMessage()));
      return new HealthSummary(false, List.of(cause), List.of());
    }
  }

  /** Returns the verdict, followed by one line per finding. */
  public String formatText() {
    var text = new StringBuilder(healthy ? "healthy\n" : "unhealthy\n");
    causes.forEach(cause -> text.append("  %s: %s\n".formatted(cause.kind(), cause.description())));
    warnings.forEach(
        cause -> text.append("  warning, %s: %s\n".formatted(cause.kind(), cause.description())));
    return text.toString();
  }
}
