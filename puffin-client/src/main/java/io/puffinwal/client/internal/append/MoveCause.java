package io.puffinwal.client.internal.append;

/** Why a stream offers its logs a move to another partition (R11). */
public enum MoveCause {
  /** The placement prefers another partition, and commits are fast. */
  PLACEMENT,

  /** The placement prefers another partition, and a commit takes longer than a roll. */
  SLOW_QUORUM,

  /** No quorum answers on the append connections, but one answers calls, which can be forwarded. */
  UNREACHABLE_QUORUM
}
