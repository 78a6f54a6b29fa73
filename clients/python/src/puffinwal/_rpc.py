"""The gateway's methods, and the conversion of their failures."""

from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

import grpc

from puffinwal import errors
from puffinwal import gateway_pb2 as pb
from puffinwal._futures import check_may_block, transform_future

T = TypeVar("T")

# Returns the exception for a failure.
FailureDecoder = Callable[[pb.Failure], Exception]

_ERROR_TYPES: dict[int, type[Exception]] = {
    pb.Failure.INVALID_ARGUMENT: ValueError,
    pb.Failure.REQUEST_REFUSED: errors.RequestRefusedError,
    pb.Failure.LOG_NOT_FOUND: errors.LogNotFoundError,
    pb.Failure.OUTCOME_EXPIRED: errors.OutcomeExpiredError,
    pb.Failure.CLOSED: errors.ClosedError,
    pb.Failure.QUEUE_FULL: errors.QueueFullError,
    pb.Failure.STORAGE_FULL: errors.StorageFullError,
    pb.Failure.CONSUMER_NOT_FOUND: errors.ConsumerNotFoundError,
    pb.Failure.CONSUMER_EXPIRED: errors.ConsumerExpiredError,
}


def decode_failure(failure: pb.Failure) -> Exception:
    match failure.code:
        case pb.Failure.FENCED:
            return errors.FencedError(failure.message, failure.fencing_epoch)
        case pb.Failure.TRUNCATED:
            return errors.TruncatedError(failure.message, failure.start_sequence)
        case pb.Failure.QUOTA_EXCEEDED:
            return errors.QuotaExceededError(failure.message, failure.log_prefix)
    return _ERROR_TYPES.get(failure.code, errors.UnavailableError)(failure.message)


class Connection:
    """A channel to one gateway. Thread-safe."""

    def __init__(self, channel: grpc.Channel, uses_tls: bool) -> None:
        self._uses_tls = uses_tls
        self._channel = channel
        self._is_closed = False

    def start_call(self, method_name: str, request: Any) -> Any:
        """Starts a method of gateway.proto. `request` is an iterator if the method takes a stream."""
        self.check_open()
        method = pb.DESCRIPTOR.services_by_name["Gateway"].methods_by_name[method_name]
        arguments = (
            f"/{method.containing_service.full_name}/{method_name}",
            getattr(pb, method.input_type.name).SerializeToString,
            getattr(pb, method.output_type.name).FromString,
        )
        if method.client_streaming:
            return self._channel.stream_stream(*arguments)(request)
        if method.server_streaming:
            return self._channel.unary_stream(*arguments)(request)
        return self._channel.unary_unary(*arguments).future(request)

    def call_unary(
        self, method_name: str, request: Any, decode: Callable[[Any], T], decoder: FailureDecoder = decode_failure
    ) -> Future[T]:
        def get_response(call: Any) -> T:
            try:
                return decode(call.result())
            except grpc.RpcError as error:
                raise self.decode_status(error, decoder) from None

        return transform_future(self.start_call(method_name, request), get_response)

    def call_list(self, method_name: str, request: Any) -> list[Any]:
        """Returns all responses of a method that streams them."""
        check_may_block()
        try:
            return list(self.start_call(method_name, request))
        except grpc.RpcError as error:
            raise self.decode_status(error) from None

    def decode_status(self, error: grpc.RpcError, decoder: FailureDecoder = decode_failure) -> Exception:
        if self._is_closed:
            return errors.ClosedError("Client is closed")
        metadata: Any = error.trailing_metadata() or ()
        for key, value in metadata:
            if key == "puffin-failure-bin":
                return decoder(pb.Failure.FromString(value))
        message = f"The call to the gateway failed: status={error.code().name} details={error.details()}"
        if error.code() in (grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNAUTHENTICATED):
            return errors.RequestRefusedError(message)
        # gRPC reports a refused certificate only as a failure to decrypt, or as a closed socket.
        if self._uses_tls and error.code() == grpc.StatusCode.UNAVAILABLE:
            message += ". If the gateway is running, check that its --listen-ca has issued this client's certificate."
        return errors.UnavailableError(message)

    def check_open(self) -> None:
        if self._is_closed:
            raise errors.ClosedError("Client is closed")

    def close(self) -> None:
        self._is_closed = True
        self._channel.close()
