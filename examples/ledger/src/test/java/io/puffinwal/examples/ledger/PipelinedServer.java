package io.puffinwal.examples.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.NotOwnerException;
import io.puffinwal.ownership.OwnerGroup;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A member with one shard that, unlike the HTTP server, accepts any number of pending payments. It
 * reads the lines "ID HEX_RECORD" and "leave", and prints "ID EPOCH ANSWER".
 */
final class PipelinedServer {
  static final String SHARD = "ledger/0";

  /** The answer to a payment that has appended nothing. */
  static final String REFUSED = "REFUSED";

  private static final long NO_EPOCH = -1;

  private PipelinedServer() {}

  /** The arguments are the endpoints and the member's name. */
  static void main(String[] arguments) {
    PuffinClient client = PuffinClient.createBuilder(arguments[0]).build();
    OwnerGroup<ShardState> group =
        OwnerGroup.createBuilder(client, "ledger", _ -> new ShardState())
            .setLogNames(List.of(SHARD))
            .setMemberName(arguments[1])
            .setWarmUpDuration(Duration.ZERO)
            .setRebalanceDelay(Duration.ZERO)
            .setSnapshotIntervalBytes(64 << 10)
            .joinGroup()
            .join();
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .forEach(line -> handleLine(client, group, line.split(" ", -1)));
    System.exit(0);
  }

  private static void handleLine(
      PuffinClient client, OwnerGroup<ShardState> group, String[] fields) {
    if (fields[0].equals("leave")) {
      var _ = group.leaveGroup();
      return;
    }
    Payment payment = Payment.decodeRecord(HexFormat.of().parseHex(fields[1]));
    var epoch = new AtomicLong(NO_EPOCH);
    var _ =
        group
            .submitRequest(
                SHARD,
                (shard, log) -> {
                  epoch.set(log.getEpoch());
                  return shard.submitPayment(payment, log);
                })
            .thenApply(Enum::name)
            .exceptionallyCompose(failure -> resolveFailure(client, failure))
            .exceptionally(Throwable::toString)
            .thenAccept(answer -> System.out.println(fields[0] + " " + epoch + " " + answer));
  }

  /** Repeats a resolution until the successor has opened the log. */
  private static CompletableFuture<String> resolveFailure(PuffinClient client, Throwable failure) {
    return switch (failure instanceof CompletionException ? failure.getCause() : failure) {
      case NotOwnerException _ -> CompletableFuture.completedFuture(REFUSED);
      case AppendRejectedException _ -> CompletableFuture.completedFuture("ABSENT");
      case OutcomeUnknownException unknown ->
          client
              .resolveAppend(SHARD, unknown.getEpoch(), unknown.getSequence())
              .thenApply(Enum::name)
              .exceptionallyCompose(cause -> resolveFailure(client, cause));
      default -> CompletableFuture.failedFuture(failure);
    };
  }
}
