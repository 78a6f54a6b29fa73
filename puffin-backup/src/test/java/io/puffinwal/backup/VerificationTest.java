package io.puffinwal.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.puffinwal.backup.compact.Compactor.Expiry;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.upload.ShardUploader;
import io.puffinwal.client.LogRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VerificationTest extends ShardFixture {
  private static final int UPLOAD_COUNT = LONG_RUN_LENGTH + SHORT_RUN_LENGTH + 2;

  /** Leaves a long run, a short run with a part, two uploads and a receipt. */
  @BeforeEach
  void createBackup() throws Exception {
    uploadRecords(uploader, 0, LONG_RUN_LENGTH);
    var large = new LogRecord(LONG_RUN_LENGTH, 1, new byte[2 << 20], getTimestampMillis(8));
    uploader.uploadEvents(createEvents(large, 0));
    uploadRecords(uploader, LONG_RUN_LENGTH + 1, UPLOAD_COUNT);
    compactShard(Expiry.NEVER);
    var receipts = new ReceiptWriter(store, timeline);
    receipts.recordUpload(shard.index(), UPLOAD_COUNT - 1);
    receipts.writeReceipt();
    assertThat(listKeys()).hasSize(6);
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void detectsAChangeOfAnyByte() throws IOException {
    for (String key : listKeys()) {
      byte[] content = store.objects.get(key);
      for (int index = 0; index < content.length; index++) {
        content[index] ^= (byte) (1 << (index % 8));
        assertThat(verifyShard().problems()).as("key=%s index=%d", key, index).isNotEmpty();
        content[index] ^= (byte) (1 << (index % 8));
      }
    }
  }

  @Test
  void detectsAnyOtherSize() throws IOException {
    for (String key : listKeys()) {
      byte[] content = store.objects.get(key);
      for (int sizeBytes : new int[] {0, content.length - 1, content.length + 1}) {
        store.objects.put(key, Arrays.copyOf(content, sizeBytes));
        assertThat(listProblems()).singleElement().asString().contains(key);
      }
      store.objects.put(key, content);
    }
  }

  @Test
  void detectsAnyMissingObjectOfAShardIncludingTheLast() throws IOException {
    for (String key : listKeys().stream().filter(name -> name.contains("shard")).toList()) {
      byte[] content = store.objects.remove(key);
      assertThat(listProblems()).as("key=%s", key).singleElement().asString().contains("missing");
      store.objects.put(key, content);
    }
  }

  @Test
  void missingTimelineIsAnErrorInsteadOfAnEmptyStore() {
    store.objects.remove("timelines/000001");

    assertThatIOException().isThrownBy(() -> Backup.open(store)).withMessageContaining("missing");
  }

  @Test
  void detectsAnyTwoSwappedObjects() throws IOException {
    for (String key : listKeys()) {
      for (String otherKey : listKeys().subList(0, listKeys().indexOf(key))) {
        swapObjects(key, otherKey);
        assertThat(listProblems()).as("keys=%s,%s", key, otherKey).isNotEmpty();
        swapObjects(key, otherKey);
      }
    }
  }

  @Test
  void headHashOutlastsUploadsAndCompactions() throws Exception {
    HeadHash head = requireNonNull(verifyShard().head());

    uploadRecords(uploader, UPLOAD_COUNT, 4 * LONG_RUN_LENGTH);
    compactShard(Expiry.NEVER);

    Verification later = verifyShard(HeadHash.parseHead(" " + head + "\r\n"));
    assertThat(later.problems()).isEmpty();
    assertThat(later.head()).isNotEqualTo(head);
  }

  @Test
  void onlyTheHeadHashDetectsAConsistentlyRewrittenHistory() throws Exception {
    HeadHash head = requireNonNull(verifyShard().head());
    removeReceipts();
    long number = UPLOAD_COUNT - 1;
    store.objects.remove(shard.getKey(new RunId(number, number)));
    assertThat(verifyShard(head).problems()).singleElement().asString().contains("lost history");

    var forged = new LogRecord(number, 1, new byte[] {1}, getTimestampMillis(number));
    new ShardUploader(shard, this).uploadEvents(createEvents(forged, 0));

    assertThat(listProblems()).isEmpty();
    assertThat(verifyShard(head).problems()).singleElement().asString().contains("differs");
  }

  @Test
  void rewrittenUploadBreaksTheLinkOfItsSuccessor() throws Exception {
    removeReceipts();
    long number = UPLOAD_COUNT - 2;
    String lastKey = shard.getKey(new RunId(number + 1, number + 1));
    byte[] lastUpload = store.objects.remove(lastKey);
    store.objects.remove(shard.getKey(new RunId(number, number)));
    var forged = new LogRecord(number, 1, new byte[] {1}, getTimestampMillis(number));
    new ShardUploader(shard, this).uploadEvents(createEvents(forged, 0));
    store.objects.put(lastKey, lastUpload);

    assertThat(listProblems()).singleElement().asString().contains("predecessor", lastKey);
  }

  @Test
  void expiredHeadHashIsAProblem() throws Exception {
    HeadHash head = requireNonNull(verifyShard().head());
    uploadRecords(uploader, UPLOAD_COUNT, 2 * LONG_RUN_LENGTH + 1);

    compactShard(new Expiry(Long.MAX_VALUE, 0));

    assertThat(verifyShard(Duration.ofMillis(1), head).problems())
        .singleElement()
        .asString()
        .contains("Retention");
  }

  @Test
  void expiryThatTheAuditorDoesNotExpectIsAProblem() throws Exception {
    HeadHash head = requireNonNull(verifyShard().head());

    compactShard(new Expiry(Long.MAX_VALUE, 0));

    // The base ends six uploads, or 60 s, before the watermark.
    assertThat(verifyShard(head).problems()).singleElement().asString().contains("retention=none");
    assertThat(verifyShard(Duration.ofSeconds(61), head).problems()).hasSize(1);
    assertThat(verifyShard(Duration.ofSeconds(60), head).problems()).isEmpty();
  }

  private List<String> listProblems() throws IOException {
    return Backup.open(store).verifyObjects(List.of(), null, _ -> {}).problems();
  }

  /** An uploader refuses a chain that ends before a receipt's count. */
  private void removeReceipts() {
    store.objects.keySet().removeIf(key -> key.startsWith(timeline.getReceiptDirectory()));
  }

  private void swapObjects(String key, String otherKey) {
    store.objects.put(key, store.objects.put(otherKey, store.objects.get(key)));
  }
}
