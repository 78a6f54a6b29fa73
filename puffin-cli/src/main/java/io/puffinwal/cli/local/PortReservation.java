package io.puffinwal.cli.local;

import io.puffinwal.console.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Consecutive loopback ports that no other local cluster selects while this object is open, even if
 * nothing listens on them yet. It holds the same port numbers on another loopback address.
 */
public final class PortReservation implements AutoCloseable {
  private static final InetAddress SERVER_ADDRESS =
      InetAddress.ofLiteral(LocalLayout.LOOPBACK_HOST);
  private static final InetAddress RESERVATION_ADDRESS = InetAddress.ofLiteral("127.0.0.254");

  // Below Linux's ephemeral range, so that no outgoing connection takes a stopped node's port.
  private static final int MIN_BASE_PORT = 20_000;
  private static final int MAX_BASE_PORT = 31_000;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private final int basePort;
  private final List<ServerSocket> sockets = new ArrayList<>();

  private PortReservation(int basePort) {
    this.basePort = basePort;
  }

  /**
   * Reserves {@code portCount} ports from {@code basePort}, or a random range if that is 0. An
   * explicit range may already be reserved, as by a caller that keeps it across restarts.
   *
   * @throws CommandException if a port is in use
   */
  public static PortReservation reserveRange(int basePort, int portCount) {
    return basePort == 0
        ? reserveRandomRange(portCount)
        : reservePorts(basePort, portCount, /* isExclusive= */ false);
  }

  private static PortReservation reservePorts(int basePort, int portCount, boolean isExclusive) {
    var reservation = new PortReservation(basePort);
    for (int port = basePort; port < basePort + portCount; port++) {
      try {
        reservation.reservePort(port, isExclusive);
        new ServerSocket(port, 1, SERVER_ADDRESS).close();
      } catch (IOException e) {
        reservation.close();
        throw new CommandException(
            "port %d of the range %d-%d is not available: %s. Choose another --base-port."
                .formatted(port, basePort, basePort + portCount - 1, e.getMessage()));
      }
    }
    return reservation;
  }

  private void reservePort(int port, boolean isExclusive) throws IOException {
    try {
      sockets.add(new ServerSocket(port, 1, RESERVATION_ADDRESS));
    } catch (BindException e) {
      if (isExclusive) {
        throw e;
      }
    }
  }

  public int getBasePort() {
    return basePort;
  }

  @Override
  public void close() {
    for (ServerSocket socket : sockets) {
      try {
        socket.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static PortReservation reserveRandomRange(int portCount) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        int basePort = ThreadLocalRandom.current().nextInt(MIN_BASE_PORT, MAX_BASE_PORT);
        return reservePorts(basePort, portCount, /* isExclusive= */ true);
      } catch (CommandException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }
}
