package io.puffinwal.gateway;

import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextServerCredentials;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;

/**
 * Mutual TLS towards callers. A caller needs a certificate that {@code trustManager} accepts, with
 * one of {@code allowedPrincipals}.
 */
public record CallerAccess(
    KeyManager keyManager,
    TrustManager trustManager,
    Set<String> allowedPrincipals,
    PrincipalReader principalReader,
    ChainValidator chainValidator)
    implements ServerInterceptor {

  /** Extracts the principal from the peer's certificate. */
  @FunctionalInterface
  public interface PrincipalReader {
    String getPrincipal(SSLSession session) throws SSLPeerUnverifiedException;
  }

  /** Checks the peer's chain after the handshake, which checks none in a resumed session. */
  @FunctionalInterface
  public interface ChainValidator {
    /** Returns a cheap test of whether the chain is valid and trusted at the time of the test. */
    BooleanSupplier createTest(SSLSession session) throws SSLPeerUnverifiedException;
  }

  public CallerAccess {
    allowedPrincipals = Set.copyOf(allowedPrincipals);
  }

  ServerCredentials createCredentials() throws SSLException {
    return NettySslContextServerCredentials.create(
        GrpcSslContexts.configure(SslContextBuilder.forServer(keyManager))
            .trustManager(trustManager)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols("TLSv1.3")
            .build());
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    Status refusal;
    try {
      String principal = principalReader.getPrincipal(Objects.requireNonNull(session));
      CallTracker tracker = CallTracker.getCurrentTracker();
      if (!allowedPrincipals.contains(principal)) {
        refusal =
            Status.PERMISSION_DENIED.withDescription(
                "The gateway does not list this caller: principal=" + principal);
      } else if (tracker
          .getConnection()
          .getCertificateMonitor(chainValidator, session)
          .tryAddCall(tracker)) {
        return next.startCall(call, headers);
      } else {
        refusal = Status.UNAUTHENTICATED.withDescription(CertificateMonitor.REFUSAL);
      }
    } catch (SSLPeerUnverifiedException e) {
      refusal = Status.UNAUTHENTICATED.withDescription(e.getMessage());
    }
    return new CallerRefusal(refusal).interceptCall(call, headers, next);
  }
}
