package dev.lanternfish.acceptance.dialect;

import java.util.Locale;

/**
 * The types that generated queries use. In a template, {@code <int>} stands for any expression of
 * that sort. No template can fail on this data, since SQL leaves open which rows reach it.
 */
enum Sort {
  INT(
      "integer",
      "0;1;2;3;5;-1;-7;12",
      """
      (<int> + <int>); (<int> - <int>); (<int> * <int> % 50); (<int> / nullif(<int>, 0)); (- <int>)
      abs(<int>); length(<text>); position(<text> IN <text>); <bool>::integer; (<date> - <date>)
      extract(day FROM <time>)::integer; (<num> % 40)::integer; (ARRAY[<int>, <int>])[<int>]"""),
  NUM(
      "numeric(8,2)",
      "0.00;1.50;-2.25;3.00;10.01;0.10",
      """
      (<num> + <int>); (<num> - <num>); (<num> * <num> % 100); round(<num> / nullif(<num>, 0) % 100, 3)
      <int>::numeric; ceil(<num>); round(<num>, 1); extract(dow FROM <date>); (<int>::bigint * 1.5)"""),
  TEXT(
      "text",
      "'';'a';'B';'ab';'a b';'€';'10';'refund'",
      """
      (<text> || <text>); upper(<text>); substring(<text> FROM <int> FOR 2); left(<text>, <int>)
      <int>::text; concat(<text>, <int>); replace(<text>, 'a', <text>); trim(<text>); <date>::text
      split_part(<text>, ' ', 1); <text>::varchar(2)::text; (jsonb_build_object('k', <int>) ->> 'k')"""),
  BOOL(
      "boolean",
      "true;false",
      """
      (<int> = <int>); (<int> < <int>); (<int> >= <num>); (<num> <> <num>); (<text> = <text>)
      (<text> < <text>); (<date> <= <time>); (<time> > <time>); (<bool> AND <bool>)
      (<bool> AND <bool>); (<bool> OR <bool>); (<bool> OR <bool>); (NOT <bool>); (<int> IS NULL)
      (<text> IS NOT NULL); (<bool> IS NOT TRUE); (<int> IS DISTINCT FROM <int>)
      (<int> BETWEEN <int> AND <num>); (<int> IN (<int>, 1, 2)); (<text> NOT IN (<text>, 'a'))
      (<text> LIKE '%a%'); (<text> ~* '^[ab]'); ((<int>, <text>) < (<int>, <text>))
      (<int> = ANY (ARRAY[<int>, <int>]))"""),
  DATE(
      "date",
      "date '2026-12-31';date '2027-01-04';date '2026-11-30';date '2027-02-28'",
      "(<date> + <int> % 40); <time>::date"),
  TIME(
      "timestamp",
      "timestamp '2026-12-31';timestamp '2027-01-04 08:30:00.5';timestamp '2027-01-31 23:59:59'",
      """
      (<time> + interval '1 month'); (<date> + <int> % 30 * interval '1 hour')
      date_trunc('week', <time>); (<time> AT TIME ZONE 'UTC' AT TIME ZONE 'America/New_York')""");

  private static final String ANY_SORT =
      """
      CASE WHEN <bool> THEN <same> ELSE <same> END; CASE <int> WHEN <int> THEN <same> WHEN 1 THEN <same> END
      coalesce(<same>, <same>); nullif(<same>, <same>); greatest(<same>, <same>)""";

  final String sqlType;
  private final String literals;
  private final String templates;

  Sort(String sqlType, String literals, String templates) {
    this.sqlType = sqlType;
    this.literals = literals;
    this.templates = templates;
  }

  /** The name of each table's column of this sort. */
  String column() {
    return "c_" + name().toLowerCase(Locale.ROOT);
  }

  String literal(Dice dice) {
    String value = dice.percent(12) ? "NULL" : dice.of(literals.split(";"));
    return "CAST(" + value + " AS " + sqlType + ")";
  }

  String template(Dice dice) {
    String all =
        dice.percent(this == BOOL ? 8 : 25)
            ? ANY_SORT.replace("same", name().toLowerCase(Locale.ROOT))
            : templates;
    return dice.of(all.split("[;\n]")).strip();
  }
}
