package dev.lanternfish.cli.demo;

import dev.lanternfish.cli.tickets.Ticket;
import dev.lanternfish.cli.tickets.TicketFiles;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Labelling;
import dev.lanternfish.store.DirectoryStore;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The job that Lanternfish exists for: summarise last month's open refund tickets, and classify the
 * rest of that month.
 *
 * @param source the table, or the call of read_parquet, that holds the tickets
 */
public record OvernightJob(Tickets tickets, String source, Extent extent, Variant variant) {
  /** The tickets that it takes. */
  public enum Extent {
    LAST_MONTH,
    OPEN_OF_LAST_MONTH,
    /** Every ticket is classified, by the model {@code bulk}, and none is summarised. */
    WHOLE_TABLE
  }

  /**
   * How the job is written, and how the fake model is set to answer it.
   *
   * @param joined whether it joins each ticket to the table that {@link #loadAccounts} makes
   * @param agreement 1 for exact labels, or what a learned proxy must reach
   */
  public record Variant(boolean joined, double agreement, double difficulty, int answerTokens) {
    public static final Variant PLAIN = new Variant(false, 1, 0, 0);

    /** The fake model's difficulty at which a proxy leaves it over a third of unseen tickets. */
    public static final double HARD = 0.15;
  }

  static final List<String> LABELS = List.of("billing", "delivery", "damage", "account", "other");

  public OvernightJob(Tickets tickets) {
    this(tickets, "tickets", Extent.LAST_MONTH, Variant.PLAIN);
  }

  /**
   * Defines gateway main and its chat model, small. Each string of options goes into a WITH clause.
   */
  public static void defineModel(Sql sql, URI url, String gatewayOptions, int packRows)
      throws SQLException {
    sql.run("CREATE GATEWAY main WITH (url = %s, %s)".formatted(Sql.literal(url), gatewayOptions));
    addModel(sql, "small", packRows);
  }

  public static void addModel(Sql sql, String name, int packRows) throws SQLException {
    sql.run(
        "CREATE MODEL %s WITH (gateway = 'main', kind = 'chat', name = 'quill-small', input_price = 0.15, output_price = 0.60, pack_rows = %d, share_answers = 'all')"
            .formatted(name, packRows));
  }

  /** Writes the tickets as files, and returns the SQL that reads them. */
  public static String writeFiles(Tickets tickets, Path dir) {
    TicketFiles.of(tickets).write(new DirectoryStore(dir), 0, 1);
    return "read_parquet(%s)".formatted(Sql.literal(dir.resolve("*.parquet")));
  }

  /** Creates the table tickets from what {@link #writeFiles} returned. */
  public static void load(Sql sql, String files) throws SQLException {
    createTable(sql);
    sql.run("INSERT INTO tickets SELECT * FROM " + files);
  }

  public static void createTable(Sql sql) throws SQLException {
    String columns =
        Ticket.COLUMNS.stream()
            .map(column -> column.name() + " " + column.type())
            .collect(Collectors.joining(", "));
    sql.run(
        "CREATE TABLE tickets (%s) WITH (partitioning = 'month(created_at)')".formatted(columns));
  }

  /** Creates a table of 1,000 rows, of which each ticket matches one. */
  public static void loadAccounts(Sql sql) throws SQLException {
    sql.run(
        "CREATE TABLE accounts AS SELECT g::bigint AS account, 'region ' || g % 7 AS region FROM generate_series(0, 999) g");
  }

  public String statement(String target) {
    String labels =
        "ARRAY[%s]%s"
            .formatted(
                LABELS.stream().map(Sql::literal).collect(Collectors.joining(", ")),
                variant.agreement < 1 ? ", agreement => " + variant.agreement : "");
    if (extent == Extent.WHOLE_TABLE) {
      return "CREATE TABLE %s AS SELECT id, ai_classify(body, %s, model => 'bulk') AS result FROM %s"
          .formatted(target, labels, source);
    }
    return """
        CREATE TABLE %s AS
        SELECT id,%s
               CASE WHEN status = 'open' AND category = 'refund' THEN ai_summarize(body)
                    ELSE ai_classify(body, %s)
               END AS result
        FROM %s
        WHERE created_at >= '%s' AND created_at < '%s'%s"""
        .formatted(
            target,
            variant.joined ? " region," : "",
            labels,
            source + (variant.joined ? " JOIN accounts ON account = customer_id % 1000" : ""),
            tickets.lastMonth().atDay(1),
            tickets.lastMonth().plusMonths(1).atDay(1),
            extent == Extent.OPEN_OF_LAST_MONTH ? " AND status = 'open'" : "");
  }

  /** Its tickets' ids run from this one to the last. */
  public long firstId() {
    return extent == Extent.WHOLE_TABLE ? 0 : tickets.firstOfLastMonth();
  }

  /** What the job must make of one of its tickets. */
  record Expected(String result, boolean isLabel, long requestFingerprint) {}

  boolean includes(Ticket ticket) {
    return extent != Extent.OPEN_OF_LAST_MONTH || ticket.isOpen();
  }

  Expected expected(Ticket ticket) {
    Answers answers = Answers.to(ticket.body());
    if (extent != Extent.WHOLE_TABLE && ticket.isOpen() && ticket.category().equals("refund")) {
      return new Expected(answers.text(variant.answerTokens), false, answers.fingerprint());
    }
    String label =
        variant.difficulty > 0
            ? LABELS.get(Labelling.learnable(answers, LABELS.size(), variant.difficulty))
            : answers.choice(LABELS);
    return new Expected(label, true, ~answers.fingerprint());
  }
}
