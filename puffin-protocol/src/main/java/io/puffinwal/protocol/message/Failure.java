package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/** Refuses a request, or with request id 0 the connection, which the node then closes. */
public record Failure(Code code, String description) implements Message {
  /** The cause of a failure. */
  public enum Code {
    INVALID_REQUEST,
    UNSUPPORTED_VERSION,
    /**
     * The connection reached another cluster or node than the intended one, or a server that
     * refused it without confirming its identity.
     */
    WRONG_IDENTITY,
    PERMISSION_DENIED,
    /** Temporary; a request that was sent may or may not have been executed. */
    UNAVAILABLE,
    /** TLS could not authenticate the server, whose address may be stale. Never sent by a node. */
    UNVERIFIED_PEER
  }

  /** Nodes of every release start the description with it, so it is part of the protocol. */
  private static final String REQUEST_LIMIT_PREFIX = "Too many queued reads and subscriptions: ";

  /** Starts the description of an eviction at the connection limit, in every release. */
  public static final String CONNECTION_LIMIT_PREFIX = "Too many connections: ";

  /** Starts the description of {@link #ofHelloRefusal}, so it is part of the protocol. */
  private static final String HELLO_REFUSAL_PREFIX = "Handshake refused. ";

  /** Refuses a {@link Hello} whose cluster id and node id match the refusing node. */
  public static Failure ofHelloRefusal(Code code, String details) {
    return new Failure(code, HELLO_REFUSAL_PREFIX + details);
  }

  public boolean isHelloRefusal() {
    return description.startsWith(HELLO_REFUSAL_PREFIX);
  }

  /** Returns true if this failure says nothing about the intended node, except its address. */
  public boolean isFromUnidentifiedPeer() {
    return code == Code.WRONG_IDENTITY || code == Code.UNVERIFIED_PEER;
  }

  /** Refuses a request because the node's limit on queued reads and subscriptions is reached. */
  public static Failure ofRequestLimit(String details) {
    return ofUnavailable(REQUEST_LIMIT_PREFIX + details);
  }

  public boolean isRequestLimit() {
    return description.startsWith(REQUEST_LIMIT_PREFIX);
  }

  public boolean isConnectionLimit() {
    return description.startsWith(CONNECTION_LIMIT_PREFIX);
  }

  public static Failure ofUnavailable(String description) {
    return new Failure(Code.UNAVAILABLE, description);
  }

  static Failure decode(ByteBuf in) {
    return new Failure(Wire.readEnum(in, Code.values()), Wire.readString(in));
  }

  void encode(ByteBuf out) {
    Wire.writeEnum(out, code);
    Wire.writeString(out, description);
  }
}
