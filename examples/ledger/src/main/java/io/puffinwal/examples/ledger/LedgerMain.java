package io.puffinwal.examples.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.client.TruncatedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A ledger process. Reads one request per line from stdin, and prints {@code REQUEST -> ANSWER}.
 * Payments are pipelined, so their answers may be printed after those of later requests.
 */
public final class LedgerMain {
  private static final int MAX_PENDING_REQUEST_COUNT = 10_000;
  private static final int RELEASE_TIMEOUT_SECONDS = 5;
  private static final String REQUEST_SYNTAX =
      "own SHARD | pay SHARD PAYER NUMBER PAYEE CENTS | release SHARD | balances SHARD"
          + " | balance SHARD ACCOUNT | feed PREFIX FILE"
          + " | prepare PREFIX | standby SHARD | handover | released SHARD";
  private static final Map<String, Integer> WORD_COUNT_BY_VERB =
      Map.of("pay", 6, "balance", 3, "feed", 3, "handover", 1);

  private final PuffinClient client;
  private final Map<String, ShardOwner> ownerByShard = new ConcurrentHashMap<>();
  private final Map<String, ShardStandby> standbyByShard = new TreeMap<>();
  private final Map<String, CompletableFuture<Boolean>> releaseByShard = new ConcurrentHashMap<>();

  private final Semaphore requestPermits = new Semaphore(MAX_PENDING_REQUEST_COUNT);
  private final Executor callbackExecutor;

  private LedgerMain(PuffinClient client, Executor callbackExecutor) {
    this.callbackExecutor = callbackExecutor;
    this.client = client;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 1 && arguments.length != 4) {
      System.err.println("usage: LedgerMain ENDPOINTS [CERTIFICATE_FILE KEY_FILE CA_FILE]");
      System.err.println("environment variables: PUFFIN_CLUSTER_ID, PUFFIN_ZONE");
      System.err.println("requests on stdin: " + REQUEST_SYNTAX);
      System.exit(2);
    }
    System.setOut(new PrintStream(System.out, true, UTF_8));
    PuffinClientBuilder builder = PuffinClient.createBuilder(arguments[0]);
    if (arguments.length == 4) {
      builder.setTlsFiles(Path.of(arguments[1]), Path.of(arguments[2]), Path.of(arguments[3]));
    }
    // Printing an answer may block, so futures must not complete on the client's I/O threads.
    ExecutorService callbackExecutor = Executors.newSingleThreadExecutor();
    try (PuffinClient client = builder.setCallbackExecutor(callbackExecutor).build()) {
      // ISO-8859-1 preserves the bytes of each line, which serveRequest decodes.
      new LedgerMain(client, callbackExecutor)
          .serveRequests(new BufferedReader(new InputStreamReader(System.in, ISO_8859_1)));
    } finally {
      callbackExecutor.shutdown();
    }
  }

  private void serveRequests(BufferedReader input) throws IOException {
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      serveRequest(line.getBytes(ISO_8859_1));
    }
    requestPermits.acquireUninterruptibly(MAX_PENDING_REQUEST_COUNT);
  }

  private void serveRequest(byte[] line) throws IOException {
    // String.strip would also remove a Unicode space that ends a shard's name.
    String request = new String(line, UTF_8).replaceAll("^\\s+|\\s+\\z", "");
    if (request.isEmpty()) {
      return;
    }
    CompletableFuture<?> answer;
    try {
      requireUtf8(line);
      answer = executeRequest(List.of(request.split("\\s+", -1)));
    } catch (RuntimeException e) {
      answer = CompletableFuture.failedFuture(e);
    }
    requestPermits.acquireUninterruptibly();
    CompletableFuture<?> unused =
        answer.whenComplete(
            (result, failure) -> {
              Object text =
                  failure == null
                      ? result
                      : "ERROR " + ShardOwner.unwrapFailure(failure).getMessage();
              System.out.println(request + " -> " + text);
              requestPermits.release();
            });
  }

  /** Replacing malformed bytes would give different shards one name. */
  private static void requireUtf8(byte[] line) {
    try {
      UTF_8.newDecoder().decode(ByteBuffer.wrap(line));
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("The request is not UTF-8", e);
    }
  }

  private CompletableFuture<?> executeRequest(List<String> words) throws IOException {
    String verb = words.get(0);
    if (words.size() != WORD_COUNT_BY_VERB.getOrDefault(verb, 2)) {
      throw new IllegalArgumentException("Expected: " + REQUEST_SYNTAX);
    }
    String shard = words.size() > 1 ? words.get(1) : "";
    return switch (verb) {
      case "pay" ->
          submitPayment(
              shard,
              new Payment(
                  Integer.parseInt(words.get(2)),
                  Long.parseLong(words.get(3)),
                  Integer.parseInt(words.get(4)),
                  Long.parseLong(words.get(5))));
      case "balance" -> getOwner(shard).readBalanceCents(Integer.parseInt(words.get(2)));
      case "own" -> queueAnswer(ownShard(shard));
      case "release" -> queueAnswer(releaseShard(shard));
      case "prepare" -> client.prepareTakeovers(words.get(1)).thenApply(prepared -> "PREPARED");
      case "standby" -> queueAnswer(followShard(shard));
      case "handover" -> handOverShards();
      case "released" -> queueAnswer(confirmRelease(shard));
      case "balances" -> queueAnswer(readState(shard).getAccounts());
      case "feed" -> {
        WarehouseFeed.runFeed(client, words.get(1), Path.of(words.get(2)));
        yield queueAnswer("STOPPED");
      }
      default -> throw new IllegalArgumentException("Expected: " + REQUEST_SYNTAX);
    };
  }

  /** After a release, the payment may be valid or committed at the successor. */
  private CompletableFuture<?> submitPayment(String shard, Payment payment) {
    ShardOwner owner = ownerByShard.get(shard);
    return owner == null ? queueAnswer(PaymentOutcome.ABSENT) : owner.submitPayment(payment);
  }

  /** Completes after the callbacks that are already queued, which print earlier answers. */
  private CompletableFuture<?> queueAnswer(Object answer) {
    return CompletableFuture.supplyAsync(() -> answer, callbackExecutor);
  }

  private String ownShard(String shard) {
    ShardStandby standby = standbyByShard.remove(shard);
    ShardOwner owner =
        standby == null ? ShardOwner.takeOverShard(client, shard) : standby.takeOverShard(client);
    ShardOwner previousOwner = ownerByShard.put(shard, owner);
    if (previousOwner != null) {
      previousOwner.releaseShard();
    }
    return "OWNED epoch=" + owner.getEpoch();
  }

  private String followShard(String shard) {
    if (ownerByShard.containsKey(shard)) {
      throw new IllegalArgumentException("Shard is owned here; first send: release " + shard);
    }
    ShardStandby previous = standbyByShard.put(shard, ShardStandby.followShard(client, shard));
    if (previous != null) {
      previous.log().close();
    }
    return "FOLLOWING";
  }

  /** Takes over the shard of every standby. Each accepts payments as soon as it has moved. */
  private CompletableFuture<String> handOverShards() {
    List<ShardStandby> standbys = List.copyOf(standbyByShard.values());
    releaseByShard.keySet().removeAll(standbyByShard.keySet());
    standbyByShard.clear();
    List<CompletableFuture<LogWriter>> writers =
        client.handOverLogs(
            standbys.stream().map(ShardStandby::log).toList(), this::requestRelease);
    List<CompletableFuture<?>> moves = new ArrayList<>();
    for (int index = 0; index < standbys.size(); index++) {
      ShardStandby standby = standbys.get(index);
      String shard = standby.log().getName();
      moves.add(
          writers
              .get(index)
              .thenApply(writer -> new ShardOwner(client, writer, standby.state()))
              .exceptionallyCompose(failure -> takeOverAfterRelease(shard))
              .thenAccept(owner -> ownerByShard.put(shard, owner)));
    }
    return CompletableFuture.allOf(moves.toArray(CompletableFuture<?>[]::new))
        .thenApply(moved -> "OWNED shardCount=" + moves.size());
  }

  /** For a standby that has failed, usually because a truncation overtook it. */
  private CompletableFuture<ShardOwner> takeOverAfterRelease(String shard) {
    return requestRelease(shard)
        .completeOnTimeout(false, RELEASE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenApplyAsync(released -> ShardOwner.takeOverShard(client, shard));
  }

  /** Prints one request per handover for the old owner. A real service would send an RPC. */
  private CompletableFuture<Boolean> requestRelease(String shard) {
    var release = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> earlierRelease = releaseByShard.putIfAbsent(shard, release);
    if (earlierRelease != null) {
      return earlierRelease;
    }
    System.out.println("release " + shard);
    return release;
  }

  private String confirmRelease(String shard) {
    CompletableFuture<Boolean> release = releaseByShard.get(shard);
    if (release == null) {
      throw new IllegalArgumentException("No release was requested: shard=" + shard);
    }
    release.complete(true);
    return "CONFIRMED";
  }

  private String releaseShard(String shard) {
    getOwner(shard).releaseShard();
    ownerByShard.remove(shard);
    return "RELEASED";
  }

  private ShardOwner getOwner(String shard) {
    ShardOwner owner = ownerByShard.get(shard);
    if (owner == null) {
      throw new IllegalArgumentException("Shard is not owned here; first send: own " + shard);
    }
    return owner;
  }

  /** Reads the committed state without fencing the owner. */
  private ShardState readState(String shard) {
    LogReader reader = client.openReader(shard);
    while (true) {
      LogRange range = reader.getRange().join();
      try {
        return ShardState.replayLog(
            reader, range.startSequenceInclusive(), range.endSequenceExclusive());
      } catch (TruncatedException e) {
        // A truncation means that a newer snapshot exists; start again from it.
      }
    }
  }
}
