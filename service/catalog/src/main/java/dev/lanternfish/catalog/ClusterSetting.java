package dev.lanternfish.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.catalog.settings.Options;
import dev.lanternfish.catalog.settings.Quantities;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What {@code ALTER SYSTEM} sets for the whole cluster. */
public enum ClusterSetting {

  /**
   * 'off' leaves it to administrators to give others access. That restriction is not the default,
   * since analysts share their results. Choose it where data must not spread. Its gain was not
   * measured; see journal/access.md.
   */
  USERS_MAY_SHARE("on", value -> Quantities.choice(value, "on", "off")),
  AUDIT_RETENTION("90d", value -> Quantities.print(Quantities.duration(value, ChronoUnit.DAYS))),

  /** How long after a table begins to change its files are first merged. */
  AUTO_OPTIMIZE_DELAY(
      "1min", value -> Quantities.print(Quantities.duration(value, ChronoUnit.SECONDS))),

  /**
   * This and the other ldap settings take passwords and groups from a directory. They are off,
   * since they need its address. Set them where the company has one. Their gain was not measured,
   * and they have no journal entry.
   */
  LDAP_URL("", ClusterSetting::ldapUrl),
  LDAP_USER_DN("", ClusterSetting::userDn),
  LDAP_GROUP_BASE("", UnaryOperator.identity()),
  LDAP_CA_FILE("", UnaryOperator.identity()),
  /**
   * This and the other oidc settings let a signed token stand for a password, so that users need
   * none here. They are off, since they need an issuer's address. Set them where the company has
   * single sign-on. See journal/token-logins.md.
   */
  OIDC_ISSUER("", ClusterSetting::issuerUrl),
  OIDC_AUDIENCE("", UnaryOperator.identity()),
  OIDC_USER_CLAIM("sub", ClusterSetting::claim),
  OIDC_GROUPS_CLAIM("groups", ClusterSetting::claim),
  OIDC_CA_FILE("", UnaryOperator.identity());

  private static final Keyspace<String> KEYSPACE = Keyspace.of("cluster setting", String.class);

  private final String defaultValue;
  private final UnaryOperator<String> parser;

  ClusterSetting(String defaultValue, UnaryOperator<String> parser) {
    this.defaultValue = defaultValue;
    this.parser = parser;
  }

  public static ClusterSetting named(String name) {
    return Arrays.stream(values())
        .filter(setting -> setting.sqlName().equals(name))
        .findFirst()
        .orElseThrow(() -> KEYSPACE.missing(name));
  }

  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String get(CatalogView catalog) {
    return catalog.get(KEYSPACE, sqlName()).orElse(defaultValue);
  }

  /** A null value restores the default. */
  public void set(CatalogView catalog, @Nullable String value) {
    if (value != null) {
      catalog.put(
          KEYSPACE,
          sqlName(),
          new Options("cluster", Map.of(sqlName(), value)).required(sqlName(), parser));
    } else if (catalog.contains(KEYSPACE, sqlName())) {
      catalog.remove(KEYSPACE, sqlName());
    }
  }

  /** Passwords travel over it, so it is plain only within the machine. */
  private static String ldapUrl(String value) {
    checkArgument(
        value.matches("(ldaps://[\\w.-]+|ldap://(localhost|127\\.0\\.0\\.1))(:\\d{1,5})?/?"),
        "expected ldaps://host[:port], or ldap:// on loopback");
    return value;
  }

  /** Its keys decide who logs in, so it is plain only within the machine. */
  private static String issuerUrl(String value) {
    checkArgument(
        value.matches(
            "(https://[\\w.-]+|http://(localhost|127\\.0\\.0\\.1|\\[::1]))(:\\d{1,5})?(/[\\w.~%/-]*)?"),
        "expected https://host[:port][/path], or http:// on loopback");
    return value;
  }

  private static String claim(String value) {
    checkArgument(!value.isBlank(), "expected the name of a claim");
    return value;
  }

  private static String userDn(String value) {
    checkArgument(value.contains("{user}"), "expected a name with {user} in it");
    return value;
  }
}
