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

  /** Who has sent a request. */
  sealed interface Caller {
    /** Anyone, on a listener without TLS. */
    record Plaintext() implements Caller {}

    /** A TLS client without a certificate, such as an orchestrator's probe. */
    record Anonymous() implements Caller {}

    record Authenticated(String principal) implements Caller {}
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

  FullHttpResponse handleRequest(HttpRequest request, Caller caller) throws IOException {
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return createTextResponse(HttpResponseStatus.METHOD_NOT_ALLOWED, "use GET");
    }
    Optional<FullHttpResponse> response =
        switch (new QueryStringDecoder(request.uri()).rawPath()) {
          case "/metrics" -> scrapeMetrics(caller);
          case "/health/live" ->
              callOnLoop(() -> createTextResponse(HttpResponseStatus.OK, "live"));
          case "/health/ready" -> callOnLoop(() -> checkReadiness(caller));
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

  private FullHttpResponse checkReadiness(Caller caller) {
    return node.findUnreadyCause()
        .map(cause -> caller instanceof Caller.Anonymous ? "not ready" : cause)
        .map(cause -> createTextResponse(HttpResponseStatus.SERVICE_UNAVAILABLE, cause))
        .orElseGet(() -> createTextResponse(HttpResponseStatus.OK, "ready"));
  }

  private Optional<FullHttpResponse> scrapeMetrics(Caller caller) throws IOException {
    if (caller instanceof Caller.Anonymous) {
      return Optional.of(
          createTextResponse(HttpResponseStatus.FORBIDDEN, "/metrics needs a client certificate"));
    }
    if (caller instanceof Caller.Authenticated(String principal)) {
      Optional<Boolean> isAllowed = callOnLoop(() -> node.mayConnect(principal));
      if (!isAllowed.orElse(false)) {
        return isAllowed.map(
            _ ->
                createTextResponse(
                    HttpResponseStatus.FORBIDDEN,
                    "principal=%s has no rights. Add it to the nodes' access rules."
                        .formatted(principal)));
      }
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
