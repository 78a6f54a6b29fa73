package io.puffinwal.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The caller's side of a call. It receives a response only when the test takes one. */
class TestStream<RequestT, ResponseT> {
  final ClientCall<RequestT, ResponseT> call;

  private final BlockingQueue<ResponseT> responses = new LinkedBlockingQueue<>();
  private final CompletableFuture<Status> status = new CompletableFuture<>();

  TestStream(Channel channel, MethodDescriptor<RequestT, ResponseT> method) {
    call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(ResponseT response) {
            responses.add(response);
          }

          @Override
          public void onClose(Status finalStatus, Metadata trailers) {
            status.complete(finalStatus);
          }
        },
        new Metadata());
  }

  ResponseT takeResponse() throws InterruptedException {
    call.request(1);
    ResponseT response = responses.poll(60, TimeUnit.SECONDS);
    assertThat(response).as("next response; status=%s", status.getNow(null)).isNotNull();
    return response;
  }

  /** Discards the remaining responses. */
  Status waitForStatus() throws Exception {
    call.request(Integer.MAX_VALUE);
    return status.get(60, TimeUnit.SECONDS);
  }
}
