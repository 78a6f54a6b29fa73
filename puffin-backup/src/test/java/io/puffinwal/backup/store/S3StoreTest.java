package io.puffinwal.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.puffinwal.backup.read.ConcurrentRequests;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.gaul.s3proxy.BlobStores;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.blobstore.BlobStore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.SetSystemProperty;

/** Runs against S3Proxy on loopback. The module's JVM options supply the dummy credentials. */
@Tag("slow")
class S3StoreTest extends ObjectStoreContract {
  private static S3Proxy server;

  @BeforeAll
  static void startServer() throws Exception {
    BlobStore objects = BlobStores.create("transient", new Properties());
    objects.createContainer("bucket");
    server =
        S3Proxy.builder()
            .blobStore(objects)
            .endpoint(URI.create("http://127.0.0.1:0"))
            .awsAuthentication(AuthenticationType.AWS_V4, "test-access-key", "test-secret-key")
            .build();
    server.start();
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.stop();
  }

  @Override
  String createUrl() {
    return formatUrl("bucket/" + UUID.randomUUID() + "/", server.getPort());
  }

  @Test
  void listsSeveralPages() throws IOException {
    ConcurrentRequests.mapAll(
        store,
        IntStream.range(0, 1001).boxed().toList(),
        4,
        index -> store.createObject("d/" + index, new byte[1]));

    assertThat(store.listObjects("d/", "")).hasSize(1001);
  }

  @Test
  void namesAWrongBucket() throws IOException {
    try (ObjectStore wrong = ObjectStore.open(formatUrl("absent", server.getPort()))) {
      assertThatIOException()
          .isThrownBy(() -> wrong.listObjects("d/", ""))
          .withMessageContainingAll("s3://absent/", "NoSuchBucket");
    }
  }

  @Test
  @SetSystemProperty(key = "aws.secretAccessKey", value = "wrong-secret-key")
  void namesWrongCredentials() {
    assertThatIOException()
        .isThrownBy(() -> store.createObject("d/key", new byte[1]))
        .withMessageContainingAll("Cannot write to", "SignatureDoesNotMatch")
        .withMessageNotContaining("wrong-secret-key");
  }

  @Test
  void passesTheEncryptionSettings() throws IOException {
    var headers = new CompletableFuture<Headers>();
    HttpServer recorder =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    recorder.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          headers.complete(exchange.getRequestHeaders());
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    recorder.start();
    String url = formatUrl("bucket", recorder.getAddress().getPort()) + "&sseKmsKeyId=alias/ledger";
    try (ObjectStore encrypted = ObjectStore.open(url)) {
      encrypted.createObject("key", new byte[1]);
    } finally {
      recorder.stop(0);
    }

    assertThat(headers.join().getFirst("x-amz-server-side-encryption")).isEqualTo("aws:kms");
    assertThat(headers.join().getFirst("x-amz-server-side-encryption-aws-kms-key-id"))
        .isEqualTo("alias/ledger");
  }

  @Test
  void repeatsAListingWhoseResponseIsIncomplete() throws IOException {
    byte[] listing =
        "<ListBucketResult><Contents><Key>d/a</Key><Size>1</Size></Contents></ListBucketResult>"
            .getBytes(UTF_8);
    var requestCount = new AtomicInteger();
    HttpServer faulty =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    faulty.createContext(
        "/",
        exchange -> {
          int length = requestCount.incrementAndGet() <= 5 ? listing.length / 2 : listing.length;
          exchange.sendResponseHeaders(200, length);
          exchange.getResponseBody().write(listing, 0, length);
          exchange.close();
        });
    faulty.start();
    try (ObjectStore target =
        ObjectStore.open(formatUrl("bucket", faulty.getAddress().getPort()))) {
      assertThat(target.listObjects("d/", ""))
          .containsExactly(new ObjectStore.StoredObject("d/a", 1));
    } finally {
      faulty.stop(0);
    }
  }

  @Test
  void sendsUploadsAboveTheLimitOneAtATime() throws IOException {
    var inFlightCount = new AtomicInteger();
    var maxInFlightCount = new AtomicInteger();
    HttpServer counter =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    counter.setExecutor(Thread::startVirtualThread);
    counter.createContext(
        "/",
        exchange -> {
          maxInFlightCount.accumulateAndGet(inFlightCount.incrementAndGet(), Math::max);
          LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
          exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          inFlightCount.decrementAndGet();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    counter.start();
    byte[] content = new byte[(int) UploadLimiter.INITIAL_LIMIT_BYTES];
    try (ObjectStore target =
        ObjectStore.open(formatUrl("bucket", counter.getAddress().getPort()))) {
      ConcurrentRequests.mapAll(
          target, List.of("a", "b"), 2, key -> target.createObject(key, content));
    } finally {
      counter.stop(0);
    }

    assertThat(maxInFlightCount).hasValue(1);
  }

  private static String formatUrl(String path, int port) {
    return "s3://%s?region=us-east-1&endpoint=http://127.0.0.1:%d".formatted(path, port);
  }
}
