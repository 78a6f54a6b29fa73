package io.puffinwal.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;

/**
 * The training run of the class archive that {@code bin/puffin} creates. It runs typical commands
 * against a listener of its own that never answers, which loads the classes that dominate a short
 * command's run time.
 */
final class StartupTraining {
  private static final List<String> COMMANDS =
      List.of("log read training", "log append training", "cluster health --output json");

  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    InetAddress address = InetAddress.ofLiteral("127.0.0.1");
    for (String command : COMMANDS) {
      try (var listener = new ServerSocket(0, 0, address)) {
        String flags = " --timeout 100ms --endpoints 127.0.0.1:" + listener.getLocalPort();
        String[] words = (command + flags).split(" ", -1);
        PuffinCommand.createCommandLine(words).execute(words);
      }
    }
    System.exit(0);
  }
}
