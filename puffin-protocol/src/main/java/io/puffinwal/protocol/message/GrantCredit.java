package io.puffinwal.protocol.message;

/**
 * Adds credit to the subscription with this request id, and renews its confirmed tombstone
 * generation.
 */
public record GrantCredit(@Field(1) int creditBytes, @Field(2) long confirmedTombstoneGeneration)
    implements Message {}
