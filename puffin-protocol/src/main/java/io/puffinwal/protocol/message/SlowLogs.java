package io.puffinwal.protocol.message;

import io.puffinwal.protocol.LogName;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Answers {@link ListSlowLogs}.
 *
 * @param silentHosts the hosts of the writers that have not answered the node
 */
public record SlowLogs(@Field(1) List<Entry> entries, @Field(2) List<String> silentHosts)
    implements Message {
  public static final int MAX_ENTRY_COUNT = 100;

  /** One writer's metrics. The node sets {@code writerPrincipal} and {@code writerHost}. */
  public record Entry(
      @Field(1) LogName name,
      @Field(2) long latencyMicros,
      @Field(3) long pendingAppendCount,
      @Field(4) long pendingBytes,
      @Field(5) String writerPrincipal,
      @Field(6) String writerHost) {}

  /** Returns the slowest entry of each of the {@link #MAX_ENTRY_COUNT} slowest logs, in order. */
  public static List<Entry> selectSlowest(Stream<Entry> entries) {
    Set<LogName> names = new HashSet<>();
    return entries
        .sorted(Comparator.comparingLong(Entry::latencyMicros).reversed())
        .filter(entry -> names.add(entry.name()))
        .limit(MAX_ENTRY_COUNT)
        .toList();
  }
}
