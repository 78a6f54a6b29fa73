package io.puffinwal.cli.dns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolver.LookupPolicy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FallbackResolverTest {
  private static final String FAILURE = "";

  private final AtomicInteger lookupCount = new AtomicInteger();
  private volatile CompletableFuture<String> answer = CompletableFuture.completedFuture(FAILURE);

  @Test
  void followsChangesAndKeepsTheLastAddressWhileLookupsFail() throws Exception {
    var resolver = new FallbackResolver(new ScriptedResolver(), Duration.ofDays(1));
    assertThatThrownBy(() -> resolveHost(resolver)).isInstanceOf(UnknownHostException.class);

    for (String address : new String[] {"127.0.0.1", "127.0.0.2"}) {
      answer = CompletableFuture.completedFuture(address);
      assertThat(resolveHost(resolver)).isEqualTo(address);
    }
    answer = CompletableFuture.completedFuture(FAILURE);
    assertThat(resolveHost(resolver)).isEqualTo("127.0.0.2");
  }

  @Test
  void answersDuringABlockedLookupAndAppliesItsLateResult() throws Exception {
    var resolver = new FallbackResolver(new ScriptedResolver(), Duration.ofMillis(1));
    answer = CompletableFuture.completedFuture("127.0.0.1");
    resolveHost(resolver);
    answer = new CompletableFuture<>();

    for (int count = 0; count < 100 || lookupCount.get() < 2; count++) {
      assertThat(resolveHost(resolver)).isEqualTo("127.0.0.1");
    }
    assertThat(lookupCount).hasValue(2);

    CompletableFuture<String> lateAnswer = answer;
    answer = new CompletableFuture<>();
    lateAnswer.complete("127.0.0.2");
    while (!resolveHost(resolver).equals("127.0.0.2")) {
      Thread.sleep(1);
    }
    answer.complete(FAILURE);
  }

  @Test
  void refreshesAlthoughTheTimeoutPrecedesTheLookup() throws Exception {
    var resolver = new FallbackResolver(new ScriptedResolver(), Duration.ZERO);

    for (int index = 1; index <= 200; index++) {
      String address = "127.0.0." + index;
      answer = CompletableFuture.completedFuture(address);
      while (!resolveHost(resolver).equals(address)) {
        Thread.sleep(1);
      }
    }

    assertThat(lookupCount).hasValueGreaterThanOrEqualTo(200);
  }

  private static String resolveHost(FallbackResolver resolver) throws UnknownHostException {
    return resolver
        .lookupByName("zk.test", LookupPolicy.of(LookupPolicy.IPV4))
        .findFirst()
        .orElseThrow()
        .getHostAddress();
  }

  private final class ScriptedResolver implements InetAddressResolver {
    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
        throws UnknownHostException {
      CompletableFuture<String> currentAnswer = answer;
      lookupCount.incrementAndGet();
      if (currentAnswer.join().equals(FAILURE)) {
        throw new UnknownHostException(host);
      }
      return Stream.of(InetAddress.ofLiteral(currentAnswer.join()));
    }

    @Override
    public String lookupByAddress(byte[] address) {
      throw new UnsupportedOperationException();
    }
  }
}
