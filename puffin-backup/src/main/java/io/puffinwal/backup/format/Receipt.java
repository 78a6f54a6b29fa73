package io.puffinwal.backup.format;

import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.store.ObjectStore;
import java.io.IOException;
import java.util.List;

/**
 * An instance's statement of how many uploads each shard has at least. A chain shows no loss of its
 * last uploads, but a receipt does.
 *
 * @param uploadCounts by shard index
 */
public record Receipt(List<Long> uploadCounts) {

  public static Receipt readReceipt(ObjectStore store, String key) throws IOException {
    record Content(String key, Receipt receipt) {}
    Content content =
        Envelope.readSmallObject(
            store,
            key,
            input -> new Content(input.readString(), new Receipt(input.readList(input::readLong))));
    if (!content.key.equals(key)) {
      throw new DamagedObjectException(key, "belongs to another key");
    }
    return content.receipt;
  }

  public void createReceipt(ObjectStore store, String key) throws IOException {
    Encoder output = new Encoder().writeString(key);
    output.writeList(uploadCounts, output::writeLong);
    store.createObject(key, Envelope.encodeObject(output, new Encoder()));
  }
}
