package io.puffinwal.cli.zookeeper;

import io.puffinwal.console.UnitConverters;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;

/** One ZooKeeper server. It uses {@link #PORT_COUNT} consecutive ports, from {@code clientPort}. */
public record EnsembleMember(int id, String host, int clientPort) {
  /** The client, quorum and leader election ports. */
  public static final int PORT_COUNT = 3;

  private static final int MAX_ID = 254;
  private static final int MAX_CLIENT_PORT = 65536 - PORT_COUNT;
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,3})=(\\S+):(\\d{1,5})");

  public EnsembleMember {
    if (id < 1 || id > MAX_ID || clientPort < 1 || clientPort > MAX_CLIENT_PORT) {
      throw new IllegalArgumentException(
          "invalid member id=%d port=%d: expected id 1..%d and port 1..%d"
              .formatted(id, clientPort, MAX_ID, MAX_CLIENT_PORT));
    }
  }

  static final class Converter implements ITypeConverter<EnsembleMember> {
    @Override
    public EnsembleMember convert(String text) {
      return UnitConverters.parseValue(text, EnsembleMember::parseMember);
    }
  }

  private static EnsembleMember parseMember(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "invalid member '%s': expected ID=HOST:PORT, such as 1=zk-a:2181".formatted(text));
    }
    return new EnsembleMember(
        Integer.parseInt(matcher.group(1)), matcher.group(2), Integer.parseInt(matcher.group(3)));
  }

  /** Returns the value of ZooKeeper's {@code server.<id>} property. */
  String formatQuorumAddress() {
    return "%s:%d:%d".formatted(host, clientPort + 1, clientPort + 2);
  }

  /** Returns the syntax of the {@code --ensemble} flag. */
  @Override
  public String toString() {
    return id + "=" + host + ":" + clientPort;
  }
}
