package io.puffinwal.examples.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.puffinwal.client.PuffinException;
import io.puffinwal.examples.ledger.ShardState.OutboxEntry;
import io.puffinwal.ownership.OwnerGroup;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/** Sends the outbox of one shard, whenever this process owns it. */
final class CreditSender implements Runnable {
  private static final Duration IDLE_DELAY = Duration.ofMillis(100);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .followRedirects(HttpClient.Redirect.NORMAL)
          .build();

  private final OwnerGroup<ShardState> group;
  private final int shardIndex;
  private final String logName;

  CreditSender(OwnerGroup<ShardState> group, int shardIndex, String logName) {
    this.group = group;
    this.shardIndex = shardIndex;
    this.logName = logName;
  }

  @Override
  public void run() {
    try {
      while (true) {
        if (!trySendCredit()) {
          Thread.sleep(IDLE_DELAY.toMillis());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Every step may be repeated, because the other shard ignores a credit that it has applied. */
  private boolean trySendCredit() throws InterruptedException {
    try {
      Optional<OutboxEntry> first =
          group
              .submitRequest(logName, (shard, log) -> completedFuture(shard.findOutboxEntry(log)))
              .get();
      if (first.isEmpty()) {
        return false;
      }
      HttpResponse<String> response =
          HTTP.send(createRequest(first.get()), HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        return false;
      }
      long creditMillis = Long.parseLong(response.body().strip());
      byte[] delivery = Credit.encodeDelivery(first.get().debitSequence());
      group
          .submitRequest(logName, (shard, log) -> shard.appendEffect(delivery, creditMillis, log))
          .get();
      return true;
    } catch (ExecutionException | IOException | PuffinException e) {
      return false;
    }
  }

  /** This server answers the request, or redirects it to the owner. */
  private HttpRequest createRequest(OutboxEntry entry) {
    Payment payment = entry.payment();
    String url =
        "http://%s/credit/%d/%d/%d/%d/%d/%d"
            .formatted(
                group.getLocalMember().address(),
                payment.payeeShard(),
                shardIndex,
                entry.debitSequence(),
                payment.payee(),
                payment.amountCents(),
                entry.causeMillis());
    return HttpRequest.newBuilder(URI.create(url))
        .POST(HttpRequest.BodyPublishers.noBody())
        .timeout(REQUEST_TIMEOUT)
        .build();
  }
}
