package io.puffinwal.protocol.message;

/**
 * Names the version of a node's confirmed cluster state (R23), or 0 if it has none. Also sent
 * unasked after the handshake, and on append connections whenever it changes.
 *
 * @param historyNumber R26: that of the state. Only the unasked notices and the answers to a {@link
 *     Ping} set it
 */
public record StateNotice(@Field(1) long version, @Field(2) long historyNumber) implements Message {
  public StateNotice(long version) {
    this(version, 0);
  }
}
