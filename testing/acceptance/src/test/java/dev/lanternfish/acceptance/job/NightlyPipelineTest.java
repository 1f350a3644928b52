package dev.lanternfish.acceptance.job;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Runs the statements of docs/guide/nightly-job.md, and then the nights that the page describes.
 */
@Timeout(300)
class NightlyPipelineTest {
  private static final Path PAGE =
      Path.of(System.getProperty("lanternfish.home"), "docs/guide/nightly-job.md");
  private static final Pattern EXAMPLE = Pattern.compile("(?sm)^```sql\n(.*?)^```");
  private static final String TICKET =
      "{\"id\": %d, \"created_at\": \"2027-01-05T09:00:00\", \"updated_at\": \"2027-01-05T09:00:00\", \"status\": \"open\", \"body\": \"%s\"}\n";

  @AutoClose private final Receiver receiver = new Receiver();

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start(1, 1, shape -> shape, Map.of("ONCALL_WEBHOOK", receiver.url()))
          .withModels(1000);

  @Test
  void thePageDoesWhatItSays() throws Exception {
    Path data = Files.createDirectories(cluster.dir().resolve("data"));
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE tickets AS SELECT id::bigint, timestamp '2027-01-04' AS created_at, 'open' AS status, 'text ' || id AS body FROM generate_series(1, 300) id");
      sql.run("SET model_hedging = off");
      String page =
          Files.readString(PAGE)
              .replace("'/data/", "'" + data + "/")
              .replace("SCHEDULE '0 1 * * *'", PipelinesTest.NEVER);
      for (MatchResult example : EXAMPLE.matcher(page).results().toList()) {
        for (String statement : Splitter.on(";\n").omitEmptyStrings().split(example.group(1))) {
          sql.run(statement);
        }
      }
      assertTotals(sql, data, 200);

      Files.writeString(
          data.resolve("helpdesk-2a.jsonl"), TICKET.formatted(301, "new").substring(0, 40));
      Files.writeString(
          data.resolve("helpdesk-2b.jsonl"),
          TICKET.formatted(1, "changed") + TICKET.formatted(302, "newer"));
      sql.run("RUN JOB load");
      sql.run("WAIT FOR JOB export");
      assertTotals(sql, data, 201);
      assertThat(
              sql.rows("SELECT calls FROM system.jobs WHERE name = 'enrich' ORDER BY submitted_at"))
          .containsExactly(List.of("200"), List.of("2"));
      awaitNotice("load", "quarantined 22P04");

      Files.writeString(data.resolve("helpdesk-2a.jsonl"), TICKET.formatted(301, "new"));
      sql.run("SET max_model_cost = 0.000000001");
      sql.run("ALTER JOB enrich AS REFRESH MATERIALIZED VIEW labelled");
      sql.run("RUN JOB load");
      assertFails(sql, "WAIT FOR JOB export", "55000");
      awaitNotice("enrich", "failed 53400");
      assertTotals(sql, data, 201);

      sql.run("SET max_model_cost = 400");
      sql.run("RESUME JOB enrich");
      sql.run("WAIT FOR JOB export");
      assertTotals(sql, data, 202);

      sql.run("CANCEL JOB enrich");
      deliverInAnyOrder(sql, data);
    }
  }

  /** Files come late, twice, or cut off and then mended. Each ticket keeps its latest change. */
  private static void deliverInAnyOrder(Sql sql, Path data) throws Exception {
    var random = new Random(1);
    Map<Integer, Integer> latestDay = new TreeMap<>();
    List<Integer> days = new ArrayList<>(List.of(10, 11, 11, 12, 13, 14, 14, 15));
    Collections.shuffle(days, random);
    Map<Path, String> cut = new TreeMap<>();
    for (int night = 0; night < days.size(); night++) {
      int day = days.get(night);
      var rows = new StringBuilder();
      for (int id : random.ints(3, 1000, 1005).toArray()) {
        rows.append(TICKET.formatted(id, "day " + day).replace("01-05", "01-" + day));
        latestDay.merge(id, day, Math::max);
      }
      Path file = data.resolve("helpdesk-night%d.jsonl".formatted(night));
      if (night % 3 == 0) {
        cut.put(file, rows.toString());
      }
      Files.writeString(file, cut.containsKey(file) ? rows.substring(0, 40) : rows);
      sql.run("RUN JOB load");
      sql.run("WAIT FOR JOB load");
    }
    for (Map.Entry<Path, String> mended : cut.entrySet()) {
      Files.writeString(mended.getKey(), mended.getValue());
    }
    sql.run("RUN JOB load");
    sql.run("WAIT FOR JOB load");
    assertThat(sql.rows("SELECT body FROM helpdesk WHERE id >= 1000 ORDER BY id"))
        .isEqualTo(latestDay.values().stream().map(day -> List.of("day " + day)).toList());
  }

  private void awaitNotice(String job, String notice) {
    await().atMost(Duration.ofMinutes(2)).until(() -> receiver.taken(job).equals(List.of(notice)));
  }

  /** Of the dashboard's table, and of the latest digest. */
  private static void assertTotals(Sql sql, Path data, int tickets) throws Exception {
    assertThat(sql.number("SELECT sum(tickets) FROM topics_by_day WHERE topic IS NOT NULL"))
        .isEqualTo(tickets);
    try (Stream<Path> files = Files.list(data)) {
      Path digest =
          files
              .filter(file -> file.getFileName().toString().matches("digest-[\\d-]{10}\\.csv\\.gz"))
              .max(Path::compareTo)
              .orElseThrow();
      try (InputStream text = new GZIPInputStream(Files.newInputStream(digest))) {
        List<String> lines = new String(text.readAllBytes(), UTF_8).lines().toList();
        assertThat(lines.getFirst()).isEqualTo("day,topic,tickets");
        assertThat(
                lines.stream()
                    .skip(1)
                    .mapToInt(line -> Integer.parseInt(line.replaceAll(".*,", "")))
                    .sum())
            .isEqualTo(tickets);
      }
    }
  }
}
