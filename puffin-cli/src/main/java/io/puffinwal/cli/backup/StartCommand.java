package io.puffinwal.cli.backup;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.puffinwal.backup.BackupInstance;
import io.puffinwal.backup.BackupSettings;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.cli.admin.AdminConnection;
import io.puffinwal.cli.metrics.MetricsServer;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.server.metadata.ClusterOperationException;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Run one instance of a continuous backup in the foreground.",
      "Instances with the same store divide the logs. The cluster keeps each record until the"
          + " backup has it, also while no instance runs. A --timeline after the store's last"
          + " starts a new one."
    },
    footer = {
      "%nExamples:",
      "  puffin backup start --prefix ledger/ --store file:///mnt/backup",
      "  puffin backup start --prefix ledger/ --store 's3://bucket/ledger?region=eu-west-1' \\",
      "    --retention 2557d --metrics-listen 0.0.0.0:7402"
    })
final class StartCommand implements Callable<Integer> {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** An exit before the instance has closed is as safe as a crash. */
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

  /** A step of the start that needs the cluster, and may be repeated. */
  private interface StartStep<T> {
    T runStep() throws IOException;
  }

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      required = true,
      description = "Back up the logs whose names start with this; '' selects all.")
  private String prefix;

  @Option(
      names = "--snapshot-prefix",
      paramLabel = "TEXT",
      description =
          "Where to look for the owner groups' snapshots of those logs. Default: ${DEFAULT-VALUE}.")
  private String snapshotPrefix = BackupSettings.DEFAULT_SNAPSHOT_PREFIX;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      defaultValue = "1s",
      description = "Between the uploads of each of the 64 shards. Default: 1s.")
  private Duration interval;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description = "Delete what only a restore to an earlier time would need. Default: keep all.")
  private @Nullable Duration retention;

  @Option(
      names = "--metrics-listen",
      paramLabel = "HOST:PORT",
      description = "Serve Prometheus metrics at /metrics, without TLS.")
  private @Nullable String metricsAddress;

  @Mixin private StoreOptions storeOptions;
  @Mixin private ClientOptions clientOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var settings =
        new BackupSettings(prefix, snapshotPrefix, storeOptions.getTimeline(), interval, retention);
    if (metricsAddress != null) {
      // An unusable address must be refused before the start registers consumers.
      new MetricsServer(metricsAddress, new PrometheusRegistry()).close();
    }
    try (ObjectStore store = storeOptions.openStore()) {
      UUID clusterId = retryWhileUnavailable(this::readClusterId);
      try (PuffinClient client =
              clientOptions.createClientBuilder().setClusterId(clusterId).build();
          BackupInstance instance =
              retryWhileUnavailable(
                  () -> BackupInstance.start(client, clusterId, store, settings));
          var _ =
              metricsAddress == null
                  ? null
                  : new MetricsServer(metricsAddress, new BackupMetricsRegistry(instance))) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> closeWithTimeout(instance)));
        System.err.printf(
            "Backing up: prefix=%s store=%s timeline=%d consumers=%s%n",
            prefix, store.getUrl(), instance.getTimeline(), instance.getConsumerNames());
        var progress = new CatchUpProgress(interval);
        try (var _ =
            new ProgressPrinter(
                () -> progress.formatLine(instance.getMetrics(), System.currentTimeMillis()))) {
          instance.waitForTermination().join();
        }
      }
    }
    return ExitCodes.SUCCESS;
  }

  private static <T> T retryWhileUnavailable(StartStep<T> step)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return step.runStep();
      } catch (ClusterOperationException.Refused e) {
        throw e;
      } catch (ClusterOperationException e) {
        waitForRetry(e);
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof UnavailableException unavailable)) {
          throw e;
        }
        waitForRetry(unavailable);
      }
    }
  }

  private static void waitForRetry(RuntimeException failure) throws InterruptedException {
    System.err.println("Waiting for the cluster: " + failure.getMessage());
    Thread.sleep(RETRY_DELAY);
  }

  /** Closing needs the store and the cluster, and either may be unresponsive. */
  private static void closeWithTimeout(BackupInstance instance) {
    try {
      if (!Thread.ofPlatform().daemon().start(instance::close).join(SHUTDOWN_TIMEOUT)) {
        System.err.printf(
            "Exiting before the instance has closed, which loses no record: timeoutSeconds=%d%n",
            SHUTDOWN_TIMEOUT.toSeconds());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private UUID readClusterId() {
    try (AdminConnection connection = AdminConnection.open(clientOptions)) {
      return connection.getAdmin().getClusterState().clusterId();
    }
  }
}
