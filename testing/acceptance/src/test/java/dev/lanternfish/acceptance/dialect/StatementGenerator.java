package dev.lanternfish.acceptance.dialect;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Random tables, changes to them, and single operations that may be ill-typed or fail. */
final class StatementGenerator {
  static final String CHANGED = "changed";

  private static final List<Sort> SORTS = List.of(Sort.values());
  private static final String OPERATIONS =
      """
      @ + @; @ - @; @ * @; @ / @; @ % @; @ ^ @; @ || @; @ = @; @ < @; @ AND @; - @; @ LIKE @; @ IN (@, @)
      @ IS DISTINCT FROM @; @ BETWEEN @ AND @; @ = ANY (ARRAY[@]); coalesce(@, @); nullif(@, @)
      least(@, @); CASE WHEN c_bool THEN @ ELSE @ END; ARRAY[@, @]; @::integer; @::smallint
      @::numeric(3, 1); @::boolean; @::date; @::text; @::real; @::timestamptz; @::varchar(2)
      abs(@); sqrt(@); ln(@); round(@); round(@, @); mod(@, @); length(@); substr(@, @, @)
      extract(hour FROM @); date_trunc('day', @); concat(@, @); sum(@); avg(@); max(@); to_jsonb(@)""";
  private static final String[] ODD_OPERANDS = {
    "'1'",
    "'x'",
    "NULL",
    "2147483647",
    "0",
    "2.5",
    "c_int::bigint",
    "c_int::smallint",
    "c_num::float8",
    "c_int::real",
    "c_text::varchar",
    "c_text::char(3)",
    "c_time::timestamptz",
    "(c_time - c_date)"
  };

  private final QueryGenerator queries;
  private final Dice dice;

  StatementGenerator(QueryGenerator queries) {
    this.queries = queries;
    this.dice = queries.dice();
  }

  /**
   * Each INSERT makes a file of its own, so that scans have several splits. The rows are shuffled.
   */
  List<String> table(String name, int rows) {
    List<String> statements = new ArrayList<>();
    statements.add(
        SORTS.stream()
            .map(sort -> sort.column() + " " + sort.sqlType)
            .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (id integer, ", ")")));
    List<Integer> shuffled = new ArrayList<>();
    IntStream.range(0, rows).forEach(id -> shuffled.add(dice.below(id + 1), id));
    for (List<Integer> ids : Lists.partition(shuffled, 5)) {
      statements.add(
          "INSERT INTO "
              + name
              + " VALUES "
              + ids.stream().map(this::row).collect(Collectors.joining(", ")));
    }
    return statements;
  }

  private String row(int id) {
    return SORTS.stream()
        .map(sort -> sort.literal(dice))
        .collect(Collectors.joining(", ", "(" + id + ", ", ")"));
  }

  /** One operation on every row, so that both engines must meet the same errors. */
  String operation() {
    String operation =
        Pattern.compile("@")
            .matcher(dice.of(OPERATIONS.split("[;\n]")).strip())
            .replaceAll(_ -> dice.percent(55) ? dice.of(SORTS).column() : dice.of(ODD_OPERANDS));
    return "SELECT " + operation + " FROM many";
  }

  record Equivalent(String ours, String reference) {}

  Equivalent mergeBySource() {
    ExpressionGenerator target = queries.start(QueryGenerator.columnsOf(CHANGED));
    ExpressionGenerator source = queries.start(QueryGenerator.columnsOf("s"));
    String rows = source.fill("(SELECT * FROM many s WHERE <bool>)", 1);
    String matched =
        dice.percent(30) ? "false" : target.with(QueryGenerator.columnsOf("s")).fill("<bool>", 1);
    String inserted = dice.percent(30) ? null : source.fill("<bool>", 1);
    String deleted = target.fill("<bool>", 1);
    String number = target.fill("<int> % 20", 1);
    String clauses =
        " WHEN %1$s AND (%3$s) THEN DELETE WHEN %1$s THEN UPDATE SET c_int = %4$s WHEN %2$s AND (%5$s) THEN UPDATE SET c_text = s.c_text";
    String insert =
        inserted == null
            ? ""
            : " WHEN NOT MATCHED AND " + inserted + " THEN INSERT VALUES (s.id, s.c_int)";
    return new Equivalent(
        "MERGE INTO changed USING "
            + rows
            + " s ON s.id = changed.id"
            + clauses.formatted("NOT MATCHED BY SOURCE", "MATCHED", deleted, number, matched)
            + insert,
        "MERGE INTO changed USING (SELECT s.*, s.id IS NULL AS absent, coalesce(s.id, t.id) AS key FROM "
            + rows
            + " s FULL JOIN changed t ON s.id = t.id) s ON s.key = changed.id"
            + clauses.formatted("MATCHED AND absent", "MATCHED", deleted, number, matched)
            + insert);
  }

  String change() {
    String change = plainChange();
    return change.startsWith("MERGE") || dice.percent(50)
        ? change
        : change
            + queries
                .start(QueryGenerator.columnsOf(CHANGED))
                .fill(" RETURNING changed.*, <int>, <text>", 1);
  }

  private String plainChange() {
    ExpressionGenerator target = queries.start(QueryGenerator.columnsOf(CHANGED));
    ExpressionGenerator joined = target.with(QueryGenerator.columnsOf("s"));
    ExpressionGenerator source = queries.start(QueryGenerator.columnsOf("s"));
    // A source row's id is unique, so no target row has a choice of matches.
    return switch (dice.below(7)) {
      case 0, 1 ->
          source.fill(
              "INSERT INTO changed (id, c_int, c_text) SELECT id, <int> % 20, left(<text>, 5) FROM many s WHERE <bool>",
              1);
      case 2 ->
          target.fill("UPDATE changed SET c_int = <int> % 20, c_bool = <bool> WHERE <bool>", 2);
      case 3 ->
          joined.fill(
              "UPDATE changed SET c_text = left(<text>, 5) FROM several s WHERE s.id = changed.c_int AND <bool>",
              1);
      case 4 -> target.fill("DELETE FROM changed WHERE <bool>", 2);
      case 5 ->
          joined.fill(
              "DELETE FROM changed USING few s WHERE s.c_int = changed.c_int AND <bool>", 1);
      default ->
          joined.fill(
                  "MERGE INTO changed USING many s ON s.id = changed.id WHEN MATCHED AND <bool> THEN DELETE"
                      + " WHEN MATCHED AND <bool> THEN UPDATE SET c_num = <num> % 100",
                  1)
              + source.fill(
                  " WHEN NOT MATCHED AND <bool> THEN INSERT VALUES (s.id, <int> % 20)", 1);
    };
  }
}
