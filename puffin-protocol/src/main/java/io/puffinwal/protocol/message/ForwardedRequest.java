package io.puffinwal.protocol.message;

/**
 * The request of a {@link Forward}, with the caller's identity as the forwarder has authenticated
 * it. The receiver executes it with that caller's rights.
 *
 * @param hasPrincipal false if the caller's connection is plaintext
 * @param isPeer whether the caller has identified itself as a node
 */
public record ForwardedRequest(
    @Field(1) boolean hasPrincipal,
    @Field(2) String principal,
    @Field(3) String host,
    @Field(4) boolean isPeer,
    @Field(5) EncodedRequest request)
    implements Message {}
