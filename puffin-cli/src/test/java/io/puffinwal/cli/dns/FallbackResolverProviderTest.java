package io.puffinwal.cli.dns;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.spi.InetAddressResolverProvider;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;

class FallbackResolverProviderTest {
  @Test
  void isTheProviderThatTheJdkLoads() {
    assertThat(ServiceLoader.load(InetAddressResolverProvider.class).findFirst())
        .containsInstanceOf(FallbackResolverProvider.class);
  }
}
