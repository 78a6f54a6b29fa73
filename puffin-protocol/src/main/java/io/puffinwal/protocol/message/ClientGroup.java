package io.puffinwal.protocol.message;

import io.puffinwal.protocol.cluster.Release;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The connections that one node has from the clients of one principal and release.
 *
 * @param principal empty on plaintext connections
 * @param host the host of one of those clients
 */
public record ClientGroup(
    @Field(1) String principal,
    @Field(2) Release release,
    @Field(3) String host,
    @Field(4) int connectionCount) {
  /** Returns a new map with the total connection count of each version. */
  public static SortedMap<String, Integer> countByVersion(List<ClientGroup> groups) {
    SortedMap<String, Integer> counts = new TreeMap<>();
    groups.forEach(
        group -> counts.merge(group.release.version(), group.connectionCount, Integer::sum));
    return counts;
  }
}
