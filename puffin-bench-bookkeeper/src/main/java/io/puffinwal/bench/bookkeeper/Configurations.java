package io.puffinwal.bench.bookkeeper;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;

/** Builds BookKeeper configurations from the tuned properties and command-line overrides. */
final class Configurations {
  private Configurations() {}

  static ServerConfiguration createServerConfiguration(
      InetSocketAddress zooKeeper, Map<String, String> overrides) throws IOException {
    var configuration = new ServerConfiguration();
    loadProperties(configuration, "bookie.properties", zooKeeper, overrides);
    return configuration;
  }

  static ClientConfiguration createClientConfiguration(
      InetSocketAddress zooKeeper, Map<String, String> overrides) throws IOException {
    var configuration =
        new ClientConfiguration().setEnsemblePlacementPolicy(OnePerZonePolicy.class);
    loadProperties(configuration, "client.properties", zooKeeper, overrides);
    return configuration;
  }

  static String formatAddress(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }

  private static void loadProperties(
      AbstractConfiguration<?> configuration,
      String resourceName,
      InetSocketAddress zooKeeper,
      Map<String, String> overrides)
      throws IOException {
    var properties = new Properties();
    try (InputStream input =
        Objects.requireNonNull(Configurations.class.getResourceAsStream(resourceName))) {
      properties.load(input);
    }
    properties.putAll(overrides);
    configuration.setMetadataServiceUri(
        "zk+hierarchical://" + formatAddress(zooKeeper) + "/ledgers");
    properties.forEach((key, value) -> configuration.setProperty((String) key, value));
  }
}
