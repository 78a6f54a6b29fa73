package io.puffinwal.backup.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Keeps objects in an S3 bucket. The only condition that it needs is {@code If-None-Match}. */
final class S3Store implements ObjectStore {
  private static final int MAX_CONNECTION_COUNT = 512;
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);

  /** Ends a request that stalls in a write, which the socket's timeout does not cover. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  /** A restore has thousands of requests, and ends with the first that fails. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private static final BackoffStrategy BACKOFF =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(50), Duration.ofSeconds(1));

  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final S3Location location;
  private final PacedHttpClient httpClient;
  private final S3Client client;

  S3Store(S3Location location) throws IOException {
    this.location = location;
    httpClient =
        new PacedHttpClient(
            Apache5HttpClient.builder()
                .maxConnections(MAX_CONNECTION_COUNT)
                .connectionAcquisitionTimeout(STALL_TIMEOUT)
                .socketTimeout(SOCKET_TIMEOUT)
                .build(),
            STALL_TIMEOUT);
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClient(httpClient)
            .overrideConfiguration(settings -> settings.retryStrategy(createRetryStrategy()));
    String endpoint = location.parameters().get(S3Location.ENDPOINT);
    if (endpoint != null) {
      builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
    }
    String region = location.parameters().get(S3Location.REGION);
    if (region != null) {
      builder.region(Region.of(region));
    }
    try {
      client = builder.build();
    } catch (SdkException e) {
      httpClient.close();
      throw translateFailure("create a client for", "", e);
    }
  }

  @Override
  public String getUrl() {
    return "s3://" + location.bucket() + "/" + location.keyPrefix();
  }

  @Override
  public boolean createObject(String key, byte[] content) throws IOException {
    try {
      client.putObject(
          request ->
              request
                  .bucket(location.bucket())
                  .key(location.keyPrefix() + key)
                  .ifNoneMatch("*")
                  .serverSideEncryption(location.parameters().get(S3Location.ENCRYPTION))
                  .ssekmsKeyId(location.parameters().get(S3Location.KMS_KEY_ID)),
          RequestBody.fromContentProvider(
              () -> new ByteArrayInputStream(content), content.length, "application/octet-stream"));
      return true;
    } catch (SdkException e) {
      if (hasStatus(e, PRECONDITION_FAILED)) {
        return false;
      }
      throw translateFailure("write to", key, e);
    }
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws IOException {
    try {
      return client
          .getObjectAsBytes(
              request ->
                  request
                      .bucket(location.bucket())
                      .key(location.keyPrefix() + key)
                      .range("bytes=" + offset + "-" + (offset + length - 1)))
          .asByteArrayUnsafe();
    } catch (NoSuchKeyException e) {
      throw new DamagedObjectException(key, "is missing");
    } catch (SdkException e) {
      if (hasStatus(e, RANGE_NOT_SATISFIABLE)) {
        return new byte[0];
      }
      throw translateFailure("read from", key, e);
    }
  }

  @Override
  public List<StoredObject> listObjects(String directory, String startAfterName)
      throws IOException {
    String prefix = location.keyPrefix() + directory;
    try {
      return client
          .listObjectsV2Paginator(
              request ->
                  request
                      .bucket(location.bucket())
                      .prefix(prefix)
                      .delimiter("/")
                      .startAfter(prefix + startAfterName))
          .contents()
          .stream()
          .map(
              object ->
                  new StoredObject(
                      object.key().substring(location.keyPrefix().length()), object.size()))
          .toList();
    } catch (SdkException e) {
      throw translateFailure("list", directory, e);
    }
  }

  @Override
  public void deleteObject(String key) throws IOException {
    try {
      client.deleteObject(
          request -> request.bucket(location.bucket()).key(location.keyPrefix() + key));
    } catch (SdkException e) {
      throw translateFailure("delete from", key, e);
    }
  }

  @Override
  public void close() {
    client.close();
    httpClient.close();
  }

  /** The SDK's own conditions omit a response that it cannot parse because it is incomplete. */
  private static RetryStrategy createRetryStrategy() {
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .maxAttempts(MAX_ATTEMPT_COUNT)
        .backoffStrategy(BACKOFF)
        .circuitBreakerEnabled(false)
        .retryOnExceptionInstanceOf(SdkClientException.class)
        .build();
  }

  private static boolean hasStatus(SdkException failure, int status) {
    return failure instanceof S3Exception response && response.statusCode() == status;
  }

  private IOException translateFailure(String action, String key, SdkException failure) {
    String errorCode =
        failure instanceof S3Exception response && response.awsErrorDetails() != null
            ? " errorCode=" + response.awsErrorDetails().errorCode()
            : "";
    return new IOException(
        "Cannot %s the store: store=%s key=%s%s. %s"
            .formatted(action, getUrl(), key, errorCode, failure.getMessage()),
        failure);
  }
}
