package io.puffinwal.testing;

import static io.puffinwal.runtime.SchedulingGroup.BULK;
import static io.puffinwal.runtime.SchedulingGroup.TAIL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.AsyncSemaphore.Permit;
import io.puffinwal.runtime.AsyncSemaphore.Requester;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AsyncSemaphoreTest {
  private static final int CAPACITY = 100;

  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private final AsyncSemaphore semaphore = new AsyncSemaphore(loop, CAPACITY);
  private final Requester requester = semaphore.createRequester();
  private final RequestScope scope = new RequestScope();
  private final List<String> grants = new ArrayList<>();

  @Test
  void leavesCapacityForOtherGroups() {
    for (int count = 0; count < CAPACITY; count++) {
      requester.acquirePermit(BULK, 1, scope, permit -> {});
    }
    loop.runFor(Duration.ZERO);

    assertThat(semaphore.getUsedWeight()).isEqualTo(CAPACITY / 2);
    assertThat(semaphore.tryAcquirePermit(BULK, 1)).isNull();
    assertThat(semaphore.tryAcquirePermit(TAIL, 1)).isNotNull();
  }

  @Test
  void servesGroupsByWeight() {
    for (int count = 0; count < 100; count++) {
      acquireBriefly(requester, BULK, CAPACITY, "bulk");
      acquireBriefly(requester, TAIL, CAPACITY, "tail");
    }
    loop.runUntil(() -> grants.size() == 100);

    assertThat(Collections.frequency(grants, "bulk")).isBetween(19, 21);
  }

  @Test
  void servesRequestersRoundRobin() {
    Requester other = semaphore.createRequester();
    List.of("a1", "a2", "a3").forEach(name -> acquireBriefly(requester, BULK, 1, name));
    List.of("b1", "b2").forEach(name -> acquireBriefly(other, BULK, 1, name));
    loop.runFor(Duration.ZERO);

    assertThat(grants).containsExactly("a1", "b1", "a2", "b2", "a3");
  }

  @Test
  void grantsLargeRequestAmongSmallOnes() {
    for (int count = 0; count < 10_000; count++) {
      acquireBriefly(requester, TAIL, 1, "small");
    }
    loop.runFor(Duration.ZERO);
    acquireBriefly(requester, BULK, CAPACITY, "large");
    loop.runUntil(() -> grants.contains("large"));

    assertThat(grants).hasSizeLessThan(CAPACITY);
  }

  @Test
  void skipsSuspendedRequester() {
    acquireBriefly(requester, BULK, 1, "suspended");
    requester.setSuspended(true);
    acquireBriefly(semaphore.createRequester(), BULK, 1, "other");
    loop.runFor(Duration.ofSeconds(1));
    assertThat(grants).containsExactly("other");

    requester.setSuspended(false);
    loop.runFor(Duration.ZERO);
    assertThat(grants).containsExactly("other", "suspended");
  }

  @Test
  void cancelsWaiterAtItsDeadline() {
    Permit blocker = semaphore.forcePermit(TAIL, CAPACITY);
    scope.setDeadline(loop, Duration.ofSeconds(1), () -> grants.add("timeout"));
    acquireBriefly(requester, BULK, 1, "granted");
    assertThat(semaphore.hasWaiters()).isTrue();

    loop.runFor(Duration.ofSeconds(1));
    assertThat(semaphore.hasWaiters()).isFalse();
    blocker.release();
    loop.runFor(Duration.ofSeconds(1));
    assertThat(grants).containsExactly("timeout");
  }

  @Test
  void refusesWeightAboveCapacity() {
    assertThatThrownBy(() -> acquireBriefly(requester, BULK, CAPACITY + 1, "excessive"))
        .hasMessageContaining("weight=101 capacity=100");
  }

  @Test
  void grantsEveryUncancelledRequestWithinCapacity() {
    var random = loop.getRandom();
    List<Requester> requesters =
        List.of(requester, semaphore.createRequester(), semaphore.createRequester());
    List<RequestScope> requests = new ArrayList<>();
    for (int step = 0; step < 5000; step++) {
      RequestScope request = scope.openChild(() -> {});
      requests.add(request);
      requesters
          .get(random.nextInt(3))
          .acquirePermit(
              List.of(SchedulingGroup.values()).get(random.nextInt(5)),
              1 + random.nextInt(CAPACITY >> random.nextInt(5)),
              request,
              permit -> {
                assertThat(request.isClosed()).isFalse();
                assertThat(semaphore.getUsedWeight()).isLessThanOrEqualTo(CAPACITY);
                request.close();
                loop.schedule(random.nextInt(10), permit::release);
              });
      requests.get(random.nextInt(Math.max(0, step - 200), step + 1)).close();
      requesters.get(random.nextInt(3)).setSuspended(random.nextInt(4) == 0);
      loop.runFor(Duration.ofNanos(random.nextInt(3)));
    }
    requesters.forEach(each -> each.setSuspended(false));
    loop.runFor(Duration.ofSeconds(1));

    assertThat(requests).allMatch(RequestScope::isClosed);
    assertThat(semaphore.getUsedWeight()).isZero();
  }

  private void acquireBriefly(Requester caller, SchedulingGroup group, int weight, String name) {
    caller.acquirePermit(
        group,
        weight,
        scope,
        permit -> {
          grants.add(name);
          loop.schedule(1, permit::release);
        });
  }
}
