package io.puffinwal.protocol.message;

/** Tells a node that another node's acknowledgements trail the quorum's. Has no response. */
public record ReportSlowNode(@Field(1) String nodeId, @Field(2) int lagMillis) implements Message {}
