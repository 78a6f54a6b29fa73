package io.puffinwal.gateway;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.puffinwal.gateway.v1.GatewayGrpc;
import java.io.InputStream;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Refuses a call while too many of its kind are running, and connects the others to their {@link
 * CallTracker}. A cancelled call counts until its operations have ended. Thread-safe.
 */
final class CallLimiter implements ServerInterceptor {
  static final int MAX_UNARY_CALL_COUNT = 16_384;

  /**
   * Defers parsing until after the interceptor, because gRPC would answer a failure with UNKNOWN.
   */
  static final MethodDescriptor.Marshaller<InputStream> UNPARSED =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(InputStream message) {
          return message;
        }

        @Override
        public InputStream parse(InputStream message) {
          return message;
        }
      };

  final Budget unaryBudget = new Budget("maxUnaryCallCount", MAX_UNARY_CALL_COUNT);
  final Budget streamBudget;
  final Budget readBudget;
  final Budget consumerBudget;

  private final Set<CallTracker> trackers = ConcurrentHashMap.newKeySet();

  CallLimiter(GatewayLimits limits) {
    streamBudget = new Budget("maxStreamCount", limits.maxStreamCount());
    readBudget = new Budget("maxReadCount", limits.maxReadCount());
    consumerBudget = new Budget("maxConsumerCount", limits.maxConsumerCount());
  }

  ServerServiceDefinition limitService(ServerServiceDefinition service) {
    return ServerInterceptors.intercept(
        ServerInterceptors.useMarshalledMessages(service, UNPARSED), this);
  }

  Set<CallTracker> listRunningCalls() {
    return Set.copyOf(trackers);
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    CallTracker tracker = CallTracker.getCurrentTracker();
    var trackedCall = new TrackedCall<>(call, tracker);
    Budget budget = selectBudget(call.getMethodDescriptor());
    try {
      budget.acquireAmount(1);
    } catch (Failures.LimitException e) {
      trackedCall.failCall(e);
      return new ServerCall.Listener<>() {};
    }
    tracker.setTransport(trackedCall);
    trackers.add(tracker);
    var _ =
        tracker
            .getTermination()
            .thenRun(
                () -> {
                  trackers.remove(tracker);
                  budget.releaseAmount(1);
                });
    return trackedCall.startHandler(next, headers);
  }

  private Budget selectBudget(MethodDescriptor<?, ?> method) {
    String name = method.getFullMethodName();
    if (name.equals(GatewayGrpc.getReadRecordsMethod().getFullMethodName())) {
      return readBudget;
    }
    if (name.equals(GatewayGrpc.getConsumeMethod().getFullMethodName())) {
      return consumerBudget;
    }
    return method.getType() == MethodType.UNARY ? unaryBudget : streamBudget;
  }
}
