package io.puffinwal.cli.gateway;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.puffinwal.client.ClientMetrics;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.gateway.GatewayServer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The metrics of a gateway and its client. */
final class GatewayMetricsRegistry extends PrometheusRegistry {
  private static final String PREFIX = "puffin_gateway_";

  GatewayMetricsRegistry(GatewayServer server, PuffinClient client) {
    addGauge("connections", "Callers' connections.", () -> server.getMetrics().connectionCount());
    addGauge("streams", "Other streaming calls.", () -> server.getMetrics().streamCount());
    addGauge("reads", "Replays and tails.", () -> server.getMetrics().readCount());
    addGauge("consumers", "Consumers.", () -> server.getMetrics().consumerCount());
    addGauge("writers", "Writers.", () -> server.getMetrics().writerCount());
    addGauge("memory_bytes", "Held for callers.", () -> server.getMetrics().memoryBytes());
    addCounter("evictions", "Releases at --max-memory.", () -> server.getMetrics().evictionCount());
    Supplier<ClientMetrics> metrics = client::getMetrics;
    addCounter("appends_committed", "Committed.", () -> metrics.get().committedAppendCount());
    addCounter("appends_unknown", "Unknown outcomes.", () -> metrics.get().unknownAppendCount());
    addCounter("read_records", "Fetched for callers.", () -> metrics.get().readRecordCount());
  }

  private void addGauge(String name, String help, LongSupplier getValue) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(gauge -> gauge.call((double) getValue.getAsLong()))
        .register(this);
  }

  private void addCounter(String name, String help, LongSupplier getValue) {
    CounterWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(counter -> counter.call((double) getValue.getAsLong()))
        .register(this);
  }
}
