package dev.lanternfish.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.util.Map;
import java.util.Set;

/** What a node takes from its environment and keeps from SQL users, administrators included. */
public final class Secrets {
  public static final String CLUSTER_SECRET = "LANTERNFISH_SECRET";
  public static final String ADMIN_PASSWORD = "LANTERNFISH_ADMIN_PASSWORD";

  private static final Set<String> NOT_API_KEYS =
      Set.of(CLUSTER_SECRET, ADMIN_PASSWORD, "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN");

  private final Map<String, String> environment;

  public Secrets(Map<String, String> environment) {
    this.environment = environment;
    checkArgument(
        !clusterSecret().isEmpty(), "set %s to the same random text on every node", CLUSTER_SECRET);
    checkArgument(
        !adminPassword().equals(clusterSecret()),
        "%s must differ from %s, or whoever logs in could join as a node",
        ADMIN_PASSWORD,
        CLUSTER_SECRET);
  }

  String clusterSecret() {
    return environment.getOrDefault(CLUSTER_SECRET, "");
  }

  /** The administrator's password in a new cluster. The default does not give the secret away. */
  public String adminPassword() {
    String chosen = environment.getOrDefault(ADMIN_PASSWORD, "");
    return chosen.isEmpty()
        ? Hashing.hmacSha256(clusterSecret().getBytes(UTF_8))
            .hashString("the administrator's first password", UTF_8)
            .toString()
        : chosen;
  }

  /** The variables that api_key_env may name, which sends their value to the gateway's URL. */
  Map<String, String> apiKeys() {
    return Maps.filterKeys(environment, name -> !NOT_API_KEYS.contains(name));
  }
}
