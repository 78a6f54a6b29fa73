package io.puffinwal.gateway;

import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.TlsServerCredentials;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.KeyManager;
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
    PrincipalReader principalReader)
    implements ServerInterceptor {

  /** Extracts the principal from the peer's certificate. */
  @FunctionalInterface
  public interface PrincipalReader {
    String getPrincipal(SSLSession session) throws SSLPeerUnverifiedException;
  }

  public CallerAccess {
    allowedPrincipals = Set.copyOf(allowedPrincipals);
  }

  ServerCredentials createCredentials() {
    return TlsServerCredentials.newBuilder()
        .keyManager(keyManager)
        .trustManager(trustManager)
        .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
        .build();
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
      if (allowedPrincipals.contains(principal)) {
        return next.startCall(call, headers);
      }
      refusal =
          Status.PERMISSION_DENIED.withDescription(
              "The gateway does not list this caller: principal=" + principal);
    } catch (SSLPeerUnverifiedException e) {
      refusal = Status.UNAUTHENTICATED.withDescription(e.getMessage());
    }
    call.close(refusal, new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
