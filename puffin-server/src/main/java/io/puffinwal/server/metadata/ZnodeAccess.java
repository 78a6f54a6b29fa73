package io.puffinwal.server.metadata;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.curator.framework.AuthInfo;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;
import org.jspecify.annotations.Nullable;

/**
 * The credentials and the access control list of the cluster's znodes. Immutable.
 *
 * <p>A session authenticates with every secret of the file, and the list grants access to only the
 * first. A secret can thus be rotated without a moment in which some node lacks access.
 */
final class ZnodeAccess {
  private static final String SCHEME = "digest";
  private static final String USER_PREFIX = "puffin:";
  private static final int MIN_SECRET_LENGTH = 16;
  static final int ANY_VERSION = -1;

  private final List<String> credentials;
  private final List<ACL> acl;

  private ZnodeAccess(List<String> credentials, List<ACL> acl) {
    this.credentials = credentials;
    // ZooKeeper calls contains(null), which immutable lists reject.
    this.acl = new ArrayList<>(acl);
  }

  /**
   * Reads one secret per line. Without a file, every client of the ensemble has access.
   *
   * @throws IllegalArgumentException if the file is unreadable or empty, or a secret is too short
   */
  static ZnodeAccess load(@Nullable Path secretFile) {
    if (secretFile == null) {
      return new ZnodeAccess(List.of(), ZooDefs.Ids.OPEN_ACL_UNSAFE);
    }
    try {
      List<String> secrets =
          Files.readString(secretFile)
              .replace("\uFEFF", "")
              .lines()
              .map(String::strip)
              .filter(line -> !line.isEmpty())
              .toList();
      if (secrets.stream().mapToInt(String::length).min().orElse(0) < MIN_SECRET_LENGTH) {
        throw new IllegalArgumentException(
            "ZooKeeper secret file %s must contain secrets of at least %d characters, one per line. Create one with: openssl rand -hex 32"
                .formatted(secretFile, MIN_SECRET_LENGTH));
      }
      List<String> credentials = secrets.stream().map(USER_PREFIX::concat).toList();
      Id id = new Id(SCHEME, DigestAuthenticationProvider.generateDigest(credentials.getFirst()));
      return new ZnodeAccess(credentials, List.of(new ACL(ZooDefs.Perms.ALL, id)));
    } catch (IOException | NoSuchAlgorithmException e) {
      throw new IllegalArgumentException(
          "Cannot read ZooKeeper secret file %s as UTF-8 text: %s"
              .formatted(secretFile, e.getClass().getSimpleName()),
          e);
    }
  }

  boolean hasSecret() {
    return !credentials.isEmpty();
  }

  List<AuthInfo> listAuthInfos() {
    return credentials.stream()
        .map(credential -> new AuthInfo(SCHEME, credential.getBytes(StandardCharsets.UTF_8)))
        .toList();
  }

  List<ACL> getAcl() {
    return acl;
  }

  /**
   * Sets the list on {@code path} and its descendants where it differs. A parent is protected
   * before its children are listed, so no other client can add a child that is missed.
   */
  CompletableFuture<Void> protectTree(ZooKeeper zooKeeper, String path) {
    CompletableFuture<Boolean> isOutdated = new CompletableFuture<>();
    zooKeeper.getACL(
        path,
        null,
        (code, _, _, currentAcl, _) ->
            completeRequest(isOutdated, code, path, currentAcl != null && !acl.equals(currentAcl)),
        null);
    return isOutdated
        .thenCompose(needsUpdate -> needsUpdate ? setAcl(zooKeeper, path) : isOutdated)
        .thenCompose(_ -> listChildren(zooKeeper, path))
        .thenCompose(
            children ->
                CompletableFuture.allOf(
                    children.stream()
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
