package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A job that asks several questions of each ticket, with {@code fuse_questions} and without. */
final class QuestionsRun {
  private record Question(String call, Function<Answers, Object> answer) {}

  private record Figures(double rowsAnHour, double inputTokens, double bill) {}

  private static final List<Question> QUESTIONS =
      List.of(
          new Question(
              "ai_classify(body, ARRAY['billing', 'delivery', 'damage', 'account', 'other']",
              answers ->
                  answers.choice(List.of("billing", "delivery", "damage", "account", "other"))),
          new Question("ai_summarize(body", Answers::text),
          new Question(
              "ai_sentiment(body",
              answers -> answers.choice(List.of("positive", "negative", "neutral", "mixed"))),
          new Question("ai_filter(body, 'Is it urgent?'", answers -> answers.yes(20)),
          new Question(
              "ai_score(body, 'How angry is the customer?'", answers -> answers.number() % 100));

  @Option(
      names = "--questions",
      description = "Ask 2 to 5 questions of every ticket instead, fused and then apart.")
  int count;

  @Option(names = "--only", description = "With --questions, one run: ${COMPLETION-CANDIDATES}.")
  @Nullable Way only;

  enum Way {
    FUSED,
    APART
  }

  void run(Rig rig, RigOptions options, boolean badNight)
      throws IOException, InterruptedException, SQLException {
    checkArgument(count >= 2 && count <= QUESTIONS.size(), "--questions takes 2 to 5");
    try (Sql sql = rig.connect()) {
      sql.run(
          "CREATE MODEL fused WITH (gateway = 'main', name = 'quill-small', input_price = 0.15, output_price = 0.60, fuse_questions = true)");
    }
    Figures first = run(rig, options, only == Way.APART ? "small" : "fused", badNight);
    if (only == null) {
      Figures apart = run(rig, options, "small", badNight);
      System.out.printf(
          "%nfused to apart  %.2f times the rows an hour, %.1f%% of the input tokens, %.1f%% of the bill%n",
          first.rowsAnHour / apart.rowsAnHour,
          100 * first.inputTokens / apart.inputTokens,
          100 * first.bill / apart.bill);
    }
  }

  private Figures run(Rig rig, RigOptions options, String model, boolean badNight)
      throws IOException, InterruptedException, SQLException {
    var columns = new StringJoiner(", ");
    for (int i = 0; i < count; i++) {
      columns.add("%s, model => '%s') AS a%d".formatted(QUESTIONS.get(i).call, model, i));
    }
    String table = "asked_of_" + model;
    rig.gateway.reset();
    Duration elapsed;
    try (BadNight _ = badNight ? new BadNight(rig.cluster()) : null) {
      elapsed =
          rig.runJob(
              table, "", "CREATE TABLE %s AS SELECT id, %s FROM tickets".formatted(table, columns));
    }
    Stats stats = rig.gateway.stats();
    long texts = check(rig, options, table);
    double seconds = elapsed.toNanos() / 1e9;
    var figures =
        new Figures(options.rows / seconds * 3600, (double) stats.inputTokens, stats.bill);
    System.out.printf(
        """

        %s
        rows            %,d, each checked against its own ticket
        time            %.1f s, or %,.0f rows an hour
        requests        %,d for %,d distinct texts; %.3f each
        tokens a row    %.0f in, %.1f out
        bill            $%.2f
        """,
        table,
        options.rows,
        seconds,
        figures.rowsAnHour,
        stats.arrivals,
        texts,
        (double) stats.arrivals / texts,
        figures.inputTokens / options.rows,
        (double) stats.outputTokens / options.rows,
        stats.bill);
    return figures;
  }

  /** Returns the number of distinct texts. */
  private long check(Rig rig, RigOptions options, String table) throws SQLException {
    var tickets = options.tickets();
    var seen = new BitSet();
    Set<Long> texts = new HashSet<>();
    try (Sql sql = rig.connect();
        Statement statement = sql.connection().createStatement()) {
      sql.connection().setAutoCommit(false);
      statement.setFetchSize(50_000);
      ResultSet rows = statement.executeQuery("TABLE " + table);
      while (rows.next()) {
        int id = rows.getInt(1);
        checkState(!seen.get(id), "ticket %s is there twice", id);
        seen.set(id);
        Answers answers = Answers.to(tickets.get(id).body());
        texts.add(answers.fingerprint());
        for (int i = 0; i < count; i++) {
          Object expected = QUESTIONS.get(i).answer.apply(answers);
          String found = String.valueOf(rows.getObject(i + 2));
          checkState(
              found.equals(expected.toString())
                  || (options.answerTokens > 0 && found.equals(answers.text(options.answerTokens))),
              "ticket %s has %s, not %s",
              id,
              found,
              expected);
        }
      }
    }
    checkState(seen.cardinality() == options.rows, "tickets are missing");
    return texts.size();
  }
}
