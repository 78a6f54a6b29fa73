package io.puffinwal.examples.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Payers that send each payment to random servers until one answers. Thread-safe. */
final class PaymentGateway implements AutoCloseable {
  static final int PAYERS_PER_SHARD = 2;
  private static final int MAX_AMOUNT_CENTS = 90_000;

  /** Shorter than a failover, so that retries overlap requests that are still pending. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(500);

  /** The answer to each payment, by its path. */
  final Map<String, String> answerByPath = new ConcurrentHashMap<>();

  private final List<String> addresses;
  private final boolean crossesShards;
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .followRedirects(HttpClient.Redirect.NORMAL)
          .build();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicIntegerArray answerCounts = new AtomicIntegerArray(LedgerServer.SHARD_COUNT);
  private final AtomicLong maxWaitNanos = new AtomicLong();
  private final List<Future<?>> payers;
  private volatile boolean isStopping;

  PaymentGateway(List<String> addresses) {
    this(addresses, /* crossesShards= */ false);
  }

  PaymentGateway(List<String> addresses, boolean crossesShards) {
    this.addresses = addresses;
    this.crossesShards = crossesShards;
    payers =
        IntStream.range(0, LedgerServer.SHARD_COUNT * PAYERS_PER_SHARD)
            .<Future<?>>mapToObj(
                index ->
                    executor.submit(
                        () -> sendPayments(index / PAYERS_PER_SHARD, index % PAYERS_PER_SHARD)))
            .toList();
  }

  /** Waits until each shard has answered {@code count} more payments. Returns the longest wait. */
  Duration waitForAnswers(int count) throws Exception {
    int[] initialCounts =
        IntStream.range(0, answerCounts.length()).map(answerCounts::get).toArray();
    for (int shard = 0; shard < initialCounts.length; shard++) {
      while (answerCounts.get(shard) < initialCounts[shard] + count) {
        for (Future<?> payer : payers) {
          if (payer.isDone()) {
            payer.get();
          }
        }
        Thread.sleep(10);
      }
    }
    return Duration.ofNanos(maxWaitNanos.getAndSet(0));
  }

  /** Waits for the answers to the payments that have been sent, and sends no more. */
  void stopPayments() throws Exception {
    isStopping = true;
    for (Future<?> payer : payers) {
      payer.get();
    }
  }

  /** Repeats a request until its answer is final, and returns the status and the body. */
  String sendRequest(String method, String path) throws InterruptedException {
    while (true) {
      String address = addresses.get(ThreadLocalRandom.current().nextInt(addresses.size()));
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://" + address + path))
              .method(method, HttpRequest.BodyPublishers.noBody())
              .timeout(ATTEMPT_TIMEOUT)
              .build();
      try {
        HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() == 200 || response.statusCode() == 400) {
          return response.statusCode() + " " + response.body().strip();
        }
        assertThat(response.statusCode()).isIn(307, 503);
      } catch (IOException e) {
        // The server is dead or paused.
      }
      Thread.sleep(5);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    http.shutdownNow();
  }

  private int sendPayments(int shard, int payer) throws InterruptedException {
    Random random = new Random(shard * PAYERS_PER_SHARD + payer);
    int number = 0;
    for (; !isStopping; number++) {
      String payee =
          (crossesShards ? random.nextInt(LedgerServer.SHARD_COUNT) + ":" : "")
              + random.nextInt(PAYERS_PER_SHARD);
      String path =
          "/pay/%d/%d/%d/%s/%d"
              .formatted(shard, payer, number, payee, 1 + random.nextInt(MAX_AMOUNT_CENTS));
      long startNanos = System.nanoTime();
      String answer = sendRequest("POST", path);
      maxWaitNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
      if (number % 10 == 0) {
        assertThat(sendRequest("POST", path)).as("a retry of %s", path).isEqualTo(answer);
        assertThat(sendRequest("POST", path + "0")).as("another amount").startsWith("400 ");
      }
      answerByPath.put(path, answer);
      answerCounts.incrementAndGet(shard);
      Thread.sleep(10);
    }
    return number;
  }
}
