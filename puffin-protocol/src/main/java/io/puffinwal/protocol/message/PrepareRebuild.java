package io.puffinwal.protocol.message;

/**
 * Like {@link GetNodeMetadata}. The node also promises, durably, to accept no later cluster state
 * that precedes the rebuild.
 *
 * @param version that of the rebuilt state. If the node cannot promise that version, its promise
 *     ends once a new read of the metadata store yields an acceptable state
 */
public record PrepareRebuild(@Field(1) long version) implements Message {}
