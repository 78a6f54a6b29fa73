package io.puffinwal.protocol.message;

import java.util.List;

/**
 * A responsive connection of a client whose release cannot declare {@link
 * DeclareLoad#unreachableNodeIds}.
 *
 * @param writerIds the latest stream and lease set of each partition on this connection
 */
public record LegacyClient(@Field(1) String host, @Field(2) List<WriterId> writerIds) {
  /**
   * A random id that a writer sends to all voters of {@code partition}.
   *
   * @param isRecent true if it was sent so recently that the client may have an open log there
   */
  public record WriterId(
      @Field(1) int partition,
      @Field(value = 2, isFixed = true) long id,
      @Field(3) boolean isRecent) {}
}
