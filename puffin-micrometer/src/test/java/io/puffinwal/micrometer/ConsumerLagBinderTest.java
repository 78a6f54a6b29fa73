package io.puffinwal.micrometer;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MockClock;
import io.micrometer.core.instrument.simple.SimpleConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.PuffinClient;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConsumerLagBinderTest {
  private static final List<ConsumerCursor> CURSORS =
      List.of(new ConsumerCursor("feed", "a", 2, 5, 10), new ConsumerCursor("feed", "b", 7, 0, 9));

  private final MockClock clock = new MockClock();
  private final SimpleMeterRegistry registry = new SimpleMeterRegistry(SimpleConfig.DEFAULT, clock);
  private final List<CompletableFuture<List<ConsumerCursor>>> queries = new ArrayList<>();

  @BeforeEach
  void bindConsumer() {
    var client =
        (PuffinClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {PuffinClient.class},
                (proxy, method, arguments) -> {
                  var query = new CompletableFuture<List<ConsumerCursor>>();
                  queries.add(query);
                  return (Object) query;
                });
    new ConsumerLagBinder(client, "feed").bindTo(registry);
  }

  @Test
  void sumsTheLogsOfOneQuery() {
    queries.get(0).complete(CURSORS);

    assertThat(getRecordCount("lag")).isEqualTo(10);
    assertThat(getRecordCount("held")).isEqualTo(3);
    assertThat(queries).hasSize(1);
  }

  @Test
  void startsNoQueryWhileOneIsPending() {
    clock.addSeconds(60);

    assertThat(getRecordCount("lag")).isNaN();
    assertThat(queries).hasSize(1);
  }

  @Test
  void reportsNoStaleValueAfterAFailedQuery() {
    queries.get(0).complete(CURSORS);
    clock.addSeconds(10);
    assertThat(getRecordCount("lag")).isEqualTo(10);

    queries.get(1).completeExceptionally(new IllegalStateException("no quorum"));

    assertThat(getRecordCount("lag")).isNaN();
  }

  private double getRecordCount(String kind) {
    return registry
        .get("puffin.consumer." + kind + ".records")
        .tag("consumer", "feed")
        .gauge()
        .value();
  }
}
