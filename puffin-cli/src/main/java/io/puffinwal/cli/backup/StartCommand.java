package io.puffinwal.cli.backup;

import io.puffinwal.backup.BackupInstance;
import io.puffinwal.backup.BackupSettings;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.cli.admin.AdminConnection;
import io.puffinwal.cli.metrics.MetricsServer;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.ExitCodes;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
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
  public Integer call() throws IOException {
    var settings =
        new BackupSettings(prefix, snapshotPrefix, storeOptions.getTimeline(), interval, retention);
    try (ObjectStore store = storeOptions.openStore()) {
      UUID clusterId = readClusterId();
      try (PuffinClient client =
              clientOptions.createClientBuilder().setClusterId(clusterId).build();
          BackupInstance instance = BackupInstance.start(client, clusterId, store, settings);
          var _ =
              metricsAddress == null
                  ? null
                  : new MetricsServer(metricsAddress, new BackupMetricsRegistry(instance))) {
        Runtime.getRuntime().addShutdownHook(new Thread(instance::close));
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

  private UUID readClusterId() {
    try (AdminConnection connection = AdminConnection.open(clientOptions)) {
      return connection.getAdmin().getClusterState().clusterId();
    }
  }
}
