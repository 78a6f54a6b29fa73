package io.puffinwal.cli.backup;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.puffinwal.backup.BackupInstance;
import io.puffinwal.backup.BackupMetrics;
import java.util.function.ToDoubleFunction;

/** The metrics of an instance. */
final class BackupMetricsRegistry extends PrometheusRegistry {
  private final BackupInstance instance;

  BackupMetricsRegistry(BackupInstance instance) {
    this.instance = instance;
    addGauge("shards", "The shards that this instance uploads.", BackupMetrics::shardCount);
    addGauge(
        "watermark_timestamp_seconds",
        "The least watermark of those shards, or 0.",
        metrics -> metrics.watermarkMillis() / 1e3);
    addCounter("uploads", "Uploaded objects.", BackupMetrics::uploadCount);
    addCounter("payload_bytes", "Payloads in those uploads.", BackupMetrics::payloadBytes);
    addCounter("upload_failures", "Failed store requests.", BackupMetrics::uploadFailureCount);
    addCounter("compaction_failures", "Failed compactions.", BackupMetrics::compactionFailureCount);
  }

  private void addGauge(String name, String help, ToDoubleFunction<BackupMetrics> getValue) {
    GaugeWithCallback.builder()
        .name("puffin_backup_" + name)
        .help(help)
        .labelNames("backup")
        .callback(gauge -> gauge.call(getValue.applyAsDouble(instance.getMetrics()), getLabel()))
        .register(this);
  }

  private void addCounter(String name, String help, ToDoubleFunction<BackupMetrics> getValue) {
    CounterWithCallback.builder()
        .name("puffin_backup_" + name)
        .help(help)
        .labelNames("backup")
        .callback(count -> count.call(getValue.applyAsDouble(instance.getMetrics()), getLabel()))
        .register(this);
  }

  private String getLabel() {
    return instance.getConsumerNames().getFirst();
  }
}
