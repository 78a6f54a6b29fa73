package io.puffinwal.cli.metrics;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.puffinwal.runtime.transport.Addresses;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;

/** Serves a registry at {@code /metrics}. */
public final class MetricsServer implements AutoCloseable {
  private final PrometheusRegistry registry;
  private final HttpServer server;

  public MetricsServer(String address, PrometheusRegistry registry) throws IOException {
    this.registry = registry;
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

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      var writer = PrometheusTextFormatWriter.create();
      exchange.getResponseHeaders().set("Content-Type", writer.getContentType());
      exchange.sendResponseHeaders(200, 0);
      writer.write(exchange.getResponseBody(), registry.scrape());
    }
  }
}
