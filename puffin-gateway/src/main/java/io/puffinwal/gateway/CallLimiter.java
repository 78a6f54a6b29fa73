package io.puffinwal.gateway;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.StatusRuntimeException;

/** Refuses a call while too many of its kind are open. Streams do not delay unary calls. */
final class CallLimiter implements ServerInterceptor {
  private final Budget unaryBudget = new Budget("maxUnaryCallCount", 16_384);
  private final Budget streamBudget;

  CallLimiter(int maxStreamCount) {
    streamBudget = new Budget("maxStreamCount", maxStreamCount);
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    Budget budget =
        call.getMethodDescriptor().getType() == MethodType.UNARY ? unaryBudget : streamBudget;
    try {
      budget.acquireAmount(1);
    } catch (Failures.LimitException e) {
      StatusRuntimeException status = Failures.encodeStatus(e);
      call.close(status.getStatus(), status.getTrailers());
      return new ServerCall.Listener<>() {};
    }
    // gRPC cancels a call's context when the call ends in any way.
    Context.current().addListener(_ -> budget.releaseAmount(1), MoreExecutors.directExecutor());
    return next.startCall(call, headers);
  }
}
