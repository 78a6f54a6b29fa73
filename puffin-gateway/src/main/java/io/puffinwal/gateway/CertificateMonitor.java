package io.puffinwal.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.puffinwal.client.UnavailableException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Ends a connection whose caller's certificate has expired or lost its authority. It first drains
 * the calls, so that accepted appends get their outcomes. Runs on the connection's event loop.
 */
final class CertificateMonitor {
  static final String REFUSAL = "The caller's certificate has expired, or is no longer trusted";

  private final BooleanSupplier isChainValid;
  private final Runnable closeSocket;
  private final Set<CallTracker> calls = new HashSet<>();

  /** 0 while the certificate is valid. */
  private int drainSeconds;

  CertificateMonitor(Channel channel, BooleanSupplier isChainValid, Runnable closeSocket) {
    this.isChainValid = isChainValid;
    this.closeSocket = closeSocket;
    var timer = channel.eventLoop().scheduleWithFixedDelay(this::checkChain, 1, 1, SECONDS);
    var _ = channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  /** Returns false if the call must be refused. */
  boolean tryAddCall(CallTracker call) {
    if (drainSeconds > 0 || !isChainValid.getAsBoolean()) {
      return false;
    }
    calls.add(call);
    var _ = call.getTermination().thenRun(() -> calls.remove(call));
    return true;
  }

  private void checkChain() {
    if (drainSeconds == 0) {
      if (isChainValid.getAsBoolean()) {
        return;
      }
      var cause = new UnavailableException(REFUSAL);
      for (CallTracker call : List.copyOf(calls)) {
        call.executeTask(() -> call.drainCall(cause));
      }
    } else if (calls.isEmpty() || drainSeconds >= GatewayServer.DRAIN_TIMEOUT_SECONDS) {
      closeSocket.run();
    }
    drainSeconds++;
  }
}
