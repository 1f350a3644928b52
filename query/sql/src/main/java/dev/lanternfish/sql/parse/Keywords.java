package dev.lanternfish.sql.parse;

import java.util.Set;

/** The words that PostgreSQL does not take as names everywhere. */
final class Keywords {
  /** Never a name, except after AS or a dot. */
  static final Set<String> RESERVED =
      words(
          """
          all analyse analyze and any array as asc asymmetric both case cast check collate column
          constraint create current_catalog current_date current_role current_time
          current_timestamp current_user default deferrable desc distinct do else end except false
          fetch for foreign from grant group having in initially intersect into lateral leading
          limit localtime localtimestamp not null offset on only or order placing primary
          references returning select session_user some symmetric table then to trailing true union
          unique user using variadic when where window with
          """);

  /** May name a function, but not a table or a column. */
  static final Set<String> FUNCTION_ONLY =
      words(
          """
          authorization binary collation concurrently cross current_schema freeze full ilike inner
          is isnull join left like natural notnull outer overlaps right similar tablesample verbose
          """);

  /** May label a result column only after AS. */
  static final Set<String> NEED_AS =
      words(
          """
          array as char character create day except fetch filter for from grant group having hour
          intersect into isnull limit minute month notnull offset on order over overlaps precision
          returning second to union varying where window with within without year
          """);

  private Keywords() {}

  static Set<String> words(String text) {
    return Set.of(text.strip().split("\\s+"));
  }
}
