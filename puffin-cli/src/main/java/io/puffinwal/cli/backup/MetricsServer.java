package io.puffinwal.cli.backup;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.puffinwal.backup.BackupInstance;
import io.puffinwal.backup.BackupMetrics;
import io.puffinwal.runtime.transport.Addresses;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.function.ToDoubleFunction;

/** Serves the metrics of an instance at {@code /metrics}. */
final class MetricsServer implements AutoCloseable {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final BackupInstance instance;
  private final HttpServer server;

  MetricsServer(String address, BackupInstance instance) throws IOException {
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
    InetSocketAddress parsed = Addresses.parse(address);
    try {
      server =
          HttpServer.create(new InetSocketAddress(parsed.getHostString(), parsed.getPort()), 0);
    } catch (BindException e) {
      throw new IOException("Cannot listen: address=%s. %s".formatted(address, e.getMessage()), e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/metrics", this::handleExchange);
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void addGauge(String name, String help, ToDoubleFunction<BackupMetrics> getValue) {
    GaugeWithCallback.builder()
        .name("puffin_backup_" + name)
        .help(help)
        .labelNames("backup")
        .callback(gauge -> gauge.call(getValue.applyAsDouble(instance.getMetrics()), getLabel()))
        .register(registry);
  }

  private void addCounter(String name, String help, ToDoubleFunction<BackupMetrics> getValue) {
    CounterWithCallback.builder()
        .name("puffin_backup_" + name)
        .help(help)
        .labelNames("backup")
        .callback(count -> count.call(getValue.applyAsDouble(instance.getMetrics()), getLabel()))
        .register(registry);
  }

  private String getLabel() {
    return instance.getConsumerNames().getFirst();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      var writer = PrometheusTextFormatWriter.create();
      exchange.getResponseHeaders().set("Content-Type", writer.getContentType());
      exchange.sendResponseHeaders(200, 0);
      writer.write(exchange.getResponseBody(), registry.scrape());
    }
  }
}
