package io.puffinwal.server.metadata;

import static io.puffinwal.server.metadata.ZooKeeperMetadataStore.EMPTY_VALUE;
import static io.puffinwal.server.metadata.ZooKeeperMetadataStore.ROOT_PATH;

import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.runtime.InputFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.Security;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.jspecify.annotations.Nullable;

/**
 * The credentials and the access control list of the cluster's znodes. Thread-safe.
 *
 * <p>A session authenticates with every secret of the file, and the list grants access to only the
 * first. A secret can thus be rotated without a moment in which some node lacks access.
 */
final class ZnodeAccess {
  private static final String SCHEME = "digest";
  private static final String USER_PREFIX = "puffin:";
  private static final String PROBE_PREFIX = "acl-probe-";
  private static final int MIN_SECRET_LENGTH = 16;
  static final int ANY_VERSION = -1;

  private final List<String> credentials;

  /** With a secret, all identities of the session until {@link #protectZnodes} has narrowed it. */
  private volatile List<ACL> acl;

  private volatile boolean isDeferred;

  private ZnodeAccess(List<String> credentials, List<ACL> acl) {
    this.credentials = credentials;
    this.acl = acl;
  }

  /**
   * Reads one secret per line, except for comments. Without a file, every client of the ensemble
   * has access.
   *
   * @throws IllegalArgumentException if the file is unreadable or empty, or a secret is too short
   */
  static ZnodeAccess load(@Nullable Path secretFile) {
    if (secretFile == null) {
      return new ZnodeAccess(List.of(), ZooDefs.Ids.OPEN_ACL_UNSAFE);
    }
    try {
      List<String> lines =
          StandardCharsets.UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(InputFiles.readBytes(secretFile)))
              .toString()
              .replace("\uFEFF", "")
              .lines()
              .map(String::strip)
              .filter(line -> !line.isEmpty())
              .toList();
      List<String> secrets = lines.stream().filter(line -> !isComment(line)).toList();
      if (secrets.stream().mapToInt(String::length).min().orElse(0) < MIN_SECRET_LENGTH) {
        throw new IllegalArgumentException(
            "ZooKeeper secret file %s must contain secrets of at least %d characters, one per line. Create one with: openssl rand -hex 32"
                .formatted(secretFile, MIN_SECRET_LENGTH));
      }
      // Release 0.3.0 may have put a comment in the ACL, so the session authenticates with those
      // too.
      return new ZnodeAccess(
          Stream.concat(secrets.stream(), lines.stream())
              .distinct()
              .map(USER_PREFIX::concat)
              .toList(),
          ZooDefs.Ids.CREATOR_ALL_ACL);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "Cannot read ZooKeeper secret file %s as UTF-8 text: %s"
              .formatted(secretFile, e.getClass().getSimpleName()),
          e);
    }
  }

  /** A generated secret may start with '#', but is long and has no whitespace. */
  private static boolean isComment(String line) {
    return line.startsWith("#")
        && (line.length() < MIN_SECRET_LENGTH || line.chars().anyMatch(Character::isWhitespace));
  }

  /** Returns why a restart with the current content of {@code secretFile} would fail, or null. */
  @Nullable String findFileError(Path secretFile) {
    try {
      return load(secretFile).credentials.contains(credentials.getFirst())
          ? null
          : "ZooKeeper secret file %s lacks the secret in use, so a restart would lose access to the znodes"
              .formatted(secretFile);
    } catch (IllegalArgumentException e) {
      return e.getMessage();
    }
  }

  boolean hasSecret() {
    return !credentials.isEmpty();
  }

  void addCredentials(ZooKeeper zooKeeper) {
    credentials.forEach(
        credential -> zooKeeper.addAuthInfo(SCHEME, credential.getBytes(StandardCharsets.UTF_8)));
  }

  List<ACL> getAcl() {
    return acl;
  }

  /** Returns true while the znodes stay open for the nodes of an earlier release. */
  boolean isDeferred() {
    return isDeferred;
  }

  /**
   * Protects the root and its descendants. The result is false if the root does not exist, or if
   * the protection is deferred.
   */
  CompletableFuture<Boolean> protectZnodes(ZooKeeper zooKeeper) {
    return readAcl(zooKeeper, ROOT_PATH)
        .thenCompose(
            rootAcl ->
                rootAcl.equals(ZooDefs.Ids.OPEN_ACL_UNSAFE)
                    ? hasEarlierRelease(zooKeeper)
                    : CompletableFuture.completedFuture(false))
        .thenCompose(
            mayLackSecret -> {
              isDeferred = mayLackSecret;
              acl = mayLackSecret ? ZooDefs.Ids.OPEN_ACL_UNSAFE : ZooDefs.Ids.CREATOR_ALL_ACL;
              return mayLackSecret ? CompletableFuture.completedFuture(false) : applyAcl(zooKeeper);
            });
  }

  /**
   * Yields true if a node has last started with release 0.3. The upgrade from it can introduce the
   * secret, and the first upgraded node must not lock out the others.
   */
  private static CompletableFuture<Boolean> hasEarlierRelease(ZooKeeper zooKeeper) {
    String path = ROOT_PATH + "/" + StoredClusterState.KEY;
    CompletableFuture<Optional<byte[]>> value = new CompletableFuture<>();
    zooKeeper.getData(
        path,
        false,
        (code, _, _, data, _) -> completeRequest(value, code, path, Optional.ofNullable(data)),
        null);
    return value.thenApply(data -> data.filter(ZnodeAccess::listsEarlierRelease).isPresent());
  }

  private static boolean listsEarlierRelease(byte[] clusterState) {
    try {
      StoredClusterState stored = StoredClusterState.decodeCopy(clusterState);
      return stored != null
          && stored.state().nodes().values().stream()
              .map(NodeInfo::release)
              .anyMatch(
                  release ->
                      !release.equals(Release.UNKNOWN)
                          && release.maxFeatureLevel() < Release.RELEASE_040_FEATURE_LEVEL);
    } catch (MalformedDataException e) {
      // No node can run on this state, so none is locked out.
      return false;
    }
  }

  private CompletableFuture<Boolean> applyAcl(ZooKeeper zooKeeper) {
    return readSessionAcl(zooKeeper)
        .thenCompose(
            sessionAcl -> {
              if (sessionAcl.isEmpty()) {
                return CompletableFuture.completedFuture(false);
              }
              // ZooKeeper calls contains(null), which immutable lists reject.
              acl =
                  new ArrayList<>(
                      sessionAcl.stream().filter(entry -> isFirstSecret(entry.getId())).toList());
              return protectTree(zooKeeper, ROOT_PATH).thenApply(_ -> true);
            });
  }

  /**
   * Only the server knows its digest algorithm, so it expands the auth scheme on a temporary znode.
   */
  private static CompletableFuture<List<ACL>> readSessionAcl(ZooKeeper zooKeeper) {
    String path = ROOT_PATH + "/" + PROBE_PREFIX + UUID.randomUUID();
    CompletableFuture<Boolean> creation = new CompletableFuture<>();
    zooKeeper.create(
        path,
        EMPTY_VALUE,
        ZooDefs.Ids.CREATOR_ALL_ACL,
        CreateMode.EPHEMERAL,
        (code, _, _, _) -> completeRequest(creation, code, path, true),
        null);
    CompletableFuture<List<ACL>> sessionAcl = readAcl(zooKeeper, path);
    zooKeeper.delete(path, ANY_VERSION, (_, _, _) -> {}, null);
    return creation.thenCompose(_ -> sessionAcl);
  }

  /** The session also has the identities of the other secrets and of its TLS certificate. */
  private boolean isFirstSecret(Id id) {
    return id.getScheme().equals(SCHEME)
        && credentials.stream().skip(1).noneMatch(credential -> isDigestOf(id, credential));
  }

  private static boolean isDigestOf(Id id, String credential) {
    try {
      for (String algorithm : Security.getAlgorithms("MessageDigest")) {
        byte[] digest =
            MessageDigest.getInstance(algorithm)
                .digest(credential.getBytes(StandardCharsets.UTF_8));
        if (id.getId().equals(USER_PREFIX + Base64.getEncoder().encodeToString(digest))) {
          return true;
        }
      }
      return false;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK lacks a digest algorithm that it lists", e);
    }
  }

  /** Reads the list of {@code path}, which is empty if it does not exist. */
  private static CompletableFuture<List<ACL>> readAcl(ZooKeeper zooKeeper, String path) {
    CompletableFuture<List<ACL>> result = new CompletableFuture<>();
    zooKeeper.getACL(
        path,
        null,
        (code, _, _, entries, _) ->
            completeRequest(result, code, path, entries == null ? List.of() : entries),
        null);
    return result;
  }

  /**
   * Sets the list on {@code path} and its descendants where it differs. A parent is protected
   * before its children are listed, so no other client can add a child that is missed.
   */
  private CompletableFuture<Void> protectTree(ZooKeeper zooKeeper, String path) {
    return readAcl(zooKeeper, path)
        .thenCompose(
            current ->
                acl.equals(current)
                    ? CompletableFuture.completedFuture(false)
                    : setAcl(zooKeeper, path))
        .thenCompose(_ -> listChildren(zooKeeper, path))
        .thenCompose(
            children ->
                CompletableFuture.allOf(
                    children.stream()
                        .filter(child -> !child.startsWith(PROBE_PREFIX))
                        .map(child -> protectTree(zooKeeper, path + "/" + child))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  /** Lists the children of {@code path}, which are none if it does not exist. */
  static CompletableFuture<List<String>> listChildren(ZooKeeper zooKeeper, String path) {
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    zooKeeper.getChildren(
        path,
        false,
        (code, _, _, children) ->
            completeRequest(result, code, path, children == null ? List.of() : children),
        null);
    return result;
  }

  private CompletableFuture<Boolean> setAcl(ZooKeeper zooKeeper, String path) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    zooKeeper.setACL(
        path, acl, ANY_VERSION, (code, _, _, _) -> completeRequest(result, code, path, true), null);
    return result;
  }

  private static <T> void completeRequest(
      CompletableFuture<T> result, int code, String path, T value) {
    if (Code.get(code) == Code.OK || Code.get(code) == Code.NONODE) {
      result.complete(value);
    } else {
      result.completeExceptionally(KeeperException.create(Code.get(code), path));
    }
  }
}
