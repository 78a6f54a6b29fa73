package io.puffinwal.cli.fault;

import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.Polling;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * A process of {@code verify faults} that exhausts one resource of its local cluster, and then
 * pauses itself with its connections open.
 */
@Command(name = "faulty-client", hidden = true)
final class FaultyClientCommand implements Callable<Integer> {
  /** The name prefix of the logs that this client creates. */
  static final String LOG_PREFIX = "verify/faulty-client/";

  private static final int LOG_COUNT = 16;
  private static final int READER_COUNT = 250;
  private static final int CONNECTIONS_PER_NODE = 500;
  private static final int STALL_TIMEOUT_SECONDS = 15;

  @Mixin private ClientOptions clientOptions;
  @Parameters private FaultKind kind;

  /** Keeps the garbage collector from closing the sockets. */
  private final List<Socket> leakedSockets = new ArrayList<>();

  private final byte[] payload = new byte[LogWriter.MAX_PAYLOAD_BYTES];

  @Override
  public Integer call() throws IOException, InterruptedException {
    switch (kind) {
      case FILL_DISKS -> fillDisks();
      case STALL_READS -> startReads();
      case LEAK_CONNECTIONS -> leakConnections();
      default -> throw new IllegalArgumentException("Not a client fault: kind=" + kind);
    }
    Signals.pauseProcess(ProcessHandle.current().pid());
    return ExitCodes.SUCCESS;
  }

  private void fillDisks() {
    List<LogWriter> writers = openWriters();
    Polling.waitUntil(
        () -> {
          writers.forEach(this::offerRecord);
          return writers.stream().filter(LogWriter::isStorageFull).count() > LOG_COUNT / 2;
        },
        Polling.UNBOUNDED);
  }

  private void offerRecord(LogWriter writer) {
    try {
      var _ = writer.appendRecord(payload);
    } catch (BackpressureException _) {
      // The next iteration offers the record again.
    }
  }

  private void startReads() throws InterruptedException {
    var stalledClients = new CountDownLatch(READER_COUNT);
    List<LogWriter> writers = openWriters();
    writers.forEach(writer -> writer.appendRecord(payload).join());
    for (PuffinClient client : connectClients()) {
      for (LogWriter writer : writers) {
        // The first response blocks the client's I/O thread, so it never reads the other ones.
        var _ =
            client
                .openReader(writer.getName())
                .readRecords(0, 1, payload.length)
                .thenRun(
                    () -> {
                      stalledClients.countDown();
                      Polling.waitUntil(() -> false, Polling.UNBOUNDED);
                    });
      }
    }
    // A node may refuse or delay the reads of some clients.
    var _ = stalledClients.await(STALL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Leaks both established sessions and connections that never send a byte. */
  private void leakConnections() throws IOException {
    connectClients();
    for (String endpoint : clientOptions.getEndpoints().split(",", -1)) {
      URI address = URI.create("tcp://" + endpoint);
      for (int index = 0; index < CONNECTIONS_PER_NODE; index++) {
        leakedSockets.add(new Socket(address.getHost(), address.getPort()));
      }
    }
  }

  private List<LogWriter> openWriters() {
    PuffinClient client =
        clientOptions.createClientBuilder().setPlacementPolicy(PlacementPolicy.HASH).build();
    return IntStream.range(0, LOG_COUNT)
        .mapToObj(index -> client.openWriter(LOG_PREFIX + index).join())
        .toList();
  }

  private List<PuffinClient> connectClients() {
    List<PuffinClient> clients = new ArrayList<>();
    for (int index = 0; index < READER_COUNT; index++) {
      clients.add(clientOptions.createClientBuilder().build());
      // A listing connects to every node.
      clients.getLast().listLogs(LOG_PREFIX).exceptionally(_ -> List.of()).join();
    }
    return clients;
  }
}
