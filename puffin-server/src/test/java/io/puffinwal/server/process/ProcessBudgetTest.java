package io.puffinwal.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.storage.StoreSettings;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessBudgetTest {
  private static final long MIB = 1 << 20;
  private static final StoreSettings STORE = StoreSettings.createDefault(500L << 30);
  private static final long FILE_COUNT = STORE.capacityBytes() / STORE.fileBytes();

  @ParameterizedTest
  @CsvSource({
    "512, 4, 32",
    "1024, 160, 64",
    "4096, 1096, 256",
    "16384, 7632, 1024",
    "65536, 41680, 2048"
  })
  void scalesWithMemory(long memoryMib, long expectedCacheMib, long expectedBufferMib) {
    var resources =
        new ProcessResources(memoryMib * MIB, memoryMib * MIB / 4, Long.MAX_VALUE, 1 << 20);

    ProcessBudget budget =
        ProcessBudget.divideResources(resources, STORE, FILE_COUNT, Optional.empty());

    assertThat(budget.cacheBytes()).isEqualTo(expectedCacheMib * MIB);
    assertThat(budget.sessions().bufferBytes()).isEqualTo(expectedBufferMib * MIB);
  }

  @ParameterizedTest
  @CsvSource({"20480, 10240", "512000, 12144"})
  void limitsDefaultCacheByDirectMemoryAndCapacity(long capacityMib, long expectedCacheMib) {
    var resources = new ProcessResources(32768 * MIB, 8192 * MIB, 18432 * MIB, 1 << 20);
    StoreSettings store = StoreSettings.createDefault(capacityMib * MIB);

    ProcessBudget budget =
        ProcessBudget.divideResources(resources, store, FILE_COUNT, Optional.empty());

    assertThat(budget.cacheBytes()).isEqualTo(expectedCacheMib * MIB);
  }

  @ParameterizedTest
  @CsvSource({"512, 52428", "1024, 157286", "1536, 262144", "8192, 1398101"})
  void leavesASmallHeapItsFixedPartBesideTheReplicas(long memoryMib, long expectedReplicaCount) {
    var resources =
        new ProcessResources(memoryMib * MIB, memoryMib * MIB / 4, Long.MAX_VALUE, 1 << 20);

    ProcessBudget budget =
        ProcessBudget.divideResources(resources, STORE, FILE_COUNT, Optional.empty());

    assertThat(budget.sessions().maxReplicaCount()).isEqualTo(expectedReplicaCount);
    // 0.3.0 had this limit, so an upgraded node refuses no takeover that it has accepted before.
    assertThat(budget.sessions().maxReplicaCount() + budget.sessions().takeoverReserveCount())
        .isEqualTo(resources.maxHeapBytes() / 1536);
    assertThat(budget.sessions().maxReplicaBytes())
        .isBetween(resources.maxHeapBytes() * 9 / 16, resources.maxHeapBytes() * 3 / 4);
  }

  @Test
  void reservesDescriptorsForStorageAndPeers() {
    var resources = new ProcessResources(16_384 * MIB, 4096 * MIB, Long.MAX_VALUE, 1024);

    ProcessBudget budget =
        ProcessBudget.divideResources(
            resources, StoreSettings.createDefault(8L << 30), 256, Optional.empty());

    assertThat(budget.maxSocketCount()).isEqualTo(384);
    assertThat(budget.sessions().maxConnectionCount()).isEqualTo(336);
  }

  @ParameterizedTest
  @CsvSource({
    "16384, 1024, 1024, 2048, 65536, raise -XX:MaxDirectMemorySize",
    "2048, 512, 99999, 2048, 65536, Lower storage.cacheSize or -Xmx",
    "1024, 1024, 99999, , 65536, add memory",
    "16384, 64, 99999, , 65536, The heap is too small",
    "16384, 1024, 99999, , 1024, limit=1024 required=8320"
  })
  void refusesImpossibleSettings(
      long memoryMib,
      long heapMib,
      long directMib,
      Long cacheMib,
      long descriptorCount,
      String expectedText) {
    var resources =
        new ProcessResources(memoryMib * MIB, heapMib * MIB, directMib * MIB, descriptorCount);
    Optional<Long> cacheBytes = Optional.ofNullable(cacheMib).map(size -> size * MIB);

    assertThatThrownBy(
            () -> ProcessBudget.divideResources(resources, STORE, FILE_COUNT, cacheBytes))
        .hasMessageContaining(expectedText);
  }
}
