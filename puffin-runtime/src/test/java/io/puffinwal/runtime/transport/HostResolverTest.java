package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HostResolverTest {
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final NettyRuntime loop = NettyRuntime.start("test", null, fatalErrors::add);
  private final BlockingQueue<Runnable> pendingLookups = new LinkedBlockingQueue<>();
  private final HostResolver resolver =
      new HostResolver(loop, pendingLookups::add, this::lookUpAddresses);
  private List<String> records = List.of();

  @AfterEach
  void closeLoop() {
    loop.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void followsChangedAddressAndKeepsItWhileLookupsFail() throws Exception {
    assertThat(resolveWithRecords()).isEmpty();
    assertThat(resolveWithRecords("127.0.0.1")).containsExactly("127.0.0.1");
    assertThat(resolveWithRecords("127.0.0.2")).containsExactly("127.0.0.2");
    assertThat(resolveWithRecords()).containsExactly("127.0.0.2");
  }

  @Test
  void usesLastAddressAndStartsNoSecondLookupWhileOneIsBlocked() throws Exception {
    resolveWithRecords("127.0.0.1");

    assertThat(startResolution().get()).containsExactly("127.0.0.1");
    assertThat(startResolution().get()).containsExactly("127.0.0.1");
    assertThat(pendingLookups).hasSize(1);
  }

  @Test
  void returnsEveryAddressInVaryingOrder() throws Exception {
    Set<String> firstAddresses = new HashSet<>();
    for (int count = 0; count < 100; count++) {
      List<String> addresses = resolveWithRecords("127.0.0.1", "127.0.0.2", "127.0.0.3");
      assertThat(addresses).containsExactlyInAnyOrderElementsOf(records);
      firstAddresses.add(addresses.get(0));
    }

    assertThat(firstAddresses).containsExactlyInAnyOrderElementsOf(records);
  }

  private List<String> resolveWithRecords(String... newRecords) throws Exception {
    records = List.of(newRecords);
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    // Completing the lookup within the task keeps the result independent of the scheduler.
    loop.execute(
        () -> {
          resolveInto(result);
          pendingLookups.remove().run();
        });
    return result.get();
  }

  private CompletableFuture<List<String>> startResolution() {
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    loop.execute(() -> resolveInto(result));
    return result;
  }

  private void resolveInto(CompletableFuture<List<String>> result) {
    resolver.resolveHost(
        "a1.puffin.test",
        addresses -> result.complete(addresses.stream().map(InetAddress::getHostAddress).toList()));
  }

  private InetAddress[] lookUpAddresses(String host) throws UnknownHostException {
    if (records.isEmpty()) {
      throw new UnknownHostException(host);
    }
    return records.stream()
        .map(NetUtil::createInetAddressFromIpAddressString)
        .toArray(InetAddress[]::new);
  }
}
