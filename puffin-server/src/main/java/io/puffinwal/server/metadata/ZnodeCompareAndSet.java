package io.puffinwal.server.metadata;

import static io.puffinwal.server.metadata.ZnodeAccess.ANY_VERSION;
import static io.puffinwal.server.metadata.ZooKeeperMetadataStore.EMPTY_VALUE;
import static io.puffinwal.server.metadata.ZooKeeperMetadataStore.ROOT_PATH;
import static io.puffinwal.server.metadata.ZooKeeperMetadataStore.getPath;

import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;

/**
 * One compare-and-set on a znode's version and value.
 *
 * <p>A ZooKeeper transaction can test versions and paths, but not data. The znode {@code
 * digest-KEY} therefore has one child, named by the digest of the key's value, and each transaction
 * deletes the expected value's child and creates the new value's.
 */
final class ZnodeCompareAndSet {
  private final ZooKeeper zooKeeper;
  private final List<ACL> acl;
  private final String path;
  private final String digestParentPath;
  private final VersionedValue expected;
  private final byte[] value;
  private final Map<String, byte[]> otherValueByKey;
  private final Consumer<Code> onComplete;

  /** The transaction also sets the keys of {@code otherValueByKey}, whatever their versions. */
  ZnodeCompareAndSet(
      ZooKeeper zooKeeper,
      List<ACL> acl,
      String key,
      VersionedValue expected,
      byte[] value,
      Map<String, byte[]> otherValueByKey,
      Consumer<Code> onComplete) {
    this.zooKeeper = zooKeeper;
    this.acl = acl;
    this.expected = expected;
    this.value = value;
    this.otherValueByKey = otherValueByKey;
    this.onComplete = onComplete;
    path = getPath(key);
    digestParentPath = getPath("digest-" + key);
  }

  void start() {
    commitTransaction(
        List.of(Op.delete(getDigestPath(expected.value()), ANY_VERSION)),
        code -> {
          if (code == Code.NONODE) {
            readDigests();
          } else {
            onComplete.accept(code);
          }
        });
  }

  /**
   * The expected digest is also missing if the key is absent, or was written by version 0.1 or by a
   * backup tool. The second transaction is conditional on the digests that were listed before the
   * value was compared, so it fails if the store has been replaced since.
   */
  private void readDigests() {
    zooKeeper.getChildren(
        digestParentPath,
        false,
        (code, _, _, digests) -> {
          List<Op> conditions = new ArrayList<>();
          if (Code.get(code) == Code.OK) {
            digests.forEach(
                digest -> conditions.add(Op.delete(digestParentPath + "/" + digest, ANY_VERSION)));
            conditions.add(Op.delete(digestParentPath, ANY_VERSION));
          } else if (Code.get(code) != Code.NONODE) {
            onComplete.accept(Code.get(code));
            return;
          }
          conditions.add(Op.create(digestParentPath, EMPTY_VALUE, acl, CreateMode.PERSISTENT));
          compareValueAndCommit(conditions);
        },
        null);
  }

  private void compareValueAndCommit(List<Op> conditions) {
    zooKeeper.getData(
        path,
        false,
        (code, _, _, data, stat) -> {
          if (Code.get(code) != Code.OK && Code.get(code) != Code.NONODE) {
            onComplete.accept(Code.get(code));
          } else if (!expected.equals(
              stat == null ? VersionedValue.ABSENT : new VersionedValue(data, stat.getVersion()))) {
            onComplete.accept(Code.BADVERSION);
          } else {
            // A transaction cannot create a znode only if it is absent.
            createZnodeIfAbsent(ROOT_PATH);
            otherValueByKey.keySet().forEach(key -> createZnodeIfAbsent(getPath(key)));
            commitTransaction(conditions, onComplete);
          }
        },
        null);
  }

  private void commitTransaction(List<Op> conditions, Consumer<Code> callback) {
    List<Op> operations = new ArrayList<>();
    operations.add(
        expected.equals(VersionedValue.ABSENT)
            ? Op.create(path, value, acl, CreateMode.PERSISTENT)
            : Op.setData(path, value, expected.version()));
    operations.addAll(conditions);
    operations.add(Op.create(getDigestPath(value), EMPTY_VALUE, acl, CreateMode.PERSISTENT));
    otherValueByKey.forEach(
        (key, otherValue) -> operations.add(Op.setData(getPath(key), otherValue, ANY_VERSION)));
    zooKeeper.multi(operations, (code, _, _, _) -> callback.accept(Code.get(code)), null);
  }

  private void createZnodeIfAbsent(String znodePath) {
    zooKeeper.create(znodePath, EMPTY_VALUE, acl, CreateMode.PERSISTENT, (_, _, _, _) -> {}, null);
  }

  private String getDigestPath(byte[] content) {
    return digestParentPath + "/" + UUID.nameUUIDFromBytes(content);
  }
}
