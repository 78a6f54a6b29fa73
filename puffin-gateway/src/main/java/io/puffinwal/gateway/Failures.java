package io.puffinwal.gateway;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.QueueFullException;
import io.puffinwal.client.QuotaExceededException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.gateway.v1.Failure;
import io.puffinwal.gateway.v1.Failure.Code;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts the client's exceptions to {@link Failure} messages and gRPC statuses. */
final class Failures {
  static final Metadata.Key<Failure> TRAILER_KEY =
      Metadata.Key.of(
          "puffin-failure-bin", ProtoUtils.metadataMarshaller(Failure.getDefaultInstance()));

  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

  /** A message can quote the caller's input, and clients limit trailers to 8 KiB. */
  private static final int MAX_MESSAGE_LENGTH = 512;

  private Failures() {}

  /** A limit of the gateway itself is reached. */
  static final class LimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LimitException(String message) {
      super(message);
    }
  }

  /** Returns the future of {@code operation}, or a failed one if it throws. */
  static <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
    try {
      return operation.get();
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  static Failure encodeFailure(Throwable exception) {
    if (exception instanceof CompletionException && exception.getCause() != null) {
      return encodeFailure(exception.getCause());
    }
    String message = Objects.requireNonNullElse(exception.getMessage(), exception.toString());
    Failure.Builder failure =
        Failure.newBuilder()
            .setMessage(message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    switch (exception) {
      case IllegalArgumentException _ -> failure.setCode(Code.INVALID_ARGUMENT);
      case FencedException e -> failure.setCode(Code.FENCED).setFencingEpoch(e.getFencingEpoch());
      case UnavailableException _ -> failure.setCode(Code.UNAVAILABLE);
      case RequestRefusedException _ -> failure.setCode(Code.REQUEST_REFUSED);
      case LogNotFoundException _ -> failure.setCode(Code.LOG_NOT_FOUND);
      case TruncatedException e ->
          failure.setCode(Code.TRUNCATED).setStartSequence(e.getStartSequence());
      case OutcomeUnknownException _ -> failure.setCode(Code.OUTCOME_UNKNOWN);
      case OutcomeExpiredException _ -> failure.setCode(Code.OUTCOME_EXPIRED);
      case ClosedException _ -> failure.setCode(Code.CLOSED);
      case QueueFullException _, LimitException _ -> failure.setCode(Code.QUEUE_FULL);
      case QuotaExceededException e ->
          failure.setCode(Code.QUOTA_EXCEEDED).setLogPrefix(e.getLogPrefix());
      case StorageFullException _ -> failure.setCode(Code.STORAGE_FULL);
      case ConsumerExpiredException _ -> failure.setCode(Code.CONSUMER_EXPIRED);
      case ConsumerNotFoundException _ -> failure.setCode(Code.CONSUMER_NOT_FOUND);
      default -> LOG.error("A call failed with an unexpected exception", exception);
    }
    return failure.build();
  }

  static StatusRuntimeException encodeStatus(Throwable exception) {
    Failure failure = encodeFailure(exception);
    var trailers = new Metadata();
    trailers.put(TRAILER_KEY, failure);
    return selectStatus(failure.getCode())
        .withDescription(failure.getMessage())
        .asRuntimeException(trailers);
  }

  private static Status selectStatus(Code code) {
    return switch (code) {
      case INVALID_ARGUMENT -> Status.INVALID_ARGUMENT;
      case FENCED, CLOSED -> Status.ABORTED;
      case UNAVAILABLE -> Status.UNAVAILABLE;
      case REQUEST_REFUSED -> Status.PERMISSION_DENIED;
      case LOG_NOT_FOUND, CONSUMER_NOT_FOUND -> Status.NOT_FOUND;
      case TRUNCATED -> Status.OUT_OF_RANGE;
      case OUTCOME_UNKNOWN, OUTCOME_EXPIRED, CONSUMER_EXPIRED -> Status.FAILED_PRECONDITION;
      case QUEUE_FULL, STORAGE_FULL, QUOTA_EXCEEDED -> Status.RESOURCE_EXHAUSTED;
      case CODE_UNSPECIFIED, UNRECOGNIZED -> Status.INTERNAL;
    };
  }
}
