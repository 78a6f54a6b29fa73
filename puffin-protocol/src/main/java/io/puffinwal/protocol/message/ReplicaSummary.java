package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;

/** The state of one replica in a list. */
public record ReplicaSummary(@Field(1) QuorumLogId id, @Field(2) ReplicaState state) {}
