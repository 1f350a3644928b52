package dev.lanternfish.acceptance.gateways;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.core.attachment.Attachment;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Media;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The fake model reads an attachment as {@code [md5]}, so a plain call on such a text gives the
 * right answer.
 */
class AttachmentsTest {
  private static final int FILES = 140;
  private static final String FILE = "read_file('uploads', path)";
  private static final AtomicInteger CASES = new AtomicInteger();

  @AutoClose static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2).withModels(5000);

  private static Path uploads;

  @AutoClose private Sql sql;

  /** Sets this case's inputs apart from the others'. */
  private final String tag = "case" + CASES.incrementAndGet();

  private final String text = "'[tag:" + tag + "]'";

  @BeforeAll
  static void load() throws Exception {
    uploads = Files.createDirectories(CLUSTER.dir().resolve("uploads"));
    List<String> rows = new ArrayList<>();
    for (int id = 0; id < FILES; id++) {
      MediaType type = MediaType.values()[id % MediaType.values().length];
      rows.add(
          "(%d, 'f%1$d', '%s', '%s')".formatted(id, type, write("f" + id, type, "file " + id)));
    }
    try (Sql sql = CLUSTER.connect()) {
      sql.run(
          """
          CREATE LOCATION uploads WITH (url = '%s');
          CREATE TABLE files AS SELECT * FROM (VALUES %s) v (id, path, type, seen);
          CREATE GATEWAY claude WITH (url = '%3$s', api = 'anthropic', requests_per_second = 5000);
          CREATE GATEWAY narrow WITH (url = '%3$s', requests_per_second = 5000, max_in_flight = 2);
          CREATE MODEL claude WITH (gateway = 'claude');
          CREATE MODEL narrow WITH (gateway = 'narrow');
          CREATE MODEL packed WITH (gateway = 'main', pack_rows = 16, vouch_for = 'audio');
          CREATE MODEL vouched WITH (gateway = 'main', vouch_for = 'image, pdf, audio');
          ALTER MODEL small SET (vouch_for = 'audio');
          CREATE MODEL ears WITH (gateway = 'main', kind = 'transcription', input_price = 6, parameters = '{"languages": ["en"]}');
          CREATE MODEL old_ears WITH (gateway = 'narrow', kind = 'transcription');
          ALTER MODEL small SET DEFAULT;
          ALTER MODEL ears SET DEFAULT"""
              .formatted(uploads, String.join(", ", rows), CLUSTER.gateway().url()));
    }
  }

  /** Returns what the model sees. */
  private static String write(String path, MediaType type, String label) throws IOException {
    byte[] content = Media.sample(type, label);
    Files.write(uploads.resolve(path), content);
    return Media.asText(content);
  }

  @BeforeEach
  void connect() throws Exception {
    CLUSTER.gateway().configure(Map.of("stalled", false, "reject_media", "", "share_500", 0));
    CLUSTER.gateway().reset();
    sql = CLUSTER.connect();
    sql.run("SET model_hedging = off");
  }

  private long arrivals() {
    return CLUSTER.gateway().stats().tag(tag).arrivals;
  }

  private String summary(String attachments) {
    return "ai_summarize(%s, attachments => %s)".formatted(text, attachments);
  }

  @ParameterizedTest
  @ValueSource(strings = {"small", "claude", "packed"})
  void everyChatFunctionSeesItsOwnRowsAttachment(String model) throws SQLException {
    String query =
        """
        SELECT ai_complete(%1$s%2$s), ai_summarize(%1$s%2$s), ai_sentiment(%1$s%2$s), ai_redact(%1$s%2$s),
          ai_classify(%1$s, ARRAY['a', 'b', 'c']%2$s), ai_labels(%1$s, ARRAY['a', 'b']%2$s),
          ai_filter(%1$s, 'Broken?'%2$s), ai_score(%1$s, 'Bad?'%2$s), ai_translate(%1$s, 'French'%2$s),
          ai_extract(%1$s, ARRAY['sum']%2$s), x.topic
        FROM files, ai_generate(%1$s, 'Read it.'%2$s) AS x (topic text) WHERE id < %3$d ORDER BY id""";
    int types = model.equals("claude") ? 5 : 7;
    String words = "E'\"a\\n\\\\é' || " + text;
    assertThat(
            sql.rows(
                query.formatted(
                    words, ", model => '%s', attachments => %s".formatted(model, FILE), types)))
        .hasSize(types)
        .isEqualTo(sql.rows(query.formatted(words + " || seen", "", types)));
  }

  /** Each query reads random files through a random stack of relations. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachAnswerBelongsToItsRowsBytesInRandomQueries(int seed) throws Exception {
    var random = new Random(seed);
    List<String> rows = new ArrayList<>(List.of("(-1, 'gone', NULL)"));
    for (int id = 0; id < 30; id++) {
      String path = tag + "-" + id;
      MediaType type = MediaType.values()[random.nextInt(MediaType.values().length)];
      // Few labels, so that some rows have equal bytes.
      String seen = write(path, type, "x".repeat(1 << (3 * random.nextInt(6))));
      rows.add("(%d, '%s', '%s')".formatted(id, path, seen));
    }
    sql.run(
        "CREATE TEMP TABLE drawn AS SELECT * FROM (VALUES %s) v (id, path, seen); SET model_error_policy = 'null'"
            .formatted(String.join(", ", rows)));
    List<String> layers =
        List.of(
            "SELECT * FROM (%s) t WHERE file IS NOT NULL AND id <> 7",
            "SELECT * FROM (%s) t ORDER BY id LIMIT 20",
            "SELECT DISTINCT ON (id) * FROM (%s) t ORDER BY id",
            "(%s) UNION ALL SELECT -id, seen, ARRAY[read_file('uploads', path)] FROM drawn",
            "(%s) UNION ALL SELECT 0, '[' || md5('GIF89a') || ']', ARRAY['GIF89a'::bytea]",
            "SELECT t.id, t.seen || d.seen AS seen, file || read_file('uploads', path) AS file FROM (%s) t JOIN drawn d ON d.id = abs(t.id) / 2",
            "WITH w AS (%s) SELECT a.id, b.seen || a.seen AS seen, b.file || a.file AS file FROM w a JOIN w b ON a.id / 2 = b.id / 2");
    for (int run = 0; run < 12; run++) {
      String source = "SELECT id, seen, ARRAY[%s] AS file FROM drawn".formatted(FILE);
      for (int depth = random.nextInt(1, 4); depth > 0; depth--) {
        source = layers.get(random.nextInt(layers.size())).formatted(source);
      }
      String words = tag + " " + run;
      String query =
          "SELECT seen, ai_complete('%s', attachments => file) FROM (%s) t"
              .formatted(words, source);
      assertThat(sql.rows(query))
          .as(query)
          .isNotEmpty()
          .allSatisfy(
              row ->
                  assertThat(row.getLast())
                      .isEqualTo(
                          row.getFirst() == null
                              ? null
                              : Answers.to(words + row.getFirst()).text()));
    }
  }

  @Test
  void answersAreStoredByContentAndSurviveRetries() throws Exception {
    CLUSTER.gateway().configure(Map.of("share_500", 0.1));
    String query = "SELECT " + summary(FILE) + " FROM files ORDER BY id";
    var first = sql.rows(query);
    CLUSTER.gateway().configure(Map.of("share_500", 0));
    assertThat(first)
        .isEqualTo(sql.rows("SELECT ai_summarize(" + text + " || seen) FROM files ORDER BY id"));
    CLUSTER.gateway().reset();

    sql.run("CREATE TEMP TABLE copies AS SELECT id, " + FILE + " AS content FROM files");
    assertThat(sql.rows("SELECT " + summary("content") + " FROM copies ORDER BY id"))
        .isEqualTo(first);
    String ofCopy = "SELECT " + summary("read_file('uploads', 'copy')");
    write("copy", MediaType.PNG, "file 0");
    assertThat(sql.rows(ofCopy)).containsExactly(first.getFirst());
    assertThat(arrivals()).isZero();

    write("copy", MediaType.PNG, "edited");
    assertThat(sql.rows(ofCopy)).doesNotContain(first.getFirst());
  }

  @Test
  void nullAttachmentsAreLeftOutAndOthersKeepTheirOrder() throws SQLException {
    assertThat(
            sql.rows(
                """
        SELECT ai_summarize(' ', attachments => ARRAY[read_file('uploads', b.path), NULL, read_file('uploads', a.path)])
            = ai_summarize(b.seen || a.seen),
          ai_summarize('x', attachments => read_file('uploads', ARRAY[a.path, NULL, b.path]))
            = ai_summarize('x' || a.seen || b.seen),
          ai_summarize(' ', attachments => NULL) IS NULL,
          ai_summarize(NULL, attachments => read_file('uploads', a.path)) IS NULL,
          ai_summarize(%1$s, attachments => read_file('uploads', NULL)) = ai_summarize(%1$s)
        FROM files a, files b WHERE a.id = 0 AND b.id = 4"""
                    .formatted(text)))
        .containsExactly(List.of("t", "t", "t", "t", "t"));
    assertThat(arrivals()).isOne();
  }

  /** A file that was read anywhere but in its call would fail the statement. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(CALL) FROM (SELECT read_file('uploads', path) AS file FROM paths) t",
        "WITH t AS (SELECT read_file('uploads', path) AS file FROM paths) SELECT count(CALL) FROM t",
        "SELECT count(CALL) FROM (SELECT CASE WHEN path <> '' THEN coalesce(read_file('uploads', path), '') END AS file FROM paths) t",
        "SELECT count(CALL) FROM (SELECT ARRAY[read_file('uploads', 'f1')] || read_file('uploads', path) AS file FROM paths ORDER BY path LIMIT 5) t",
        "SELECT count(CALL) FROM (SELECT ARRAY(SELECT read_file('uploads', q.path) FROM paths q WHERE q.path = p.path) AS file FROM paths p) t",
        "SELECT count(CALL) FROM (SELECT read_file('uploads', array_agg(path)) AS file FROM paths GROUP BY path) t",
        "SELECT count(CALL) FROM (SELECT array_agg(read_file('uploads', path) ORDER BY path) AS file FROM paths GROUP BY path) t",
        "SELECT count(CALL) FROM paths LEFT JOIN (SELECT path, read_file('uploads', path) AS file FROM paths) t USING (path)",
        "SELECT count(CALL) FROM (SELECT read_file('uploads', path) AS file FROM paths) t WHERE file IS NOT NULL",
        "SELECT count(DISTINCT CALL) FROM (SELECT read_file('uploads', path) AS file FROM paths UNION ALL SELECT read_file('uploads', 'f0')) t",
        "WITH t AS (SELECT path, read_file('uploads', path) AS file FROM paths) SELECT count(CALL) FROM t WHERE path IN (SELECT path FROM t)",
        "WITH t AS (SELECT CALL AS answer FROM (SELECT read_file('uploads', path) AS file FROM paths) f) SELECT count(*) FROM t a JOIN t b USING (answer)"
      })
  void aMissingFileFailsOnlyItsRowInAnyShapeOfQuery(String query) throws SQLException {
    sql.run(
        "CREATE TEMP TABLE paths AS SELECT unnest(ARRAY['f0', 'gone']) AS path; SET model_error_policy = 'null'");
    assertThat(sql.number(query.replace("CALL", summary("file")))).isOne();
  }

  @Test
  void aBadFileFailsItsRowUnsent() throws Exception {
    Files.writeString(uploads.resolve("notes.png"), "plain text");
    Files.write(CLUSTER.dir().resolve("secret"), Media.sample(MediaType.PNG, "secret"));
    Files.createSymbolicLink(uploads.resolve("link"), CLUSTER.dir().resolve("secret"));
    resize("huge", Attachment.MAX_BYTES + 1);
    sql.run("SET model_error_policy = 'null'");
    for (var bad :
        Map.of(
                "gone",
                "does not exist",
                "f0/x",
                "does not exist",
                "notes.png",
                "is not a PNG",
                "huge",
                "larger than 25 MB",
                "link",
                "leads out",
                "../secret",
                "leads out")
            .entrySet()) {
      assertThat(
              sql.rows(
                      "SELECT ai_error(%s)"
                          .formatted(summary("read_file('uploads', '" + bad.getKey() + "')")))
                  .toString())
          .contains(bad.getValue());
    }
    assertThat(
            sql.rows(
                    "SELECT ai_error(%s) FROM files WHERE id = 5"
                        .formatted(summary(FILE + ", model => 'claude'")))
                .toString())
        .contains("takes no recordings");
    sql.run("RESET model_error_policy");
    assertFails(sql, "SELECT " + summary("read_file('uploads', 'gone')"), "38000")
        .hasMessageContaining("[gone]");
    assertFails(sql, "SELECT read_file('uploads', 'link')", "42501");
    assertThat(CLUSTER.gateway().stats().arrivals).isZero();
  }

  private static void resize(String path, int bytes) throws IOException {
    write(path, MediaType.PNG, path);
    try (var file = new RandomAccessFile(uploads.resolve(path).toFile(), "rw")) {
      file.setLength(bytes);
    }
  }

  @Test
  void theLargestAttachmentIsTakenAsAFileAndAsAValue() throws Exception {
    resize("largest", Attachment.MAX_BYTES);
    String seen = Media.asText(Files.readAllBytes(uploads.resolve("largest")));
    sql.run("CREATE TEMP TABLE big AS SELECT read_file('uploads', 'largest') AS content");
    assertThat(
            sql.rows(
                "SELECT ai_complete('a', attachments => read_file('uploads', 'largest')), ai_complete('b', attachments => content) FROM big"))
        .containsExactly(List.of(Answers.to("a" + seen).text(), Answers.to("b" + seen).text()));
  }

  /**
   * The first request of the two rows with equal bytes fails, and its retry reads the first row's
   * file again.
   */
  @Test
  void aFileThatChangesFailsItsOwnRowAndNotOneThatHadTheSameBytes() throws Exception {
    write("mine", MediaType.PNG, "twin");
    String seen = write("theirs", MediaType.PNG, "twin");
    CLUSTER.gateway().configure(Map.of("stalled", true, "share_500", 1));
    try (Sql other = CLUSTER.connect();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var mine =
          threads.submit(() -> sql.rows("SELECT " + summary("read_file('uploads', 'mine')")));
      await().until(() -> arrivals() == 1);
      write("mine", MediaType.PNG, "edit");
      var theirs =
          threads.submit(
              () ->
                  other.rows(
                      "SELECT %s FROM unnest(ARRAY['theirs', 'f0']) AS path ORDER BY path DESC"
                          .formatted(summary(FILE))));
      await().until(() -> arrivals() >= 2);
      CLUSTER.gateway().configure(Map.of("stalled", false, "share_500", 0));

      assertThatThrownBy(mine::get).hasMessageContaining("file_changed");
      assertThat(theirs.get().getFirst())
          .containsExactly(Answers.to("[tag:" + tag + "]" + seen).text());
    }
  }

  @Test
  void aFaultThatAllRowsShareFailsTheStatementUnderEitherPolicy() throws Exception {
    sql.run("SET model_error_policy = 'null'");
    assertFails(
            sql,
            "SELECT %s FROM generate_series(1, 500) id"
                .formatted(summary("read_file('uploads', 'gone' || id)")),
            "39000")
        .hasMessageContaining("does not exist");

    Path unmounted = Files.createDirectory(CLUSTER.dir().resolve("unmounted"));
    sql.run("CREATE LOCATION unmounted WITH (url = '" + unmounted + "')");
    Files.delete(unmounted);
    assertFails(sql, "SELECT " + summary("read_file('unmounted', 'a')"), "58030");

    CLUSTER.gateway().configure(Map.of("reject_media", ".+"));
    assertFails(
            sql,
            "SELECT %s FROM files WHERE id < 5".formatted(summary(FILE + ", model => 'claude'")),
            "39000")
        .hasMessageContaining("this model takes no");
  }

  @Test
  void aRecordingInAChatCallNeedsAnAdministratorsWord() throws SQLException {
    sql.run("SET model_error_policy = 'null'");
    assertFails(
            sql,
            "SELECT %s FROM files WHERE type = 'MP3'"
                .formatted(summary(FILE + ", model => 'narrow'")),
            "0A000")
        .hasMessageContainingAll("ai_transcribe", "vouch_for = 'audio'");
    assertThat(arrivals()).isZero();
  }

  @Test
  void aTypeThatIsVouchedForAndThatTheModelRefusesFailsOnlyItsRows() throws SQLException {
    CLUSTER.gateway().configure(Map.of("reject_media", "application/pdf"));
    sql.run("SET model_error_policy = 'null'");
    assertThat(
            sql.rows(
                "SELECT type FROM files WHERE id < 7 AND %s IS NULL"
                    .formatted(summary(FILE + ", model => 'vouched'"))))
        .containsExactly(List.of("PDF"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ears", "old_ears"})
  void recordingsAreTranscribedOnce(String model) throws SQLException {
    String query =
        "SELECT ai_transcribe(%s, model => '%s'), seen FROM files WHERE type IN ('WAV', 'MP3')"
            .formatted(FILE, model);
    for (int run = 0; run < 2; run++) {
      assertThat(sql.rows(query))
          .hasSize(40)
          .allMatch(row -> Answers.to(row.getLast()).text().equals(row.getFirst()));
    }
    assertThat(sql.rows("SELECT ai_transcribe(NULL) IS NULL")).containsExactly(List.of("t"));
    assertFails(sql, "SELECT ai_transcribe(read_file('uploads', 'f0'))", "38000")
        .hasMessageContaining("this is a PNG");
    assertThat(CLUSTER.gateway().stats().arrivals).isEqualTo(40);
  }

  @Test
  void aPoolThatGainsAnAnthropicGatewaySendsItNoRecordingAndKeepsItsAnswers() throws Exception {
    sql.run(
        "CREATE MODEL mixed WITH (gateway = 'narrow', vouch_for = 'audio'); SET model_error_policy = 'null'");
    String query =
        "SELECT ai_error(%s) AS why FROM files WHERE type = 'WAV'"
            .formatted(summary(FILE + ", model => 'mixed'"));
    String failuresOfStored = "SELECT count(why) FROM (%s AND id = 5) t".formatted(query);
    assertThat(sql.number(failuresOfStored)).isZero();

    CLUSTER.gateway().configure(Map.of("stalled", true));
    sql.run("SUBMIT JOB mixed AS CREATE TABLE mixed AS " + query);
    await().until(() -> arrivals() > 1);
    sql.run("ALTER MODEL mixed ADD GATEWAY claude");
    await()
        .until(
            () ->
                sql.number(
                        "SELECT count(*) FROM system.jobs WHERE name = 'mixed' AND failed_rows > 0")
                    == 1);
    CLUSTER.gateway().configure(Map.of("stalled", false));
    sql.run("WAIT FOR JOB mixed");

    assertThat(sql.rows("SELECT DISTINCT why FROM mixed WHERE why IS NOT NULL"))
        .containsExactly(
            List.of("invalid_input: a gateway with api = 'anthropic' takes no recordings"));
    assertThat(sql.number(failuresOfStored)).isZero();
  }

  private Sql connectAs(String user) throws SQLException {
    return new Sql(
        DriverManager.getConnection(sql.connection().getMetaData().getURL(), user, "secret"));
  }

  @Test
  void aUserWhoMayNotShareCannotCopyFilesToThoseWhoLackTheLocation() throws Exception {
    sql.run(
        """
        CREATE USER writer PASSWORD 'secret'; CREATE ROLE reader; CREATE TABLE outbox (content bytea);
        GRANT USAGE ON LOCATION uploads TO writer; GRANT INSERT ON outbox TO writer; GRANT SELECT ON outbox TO reader""");
    sql.run("ALTER SYSTEM SET users_may_share = off");
    try (Sql writer = connectAs("writer")) {
      String copy = "INSERT INTO outbox SELECT read_file('uploads', 'f0')";
      assertFails(writer, copy, "42501").hasMessageContaining("users_may_share");
      sql.run("GRANT USAGE ON LOCATION uploads TO reader");
      writer.run(copy);
    } finally {
      sql.run("ALTER SYSTEM SET users_may_share = on");
    }
  }

  @Test
  void aViewThatLendsALocationHidesItsOtherFilesAndItsUrl() throws Exception {
    sql.run(
        """
        CREATE USER guest PASSWORD 'secret';
        CREATE VIEW cleared AS SELECT id, %s AS file FROM files WHERE id < 3 AND md5(path) = 'never';
        CREATE VIEW described AS SELECT id, path, %s FROM files;
        GRANT SELECT ON files, cleared, described TO guest; GRANT USAGE ON MODEL small TO guest"""
            .formatted(FILE, summary(FILE)));
    try (Sql guest = connectAs("guest")) {
      assertFails(guest, "TABLE described", "42501").hasMessageContaining("MATERIALIZED VIEW");
      assertThat(guest.rows("SELECT id FROM cleared WHERE md5(file)::int = 1")).isEmpty();
      assertThat(
              guest
                  .rows("EXPLAIN SELECT length(file), %s FROM cleared".formatted(summary("file")))
                  .toString())
          .contains("read_file('uploads', path)")
          .doesNotContain("'/");
    }
  }

  @Test
  void budgetsAndLimitsHold() throws SQLException {
    String query = "SELECT " + summary(FILE) + " FROM files";
    assertThat(sql.rows(query + " LIMIT 3")).hasSize(3);
    assertThat(arrivals()).isEqualTo(3);
    CLUSTER.gateway().reset();

    sql.run("SET max_model_tokens = 70000");
    assertFails(sql, query, "53400");
    Stats stats = CLUSTER.gateway().stats();
    assertThat(stats.inputTokens + stats.abandonedInputTokens + stats.outputTokens)
        .isBetween(1L, 70_000L);
  }

  @Test
  void aLocationNeedsAGrantAndAColumnsRulesFollowItsPaths() throws Exception {
    sql.run(
        "CREATE USER ana PASSWORD 'secret'; GRANT SELECT ON files TO ana; GRANT USAGE ON MODEL small TO ana");
    String query = "SELECT " + summary(FILE) + " FROM files WHERE id = 0";
    try (Sql ana = connectAs("ana")) {
      assertFails(ana, query, "42501");
      assertThat(ana.rows("SELECT name FROM system.locations")).isEmpty();
      assertFails(ana, "SELECT read_file('uploads', '%s', 'f0')".formatted(uploads), "42883");
      assertFails(
          ana, "SELECT * FROM read_file('uploads', '%s', 'f0')".formatted(uploads), "42883");
      sql.run("GRANT USAGE ON LOCATION uploads TO ana");
      assertThat(ana.rows(query)).hasSize(1);

      CLUSTER.gateway().configure(Map.of("stalled", true));
      ana.run("CREATE SCHEMA ana");
      ana.run(
          "SUBMIT JOB revoked AS CREATE TABLE ana.seen AS " + query.replace("id = 0", "id = 1"));
      await().until(() -> arrivals() > 1);
      sql.run("REVOKE USAGE ON LOCATION uploads FROM ana");
      assertFails(ana, "WAIT FOR JOB revoked", "42501");
    }
    sql.run(
        "CREATE TABLE private AS SELECT path FROM files; ALTER TABLE private ALTER COLUMN path SET (models = 'claude')");
    assertFails(sql, "SELECT " + summary(FILE) + " FROM private", "42501");
    assertFails(sql, "SELECT ai_transcribe(" + FILE + ") FROM private", "42501");
  }

  @Test
  void aRefreshSeesAChangedFileAndPaysForNoOther() throws Exception {
    write("draft", MediaType.PDF, "first");
    sql.run("CREATE TABLE drafts AS SELECT unnest(ARRAY['draft', 'f0']) AS path");
    sql.run(
        "CREATE MATERIALIZED VIEW digest AS SELECT path, "
            + summary(FILE)
            + " AS answer FROM drafts");
    String seen = write("draft", MediaType.PDF, "second");
    sql.run("REFRESH MATERIALIZED VIEW digest");
    assertThat(sql.rows("SELECT answer FROM digest WHERE path = 'draft'"))
        .containsExactly(List.of(Answers.to("[tag:" + tag + "]" + seen).text()));
    assertThat(arrivals()).isEqualTo(3);
  }

  @Test
  void aRefreshSeesAChangedFileWhosePathIsAConstant() throws Exception {
    write("policy", MediaType.PDF, "first");
    sql.run("CREATE TABLE cases AS SELECT 1 AS id");
    sql.run(
        "CREATE MATERIALIZED VIEW judged AS SELECT %s FROM cases"
            .formatted(summary(FILE.replace("path", "'policy'"))));
    String seen = write("policy", MediaType.PDF, "second");
    sql.run("REFRESH MATERIALIZED VIEW judged");
    assertThat(sql.rows("TABLE judged"))
        .containsExactly(List.of(Answers.to("[tag:" + tag + "]" + seen).text()));
  }

  @Test
  void aJobWithADeadlineUsesTheFlexTierButNoBatch() throws SQLException {
    CLUSTER.gateway().configure(Map.of("flex_delay", "1ms"));
    sql.run(
        """
        CREATE GATEWAY patient WITH (url = '%s', requests_per_second = 5000, batch = 'on', flex = 'on');
        CREATE MODEL patient WITH (gateway = 'patient', input_price = 1, vouch_for = 'image, pdf, audio')"""
            .formatted(CLUSTER.gateway().url()));
    sql.run(
        "SUBMIT JOB night DEADLINE '8 hours' AS CREATE TABLE night AS SELECT %s AS answer, seen FROM files"
            .formatted(summary(FILE + ", model => 'patient'")));
    sql.run("WAIT FOR JOB night");
    assertThat(sql.rows("SELECT answer, seen FROM night"))
        .hasSize(FILES)
        .allMatch(
            row -> Answers.to("[tag:" + tag + "]" + row.getLast()).text().equals(row.getFirst()));
    assertThat(Maps.filterValues(CLUSTER.gateway().stats().billByTier, cost -> cost > 0))
        .containsOnlyKeys("flex");
  }

  @Test
  void whatIsNotProvedIsRefused() {
    for (String call :
        List.of(
            "ai_agg(path, 'Sum up.'",
            "ai_sentiment(path, agreement => 0.9",
            "ai_summarize(path, on_overflow => 'split'")) {
      assertFails(sql, "SELECT %s, attachments => %s) FROM files".formatted(call, FILE), "0A000");
    }
    assertFails(sql, "SELECT " + summary("path") + " FROM files", "42804");
    assertFails(
        sql,
        "CREATE LOCATION own WITH (url = '%s')".formatted(CLUSTER.dir().resolve("store")),
        "22023");
  }
}
