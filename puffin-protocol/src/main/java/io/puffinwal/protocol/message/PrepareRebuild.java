package io.puffinwal.protocol.message;

/**
 * Like {@link GetNodeMetadata}. The node also promises to accept no later cluster state until a new
 * read of the metadata store yields an acceptable one.
 */
public record PrepareRebuild() implements Message {}
