package dev.lanternfish.tables.postgres;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The part of a scan's filter that surely means the same on the server, and cannot fail there.
 *
 * @param sql a condition
 * @param whole whether nothing was left out
 */
record PushedFilter(String sql, boolean whole) {
  private static final Set<String> EQUALITIES = Set.of("=", "<>");
  private static final Set<String> ORDERINGS = Set.of("<", "<=", ">", ">=");
  private static final List<Kind> INTEGERS = List.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT);

  static PushedFilter of(Scan scan) {
    var translator = new Translator(scan, PostgresTable.of((ScanSource.Remote) scan.source()));
    List<Optional<String>> parts =
        Stream.ofNullable(scan.filter())
            .flatMap(PushedFilter::conjuncts)
            .map(translator::translate)
            .toList();
    List<String> pushed = parts.stream().flatMap(Optional::stream).toList();
    return new PushedFilter(
        pushed.isEmpty() ? "true" : String.join(" AND ", pushed), pushed.size() == parts.size());
  }

  private static Stream<Expr> conjuncts(Expr condition) {
    return condition instanceof Expr.Special and && and.form() == Expr.Form.AND
        ? and.arguments().stream().flatMap(PushedFilter::conjuncts)
        : Stream.of(condition);
  }

  private static boolean isText(SqlType type) {
    return type.kind() == Kind.TEXT || type.kind() == Kind.VARCHAR;
  }

  private static boolean mayMixCollations(List<Expr> compared) {
    return compared.stream()
            .filter(each -> isText(each.type()) && !(each instanceof Expr.Constant))
            .count()
        > 1;
  }

  private record Translator(Scan scan, PostgresTable table) {
    Optional<String> translate(Expr expr) {
      return switch (expr) {
        case Expr.ColumnRef column -> Optional.of(name(column)).filter(_ -> comparesAlike(column));
        case Expr.Constant constant ->
            isComparable(constant.type()) ? Optional.of(literal(constant)) : Optional.empty();
        case Expr.Call call -> comparison(call);
        case Expr.Special special -> special(special);
      };
    }

    private Optional<String> comparison(Expr.Call call) {
      String operator = call.function();
      List<Expr> sides = call.arguments();
      if (sides.size() != 2 || !areAlike(sides.getFirst().type(), sides.getLast().type())) {
        return Optional.empty();
      }
      boolean equality = EQUALITIES.contains(operator);
      if ((equality && !mayMixCollations(sides))
          || (operator.equals("~~") && isPlainPattern(sides.getLast()))) {
        return join(sides, " " + operator + " ");
      }
      // We order texts by their bytes, and two columns' collations may conflict. Equality with a
      // constant is left alone, so that it can use an index.
      return equality || ORDERINGS.contains(operator)
          ? join(
              sides,
              (isText(sides.getFirst().type()) ? " COLLATE pg_catalog.\"C\" " : " ")
                  + operator
                  + " ")
          : Optional.empty();
    }

    private Optional<String> special(Expr.Special special) {
      List<Expr> arguments = special.arguments();
      return switch (special.form()) {
        case AND -> join(arguments, " AND ");
        case OR -> join(arguments, " OR ");
        case NOT -> translate(arguments.getFirst()).map("(NOT %s)"::formatted);
        case IS_NULL ->
            (arguments.getFirst() instanceof Expr.ColumnRef column
                    ? Optional.of(name(column))
                    : translate(arguments.getFirst()))
                .map("(%s IS NULL)"::formatted);
        case IN ->
            translate(arguments.getFirst())
                .filter(_ -> !mayMixCollations(arguments))
                .flatMap(
                    value ->
                        join(arguments.subList(1, arguments.size()), ", ")
                            .map(list -> "(%s IN %s)".formatted(value, list)));
        case CAST ->
            widens(arguments.getFirst().type(), special.type())
                ? translate(arguments.getFirst())
                : Optional.empty();
        default -> Optional.empty();
      };
    }

    private Optional<String> join(List<Expr> parts, String separator) {
      List<String> all = parts.stream().map(this::translate).flatMap(Optional::stream).toList();
      return all.isEmpty() || all.size() < parts.size()
          ? Optional.empty()
          : Optional.of("(" + String.join(separator, all) + ")");
    }

    private String name(Expr.ColumnRef column) {
      return PostgresRead.value(scan.source().columns().get(scan.columns().get(column.index())));
    }

    private boolean comparesAlike(Expr.ColumnRef column) {
      return isText(column.type())
          ? table.attributes().get(scan.columns().get(column.index())).bytewise()
          : isComparable(column.type());
    }
  }

  private static boolean isComparable(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN,
          SMALLINT,
          INTEGER,
          BIGINT,
          NUMERIC,
          TEXT,
          VARCHAR,
          UUID,
          DATE,
          TIME,
          TIMESTAMP,
          TIMESTAMPTZ ->
          true;
      default -> false;
    };
  }

  /** Times of two kinds would be compared in the server's time zone. */
  private static boolean areAlike(SqlType left, SqlType right) {
    return left.kind() == right.kind() || widens(left, right) || widens(right, left);
  }

  private static boolean widens(SqlType from, SqlType to) {
    return (isText(from) && to.equals(SqlType.TEXT))
        || (INTEGERS.contains(from.kind())
            && INTEGERS.indexOf(from.kind()) <= INTEGERS.indexOf(to.kind()))
        || to.equals(from.unbounded());
  }

  /** A pattern that ends in a backslash fails, but only for some rows. */
  private static boolean isPlainPattern(Expr pattern) {
    return pattern instanceof Expr.Constant constant
        && constant.value() instanceof String text
        && !text.endsWith("\\");
  }

  private static String literal(Expr.Constant constant) {
    return SqlText.cast(
        constant.value() == null
            ? "NULL"
            : SqlText.literal(TextFormat.format(constant.type(), constant.value(), ZoneOffset.UTC)),
        constant.type());
  }
}
