package io.puffinwal.examples.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.GroupMember;
import io.puffinwal.ownership.NotOwnerException;
import io.puffinwal.ownership.OwnerGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** One member of the ledger's owner group, which answers or redirects HTTP requests. */
final class LedgerServer {
  static final String LOG_PREFIX = "ledger/";
  static final int SHARD_COUNT = 12;
  private static final List<String> LOG_NAMES =
      IntStream.range(0, SHARD_COUNT).mapToObj(shard -> LOG_PREFIX + shard).toList();
  private static final int REQUEST_TIMEOUT_SECONDS = 5;
  private static final int HTTP_THREAD_COUNT = 64;

  /** Far below the default, so that a short trial shows snapshots and truncations. */
  private static final int SNAPSHOT_INTERVAL_BYTES = 4 << 10;

  private final OwnerGroup<ShardState> group;

  private LedgerServer(OwnerGroup<ShardState> group) {
    this.group = group;
  }

  /** Serves until the member stops, and returns the reason. A signal hands the shards over. */
  static Throwable runServer(PuffinClient client, String address) throws IOException {
    URI uri = URI.create("http://" + address);
    HttpServer server = HttpServer.create(new InetSocketAddress(uri.getHost(), uri.getPort()), 0);
    OwnerGroup<ShardState> group =
        StartRetry.retryUntilAvailable(
            OwnerGroup.createBuilder(client, "ledger", logName -> new ShardState())
                    .setLogNames(LOG_NAMES)
                    .setAddress(address)
                    .setSnapshotIntervalBytes(SNAPSHOT_INTERVAL_BYTES)
                ::joinGroup);
    Runtime.getRuntime().addShutdownHook(new Thread(group::close));
    server.createContext("/", new LedgerServer(group)::handleExchange);
    server.setExecutor(Executors.newFixedThreadPool(HTTP_THREAD_COUNT));
    server.start();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      new Thread(new CreditSender(group, shard, LOG_NAMES.get(shard))).start();
    }
    return group.waitForTermination().join();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    List<String> path = List.of(exchange.getRequestURI().getPath().split("/", -1));
    String logName = LOG_PREFIX + (path.size() > 2 ? path.get(2) : "");
    try {
      CompletableFuture<?> answer = submitRequest(exchange.getRequestMethod(), logName, path);
      sendResponse(exchange, 200, answer.get(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    } catch (IllegalArgumentException | ExecutionException | TimeoutException e) {
      Throwable cause = e instanceof ExecutionException ? requireNonNull(e.getCause()) : e;
      Optional<GroupMember> owner =
          group.findOwner(logName).filter(member -> !member.equals(group.getLocalMember()));
      if (cause instanceof NotOwnerException && owner.isPresent()) {
        String location = "http://" + owner.get().address() + exchange.getRequestURI().getRawPath();
        exchange.getResponseHeaders().set("Location", location);
        sendResponse(exchange, 307, location);
      } else {
        sendResponse(exchange, cause instanceof IllegalArgumentException ? 400 : 503, cause);
      }
    } catch (InterruptedException e) {
      exchange.close();
    }
  }

  private CompletableFuture<?> submitRequest(String method, String logName, List<String> path) {
    boolean hasShard = LOG_NAMES.contains(logName);
    if (hasShard && path.size() == 7 && method.equals("POST") && path.get(1).equals("pay")) {
      Payment payment = parsePayment(path);
      return group.submitRequest(logName, (shard, log) -> shard.submitPayment(payment, log));
    }
    if (hasShard && path.size() == 8 && method.equals("POST") && path.get(1).equals("credit")) {
      byte[] credit =
          new Credit(
                  Integer.parseInt(path.get(3)),
                  Long.parseLong(path.get(4)),
                  Integer.parseInt(path.get(5)),
                  Long.parseLong(path.get(6)))
              .encodeRecord();
      long causeMillis = Long.parseLong(path.get(7));
      return group.submitRequest(
          logName, (shard, log) -> shard.appendEffect(credit, causeMillis, log));
    }
    if (hasShard && path.size() == 4 && path.get(1).equals("balance")) {
      int account = Integer.parseInt(path.get(3));
      return group.readState(logName, shard -> shard.getBalanceCents(account));
    }
    throw new IllegalArgumentException(
        "Expected POST /pay/SHARD/PAYER/NUMBER/PAYEE/CENTS or GET /balance/SHARD/ACCOUNT, with SHARD below "
            + SHARD_COUNT);
  }

  /** The payee is ACCOUNT or SHARD:ACCOUNT. */
  private static Payment parsePayment(List<String> path) {
    String[] payee = path.get(5).split(":", 2);
    if (payee.length == 2 && !LOG_NAMES.contains(LOG_PREFIX + payee[0])) {
      throw new IllegalArgumentException("The payee's shard does not exist: shard=" + payee[0]);
    }
    return new Payment(
        Integer.parseInt(path.get(3)),
        Long.parseLong(path.get(4)),
        payee.length == 2 ? Integer.parseInt(payee[0]) : Payment.SAME_SHARD,
        Integer.parseInt(payee[payee.length - 1]),
        Long.parseLong(path.get(6)));
  }

  private static void sendResponse(HttpExchange exchange, int status, Object text)
      throws IOException {
    try (exchange) {
      byte[] body = (text + "\n").getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
