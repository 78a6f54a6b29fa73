package io.puffinwal.client.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ScopeResourceTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesAResourceOnceWhenItsScopeOrTheRootEnds(boolean endsRootFirst) {
    Scope root = new Scope(cause -> {});
    Scope scope = root.createChild().createChild();
    AtomicInteger releaseCount = new AtomicInteger();
    scope.addResource(releaseCount::incrementAndGet);
    assertThat(releaseCount).hasValue(0);

    (endsRootFirst ? root : scope).end();
    assertThat(releaseCount).hasValue(1);
    (endsRootFirst ? scope : root).end();
    assertThat(releaseCount).hasValue(1);
  }

  @Test
  void releasesOnlyTheResourcesOfDescendantsWhenAnIntermediateScopeEnds() {
    Scope root = new Scope(cause -> {});
    Scope listing = root.createChild();
    List<String> releases = new ArrayList<>();
    listing.createChild().addResource(() -> releases.add("page"));
    root.createChild().addResource(() -> releases.add("sibling"));

    listing.end();
    assertThat(releases).containsExactly("page");
    root.end();
    assertThat(releases).containsExactly("page", "sibling");
  }
}
