"""The gateway's methods, and the conversion of their failures."""

from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from typing import Any, TypeVar

import grpc

from puffinwal import errors
from puffinwal import gateway_pb2 as pb
from puffinwal._channels import ChannelSet, TlsFiles
from puffinwal._futures import ClientFuture, check_may_block, transform_future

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

    def __init__(self, address: str, tls_files: TlsFiles | None) -> None:
        self._uses_tls = tls_files is not None
        self._channels = ChannelSet(address, tls_files)

    def start_call(self, method_name: str, request: Any, handle_abort: Callable[[], object] = lambda: None) -> Any:
        """Starts a method of gateway.proto. `request` is an iterator if the method takes a stream."""
        method = pb.DESCRIPTOR.services_by_name["Gateway"].methods_by_name[method_name]
        arguments = (
            f"/{method.containing_service.full_name}/{method_name}",
            getattr(pb, method.input_type.name).SerializeToString,
            getattr(pb, method.output_type.name).FromString,
        )

        def start_method(channel: grpc.Channel) -> Any:
            if method.client_streaming:
                return channel.stream_stream(*arguments)(request)
            if method.server_streaming:
                return channel.unary_stream(*arguments)(request)
            return channel.unary_unary(*arguments).future(request)

        self.check_open()
        return self._channels.start_call(start_method, handle_abort)

    def is_current(self, call: object) -> bool:
        """Returns False if a new call would use another connection than `call`."""
        self.check_open()
        return self._channels.is_current(call)

    def call_unary(
        self, method_name: str, request: Any, decode: Callable[[Any], T], decoder: FailureDecoder = decode_failure
    ) -> Future[T]:
        def end_call(call: Any = None) -> None:
            with suppress(InvalidStateError):  # It has been aborted, or has ended before that.
                ended_call.set_result(call)

        def get_response(ended: Future[Any]) -> T:
            call = ended.result()
            if call is None or call.cancelled():
                raise self._create_abort_error()
            try:
                return decode(call.result())
            except grpc.RpcError as error:
                raise self.decode_status(error, decoder) from None

        ended_call: Future[Any] = ClientFuture()
        response = transform_future(ended_call, get_response)
        self.start_call(method_name, request, end_call).add_done_callback(end_call)
        return response

    def call_list(self, method_name: str, request: Any) -> list[Any]:
        """Returns all responses of a method that streams them."""
        check_may_block()
        try:
            return list(self.start_call(method_name, request))
        except grpc.RpcError as error:
            raise self.decode_status(error) from None

    def decode_status(self, error: grpc.RpcError, decoder: FailureDecoder = decode_failure) -> Exception:
        if self._channels.is_closed or error.cancelled():
            return self._create_abort_error()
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
        self._channels.check_open()

    def _create_abort_error(self) -> Exception:
        if self._channels.is_closed:
            return errors.ClosedError("Client is closed")
        return errors.UnavailableError("The gateway has not answered for 20 s")

    def close(self) -> None:
        self._channels.close()
