package io.puffinwal.ownership.internal.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** The names of the logs in which a group keeps its own state. Immutable. */
public record GroupLogNames(String groupName) {
  /** The prefix of the logs of all groups. */
  public static final String ROOT_PREFIX = "_groups/";

  public static final int MAX_LOG_NAME_BYTES = 255;

  private static final String ASSIGNMENT_SUFFIX = "/assignments";
  private static final int MAX_GROUP_NAME_BYTES = 64;
  private static final int MAX_MEMBER_NAME_BYTES = 160;

  public GroupLogNames {
    checkName("groupName", groupName, MAX_GROUP_NAME_BYTES);
    if (groupName.contains("/")) {
      throw new IllegalArgumentException("groupName must not contain '/': value=" + groupName);
    }
  }

  /** Returns the names of the groups whose assignment logs are among {@code logNames}. */
  public static List<String> listGroupNames(List<String> logNames) {
    return logNames.stream()
        .filter(name -> name.matches(ROOT_PREFIX + "[^/]+" + ASSIGNMENT_SUFFIX))
        .map(name -> name.substring(ROOT_PREFIX.length(), name.lastIndexOf('/')))
        .sorted()
        .toList();
  }

  public static void checkMemberName(String parameterName, String value) {
    checkName(parameterName, value, MAX_MEMBER_NAME_BYTES);
  }

  public static void checkLogName(String logName) {
    checkName("logName", logName, MAX_LOG_NAME_BYTES);
  }

  private static void checkName(String parameterName, String value, int maxBytes) {
    if (value.isEmpty()
        || value.getBytes(UTF_8).length > maxBytes
        || value.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "%s must have 1 to %d bytes of UTF-8 without control characters: value=%s"
              .formatted(parameterName, maxBytes, value));
    }
  }

  /** Returns the log whose writer is the coordinator. */
  public String getAssignmentLog() {
    return ROOT_PREFIX + groupName + ASSIGNMENT_SUFFIX;
  }

  /** Returns the log in which a new member asks the coordinator to list the heartbeat logs. */
  String getJoinLog() {
    return ROOT_PREFIX + groupName + "/joins";
  }

  /** Members share a few sets of scratch logs, because a log leaves an entry even if deleted. */
  public String getWarmUpPrefix(String memberName) {
    return ROOT_PREFIX + groupName + "/warm-up/" + Math.floorMod(memberName.hashCode(), 16) + "/";
  }

  String getHeartbeatPrefix() {
    return ROOT_PREFIX + groupName + "/members/";
  }

  public String getHeartbeatLog(String memberName) {
    return getHeartbeatPrefix() + memberName;
  }
}
