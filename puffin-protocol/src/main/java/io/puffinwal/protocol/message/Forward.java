package io.puffinwal.protocol.message;

/**
 * Asks a node to pass {@code request} to {@code nodeId}, another node of its zone. It relays that
 * node's response, or answers with a {@link ForwardFailure}. Sent from feature level 6 on.
 */
public record Forward(@Field(1) String nodeId, @Field(2) EncodedRequest request)
    implements Message {}
