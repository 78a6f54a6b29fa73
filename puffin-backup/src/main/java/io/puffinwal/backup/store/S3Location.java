package io.puffinwal.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The parts of {@code s3://BUCKET/PATH?NAME=VALUE&...}.
 *
 * @param keyPrefix empty, or ends with a slash
 */
record S3Location(String bucket, String keyPrefix, Map<String, String> parameters) {
  static final String ENDPOINT = "endpoint";
  static final String REGION = "region";
  static final String ENCRYPTION = "sse";
  static final String KMS_KEY_ID = "sseKmsKeyId";
  private static final List<String> PARAMETER_NAMES =
      List.of(ENDPOINT, REGION, ENCRYPTION, KMS_KEY_ID);

  static S3Location parseUrl(String url) {
    String[] pathAndQuery = url.substring("s3://".length()).split("\\?", 2);
    String[] bucketAndPath = pathAndQuery[0].split("/", 2);
    if (!bucketAndPath[0].matches("[A-Za-z0-9._-]+")) {
      throw new IllegalArgumentException("The store's URL has no valid bucket name.");
    }
    Map<String, String> parameters = new HashMap<>();
    if (pathAndQuery.length > 1) {
      for (String parameter : pathAndQuery[1].split("&", -1)) {
        String[] nameAndValue = parameter.split("=", 2);
        if (!PARAMETER_NAMES.contains(nameAndValue[0]) || nameAndValue.length < 2) {
          throw new IllegalArgumentException(
              "The store's URL has an unknown or empty parameter: name=%s knownNames=%s"
                  .formatted(nameAndValue[0], PARAMETER_NAMES));
        }
        parameters.put(nameAndValue[0], URLDecoder.decode(nameAndValue[1], UTF_8));
      }
    }
    if (!parameters.getOrDefault(ENDPOINT, "https://host").matches("https?://.+")) {
      throw new IllegalArgumentException(
          "The store's endpoint must start with https:// or http://: endpoint="
              + parameters.get(ENDPOINT));
    }
    if (parameters.containsKey(KMS_KEY_ID)) {
      parameters.putIfAbsent(ENCRYPTION, "aws:kms");
    }
    String path = bucketAndPath.length < 2 ? "" : bucketAndPath[1].replaceAll("^/+|/+$", "");
    return new S3Location(bucketAndPath[0], path.isEmpty() ? "" : path + "/", parameters);
  }
}
