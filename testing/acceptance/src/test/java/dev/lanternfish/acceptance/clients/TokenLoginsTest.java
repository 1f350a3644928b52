package dev.lanternfish.acceptance.clients;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.core.Json;
import dev.lanternfish.knownbugs.KnownBug;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real clients log in with the tokens of a real OpenID provider. */
@Timeout(240)
class TokenLoginsTest {
  private static final List<String> ANALYSTS = List.of("Analysts", "admin", "unknown");
  private static final Map<String, List<String>> GROUPS =
      Map.of(
          "ana", ANALYSTS,
          "admin", ANALYSTS,
          "boss", ANALYSTS,
          "local", ANALYSTS,
          "leaver", ANALYSTS,
          "analysts", ANALYSTS,
          "stranger", List.of("unknown"),
          "busy", manyGroups(500),
          "busier", manyGroups(1000));

  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start(1, 1, shape -> shape, Map.of("no_proxy", "*", "NO_PROXY", "*"));

  @AutoClose private final Sql admin = CLUSTER.connect();
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  @AutoClose private final OpenIdProvider issuer;

  TokenLoginsTest(@TempDir Path dir) throws Exception {
    issuer = new OpenIdProvider(dir, GROUPS);
    admin.run(
        """
        ALTER SYSTEM SET oidc_issuer = '%s';
        ALTER SYSTEM SET oidc_audience = 'lanternfish';
        ALTER SYSTEM SET oidc_ca_file = %s"""
            .formatted(issuer.url(), Sql.literal(issuer.certificate())));
  }

  @BeforeAll
  static void define() throws Exception {
    try (Sql admin = CLUSTER.connect()) {
      admin.run(
          """
          CREATE ROLE analysts; CREATE USER boss SUPERUSER; CREATE USER local PASSWORD 'their-own';
          CREATE TABLE t AS SELECT 7 AS n; GRANT SELECT ON t TO analysts""");
    }
  }

  @Test
  void eachClientLogsInWithAToken() throws Exception {
    for (String algorithm : List.of("RS256", "ES256")) {
      try (Sql ana = logIn("ana", issuer.token("ana", "lanternfish", algorithm))) {
        assertThat(ana.rows("SELECT member_of FROM system.users"))
            .containsExactly(List.of("{analysts}"));
      }
    }
    // Its token has over 12 kB.
    String token = issuer.token("busy");
    var environment = new HashMap<>(CLUSTER.nodes().clientEnvironment(0));
    environment.putAll(Map.of("PGUSER", "busy", "PGPASSWORD", token, "PGSSLMODE", "require"));
    String query = "SELECT current_user || n FROM t";
    assertThat(Program.start(CLUSTER.dir(), environment, "psql", "-XAtc", query).finish(0))
        .isEqualTo("busy7\n");
    String script =
        """
        import os, psycopg
        from pyiceberg.catalog.rest import RestCatalog
        print(psycopg.connect().execute('%s').fetchone()[0])
        print(RestCatalog('c', uri='%s', token=os.environ['PGPASSWORD']).list_tables('public'))"""
            .formatted(query, address("/iceberg"));
    assertThat(Program.start(CLUSTER.dir(), environment, "python", "-c", script).finish(0))
        .endsWith("busy7\n[('public', 't')]\n");
    assertThat(catalog("Basic " + base64("busy:" + token)).statusCode()).isEqualTo(200);
    assertThat(signIn("busy", token).statusCode()).isEqualTo(200);
  }

  @Test
  void wrongTokensAreRefusedEverywhereAndNoneIsWrittenDown() throws Exception {
    String token = issuer.token("ana");
    List<String> parts = List.of(token.split("\\.", -1));
    String others = issuer.token("stranger");
    Map<String, String> wrong =
        Map.of(
            issuer.token("ana", "payroll", "RS256"),
            "oidc_audience",
            base64("{\"alg\":\"none\"}").replace("=", "") + "." + parts.get(1) + ".",
            "signed with RS256",
            parts.get(0) + "." + parts.get(1) + others.substring(others.lastIndexOf('.')),
            "not signed by",
            others,
            "does not name that user",
            issuer.token("busier"),
            "longer than");
    for (Map.Entry<String, String> each : wrong.entrySet()) {
      assertRefused("ana", each.getKey(), "28P01").hasMessageContaining(each.getValue());
      assertThat(signIn("ana", each.getKey()).statusCode()).isEqualTo(401);
      assertThat(catalog("Bearer " + each.getKey()).statusCode()).isEqualTo(401);
      logIn("ana", token).close();
    }
    assertRefused("ana", "", "28P01");
    assertRefused("ana", token.repeat(200), "54000", "08001", "08006");
    assertRefused(token, "ana", "28P01");
    assertThat(signIn(token, token).body()).doesNotContain(parts.get(1));

    String audit = admin.rows("SELECT * FROM system.audit").toString();
    assertThat(audit).contains("is not for oidc_audience", "(a token)").doesNotContain("eyJ");
    try (Stream<Path> files = Files.walk(CLUSTER.dir())) {
      assertThat(files.filter(file -> file.toString().endsWith(".log")))
          .isNotEmpty()
          .allSatisfy(log -> assertThat(log).content(ISO_8859_1).doesNotContain("eyJ"));
    }
  }

  @Test
  void noTokenAdmitsAnAdministratorAUserWithAPasswordOrAGroup() throws Exception {
    logIn("leaver", issuer.token("leaver")).close();
    admin.run("ALTER USER leaver NOLOGIN");
    for (String user : List.of("admin", "boss", "local", "analysts", "stranger", "leaver")) {
      String token = issuer.token(user);
      assertRefused(user, token, "28P01");
      assertThat(signIn(user, token).statusCode()).isEqualTo(401);
      assertThat(catalog("Bearer " + token).statusCode()).isEqualTo(401);
    }
    assertThat(
            admin.rows(
                "SELECT name FROM system.users WHERE name IN ('admin', 'boss', 'local', 'analysts', 'stranger') AND (name = 'stranger' OR cardinality(member_of) > 0)"))
        .isEmpty();
    logIn("local", "their-own").close();
    try (Sql ana = logIn("ana", issuer.token("ana"))) {
      assertFails(ana, "ALTER USER ana PASSWORD 'for ever'", "42501");
      assertFails(ana, "ALTER SYSTEM SET oidc_audience = 'payroll'", "42501");
    }
    assertFails(admin, "ALTER SYSTEM SET oidc_issuer = 'http://issuer.invalid'", "22023");
  }

  @Test
  @KnownBug(value = "Z6721", failure = "not to contain: \"open-sesame\"")
  void thePasswordInARefusedIssuersAddressIsNotAudited() throws Exception {
    assertFails(
        admin, "ALTER SYSTEM SET oidc_issuer = 'https://me:open-sesame@127.0.0.1'", "22023");

    assertThat(
            admin.rows("SELECT sql, error FROM system.audit WHERE error_code = '22023'").toString())
        .doesNotContain("open-sesame");
  }

  @Test
  void newKeysAreFoundAndReplaceTheOld() throws Exception {
    String old = issuer.token("ana");
    logIn("ana", old).close();
    issuer.replaceKeys();
    String token = issuer.token("ana");
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofSeconds(1))
        .ignoreExceptions()
        .untilAsserted(() -> logIn("ana", token).close());
    assertRefused("ana", old, "28P01");
  }

  @Test
  void anIssuerThatIsDownOrNotTrustedShutsOutOnlyItsUsers() throws Exception {
    String token = issuer.token("ana");
    admin.run("ALTER SYSTEM RESET oidc_ca_file");
    assertRefused("ana", token, "57P03");

    issuer.close();
    admin.run("ALTER SYSTEM SET oidc_ca_file = " + Sql.literal(issuer.certificate()));
    assertRefused("ana", token, "57P03");
    assertThat(signIn("ana", token).statusCode()).isEqualTo(503);
    assertThat(catalog("Bearer " + token).statusCode()).isEqualTo(503);
    CLUSTER.connect().close();
    logIn("local", "their-own").close();
  }

  private static List<String> manyGroups(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> i == 0 ? "analysts" : "some-department-" + i)
        .toList();
  }

  private static Sql logIn(String user, String password) throws Exception {
    return new Sql(DriverManager.getConnection(CLUSTER.nodes().jdbcUrl(0), user, password));
  }

  /** A client may miss the reason if the server hangs up on a message that is still being sent. */
  private static AbstractThrowableAssert<?, ?> assertRefused(
      String user, String password, String... states) {
    return assertThatThrownBy(() -> logIn(user, password).close())
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).as(error.getMessage()).isIn(List.of(states)));
  }

  private HttpResponse<String> signIn(String user, String password) throws Exception {
    byte[] body = Json.write(Map.of("user", user, "password", password));
    return http.send(
        HttpRequest.newBuilder(address("/api/sign-in"))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private HttpResponse<String> catalog(String authorization) throws Exception {
    return http.send(
        HttpRequest.newBuilder(address("/iceberg/v1/config"))
            .header("Authorization", authorization)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static URI address(String path) throws Exception {
    return URI.create(
        "http://127.0.0.1:" + CLUSTER.nodes().nodes().getFirst().status().httpPort() + path);
  }

  private static String base64(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
  }
}
