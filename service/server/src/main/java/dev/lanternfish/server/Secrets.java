package dev.lanternfish.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a node takes from its environment and keeps from SQL users, administrators included. */
public final class Secrets {
  public static final String CLUSTER_SECRET = "LANTERNFISH_SECRET";
  public static final String CLUSTER_SECRET_FILE = "LANTERNFISH_SECRET_FILE";
  public static final String ADMIN_PASSWORD = "LANTERNFISH_ADMIN_PASSWORD";

  /** The variables that no option of a gateway or a catalog may name. */
  static final Set<String> OWN =
      Set.of(
          CLUSTER_SECRET,
          ADMIN_PASSWORD,
          "AWS_SECRET_ACCESS_KEY",
          "AWS_SESSION_TOKEN",
          "AWS_CONTAINER_AUTHORIZATION_TOKEN");

  /** The tail of a wrapped line must not pass for a secret. */
  private static final int SHORTEST_IN_FILE = 16;

  private static final int MOST_IN_FILE = 2;

  private final Map<String, String> environment;
  private final Reloaded<List<String>> clusterSecrets;

  public Secrets(Map<String, String> environment) throws IOException {
    this.environment = environment;
    clusterSecrets = new Reloaded<>(files(), this::parse);
  }

  List<Path> files() {
    String file = variable(CLUSTER_SECRET_FILE);
    return file.isEmpty() ? List.of() : List.of(Path.of(file));
  }

  /** One, or more during a change. */
  Reloaded<List<String>> clusterSecrets() {
    return clusterSecrets;
  }

  /** The administrator's password in a new cluster. The default does not give the secret away. */
  public String adminPassword() {
    String chosen = variable(ADMIN_PASSWORD);
    return chosen.isEmpty() ? derivedPasswords().getFirst() : chosen;
  }

  List<String> derivedPasswords() {
    return derive("the administrator's first password");
  }

  /** A text for each cluster secret, which does not give it away. */
  List<String> derive(String purpose) {
    return clusterSecrets.get().stream()
        .map(secret -> Hashing.hmacSha256(secret.getBytes(UTF_8)))
        .map(hmac -> hmac.hashString(purpose, UTF_8).toString())
        .toList();
  }

  /** The variables that api_key_env may name, which sends their value to the gateway's URL. */
  Map<String, String> apiKeys() {
    return Maps.filterKeys(environment, name -> !OWN.contains(name));
  }

  private List<String> parse(List<String> fileTexts) {
    List<String> secrets = new ArrayList<>();
    if (!variable(CLUSTER_SECRET).isEmpty()) {
      secrets.add(variable(CLUSTER_SECRET));
    }
    for (String text : fileTexts) {
      List<String> lines = text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
      checkArgument(
          !lines.isEmpty()
              && lines.size() <= MOST_IN_FILE
              && lines.stream().allMatch(line -> line.length() >= SHORTEST_IN_FILE),
          "%s must hold one or two secrets, each on a line of at least %s characters",
          variable(CLUSTER_SECRET_FILE),
          SHORTEST_IN_FILE);
      secrets.addAll(lines);
    }
    checkArgument(
        !secrets.isEmpty(),
        "set %s to the same random text on every node, or %s to a file that holds it",
        CLUSTER_SECRET,
        CLUSTER_SECRET_FILE);
    checkArgument(
        !secrets.contains(variable(ADMIN_PASSWORD)),
        "%s must differ from %s, or whoever logs in could join as a node",
        ADMIN_PASSWORD,
        CLUSTER_SECRET);
    return List.copyOf(secrets);
  }

  private String variable(String name) {
    String value = environment.getOrDefault(name, "");
    // Java puts it for each byte that it cannot decode, so different secrets would be equal.
    checkArgument(
        value.indexOf('\uFFFD') < 0, "%s must be UTF-8, and be read in a UTF-8 locale", name);
    return value;
  }
}
