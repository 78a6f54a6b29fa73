package io.puffinwal.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.backup.read.ConcurrentRequests;
import io.puffinwal.backup.store.ObjectStore.StoredObject;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a backup needs of every store. */
abstract class ObjectStoreContract {
  ObjectStore store;

  abstract String createUrl() throws IOException;

  @BeforeEach
  void openStore() throws IOException {
    store = ObjectStore.open(createUrl());
    store.createRoot();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void readsRangesUpToAndBeyondTheEnd() throws IOException {
    byte[] content = new byte[3 << 20];
    new Random(1).nextBytes(content);
    assertThat(store.createObject("a/b/large", content)).isTrue();

    assertThat(store.readRange("a/b/large", 0, 4 << 20)).isEqualTo(content);
    assertThat(store.readRange("a/b/large", 5, 2)).containsExactly(content[5], content[6]);
    assertThat(store.readRange("a/b/large", content.length - 1, 2)).hasSize(1);
    assertThat(store.readRange("a/b/large", content.length, 2)).isEmpty();
  }

  @Test
  void oneOfConcurrentWritersCreatesAKey() throws IOException {
    for (int round = 0; round < 10; round++) {
      String key = "race/" + round;
      List<Boolean> results =
          ConcurrentRequests.mapAll(
              store,
              IntStream.range(0, 4).boxed().toList(),
              4,
              writer -> store.createObject(key, new byte[] {writer.byteValue()}));

      assertThat(results).containsOnlyOnce(true);
      assertThat(store.readRange(key, 0, 2)).containsExactly(results.indexOf(true));
    }
  }

  @Test
  void listsOneDirectoryAfterAName() throws IOException {
    for (String key : List.of("d/2-a", "d/1-a", "d/3-a", "d/sub/4", "da/5")) {
      store.createObject(key, new byte[3]);
    }

    assertThat(store.listObjects("d/", "2"))
        .containsExactly(new StoredObject("d/2-a", 3), new StoredObject("d/3-a", 3));
    assertThat(store.listObjects("d/", "")).hasSize(3);
    assertThat(store.listObjects("absent/", "")).isEmpty();
  }

  @Test
  void deletedObjectIsMissingAndItsKeyIsFree() throws IOException {
    store.createObject("d/key", new byte[1]);

    store.deleteObject("d/key");
    store.deleteObject("d/key");

    assertThatThrownBy(() -> store.readRange("d/key", 0, 1))
        .isInstanceOf(DamagedObjectException.class);
    assertThat(store.createObject("d/key", new byte[1])).isTrue();
  }
}
