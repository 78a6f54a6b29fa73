package io.puffinwal.server.process;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code /metrics}, {@code /health/live} and {@code /health/ready}. Each request runs on
 * the node's loop and blocks for its result, so a stuck loop fails all three.
 */
final class AdminRoutes {
  /** The node's side of the routes, called on its loop. */
  interface NodeView {
    /** Returns why the node is not ready, or empty if it is. */
    Optional<String> findUnreadyCause();

    List<MetricSnapshot> collectMetrics();

    /** Returns true if {@code principal} is a registered node or has an access rule. */
    boolean mayConnect(String principal);
  }

  private static final Duration LOOP_TIMEOUT = Duration.ofSeconds(5);

  private final Executor loop;
  private final NodeView node;
  private final PrometheusRegistry jvmRegistry = new PrometheusRegistry();
  private final PrometheusTextFormatWriter metricsWriter = PrometheusTextFormatWriter.create();

  AdminRoutes(Executor loop, NodeView node) {
    this.loop = loop;
    this.node = node;
    JvmMemoryMetrics.builder().register(jvmRegistry);
    JvmBufferPoolMetrics.builder().register(jvmRegistry);
    JvmGarbageCollectorMetrics.builder().register(jvmRegistry);
    ProcessMetrics.builder().register(jvmRegistry);
  }

  /** {@code principal} is null without TLS. */
  FullHttpResponse handleRequest(HttpRequest request, @Nullable String principal)
      throws IOException {
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return createTextResponse(HttpResponseStatus.METHOD_NOT_ALLOWED, "use GET");
    }
    Optional<FullHttpResponse> response =
        switch (new QueryStringDecoder(request.uri()).rawPath()) {
          case "/metrics" -> scrapeMetrics(principal);
          case "/health/live" ->
              callOnLoop(() -> createTextResponse(HttpResponseStatus.OK, "live"));
          case "/health/ready" -> callOnLoop(this::checkReadiness);
          default ->
              Optional.of(
                  createTextResponse(
                      HttpResponseStatus.NOT_FOUND,
                      "unknown path; use /metrics, /health/live or /health/ready"));
        };
    return response.orElseGet(
        () ->
            createTextResponse(
                HttpResponseStatus.SERVICE_UNAVAILABLE,
                "the event loop did not respond within " + LOOP_TIMEOUT.toSeconds() + " s"));
  }

  private FullHttpResponse checkReadiness() {
    return node.findUnreadyCause()
        .map(cause -> createTextResponse(HttpResponseStatus.SERVICE_UNAVAILABLE, cause))
        .orElseGet(() -> createTextResponse(HttpResponseStatus.OK, "ready"));
  }

  private Optional<FullHttpResponse> scrapeMetrics(@Nullable String principal) throws IOException {
    Optional<Boolean> isAllowed =
        principal == null ? Optional.of(true) : callOnLoop(() -> node.mayConnect(principal));
    if (!isAllowed.orElse(false)) {
      return isAllowed.map(
          _ ->
              createTextResponse(
                  HttpResponseStatus.FORBIDDEN,
                  "principal=%s has no rights. Add it to the nodes' access rules."
                      .formatted(principal)));
    }
    Optional<List<MetricSnapshot>> nodeSnapshots = callOnLoop(node::collectMetrics);
    if (nodeSnapshots.isEmpty()) {
      return Optional.empty();
    }
    List<MetricSnapshot> snapshots = new ArrayList<>(nodeSnapshots.get());
    jvmRegistry.scrape().forEach(snapshots::add);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    metricsWriter.write(body, new MetricSnapshots(snapshots));
    return Optional.of(
        createResponse(HttpResponseStatus.OK, metricsWriter.getContentType(), body.toByteArray()));
  }

  private <T> Optional<T> callOnLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(() -> Optional.of(task.get()), loop)
        .completeOnTimeout(Optional.empty(), LOOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private static FullHttpResponse createTextResponse(HttpResponseStatus status, String text) {
    return createResponse(
        status, "text/plain; charset=utf-8", (text + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private static FullHttpResponse createResponse(
      HttpResponseStatus status, String contentType, byte[] body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    return response;
  }
}
