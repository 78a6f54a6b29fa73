package io.puffinwal.cli.local;

import io.puffinwal.console.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds consecutive free ports on loopback. */
final class PortRanges {
  // Below Linux's ephemeral range, so that no outgoing connection takes a stopped node's port.
  private static final int MIN_BASE_PORT = 20_000;
  private static final int MAX_BASE_PORT = 31_000;
  private static final int ATTEMPT_COUNT = 100;

  private PortRanges() {}

  /** Returns the first port of a random free range. */
  static int findFreeRange(int portCount) {
    return ThreadLocalRandom.current()
        .ints(ATTEMPT_COUNT, MIN_BASE_PORT, MAX_BASE_PORT)
        .filter(basePort -> findBoundPort(basePort, portCount).isEmpty())
        .findFirst()
        .orElseThrow(
            () -> new CommandException("found no " + portCount + " free ports; pass --base-port"));
  }

  static void requireFreeRange(int basePort, int portCount) {
    OptionalInt boundPort = findBoundPort(basePort, portCount);
    if (boundPort.isPresent()) {
      throw new CommandException(
          "port %d is not available; the cluster needs ports %d to %d. Choose another --base-port."
              .formatted(boundPort.getAsInt(), basePort, basePort + portCount - 1));
    }
  }

  private static OptionalInt findBoundPort(int basePort, int portCount) {
    return IntStream.range(basePort, basePort + portCount)
        .filter(port -> !canBind(port))
        .findFirst();
  }

  private static boolean canBind(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
