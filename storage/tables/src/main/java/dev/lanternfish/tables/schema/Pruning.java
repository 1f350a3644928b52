package dev.lanternfish.tables.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.expr.Expr.Form;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;

/**
 * A scan's filter as an Iceberg expression that is true of every row the filter keeps, and maybe of
 * more. Whatever is not understood counts as true.
 */
public final class Pruning {
  private static final Expression ANY = Expressions.alwaysTrue();
  private static final int LONGEST_FOREIGN_BOUND = 64;
  private static final long DAY = TimeUnit.DAYS.toMicros(1);
  private static final long WIDEST_ZONE_OFFSET = TimeUnit.HOURS.toMicros(18);
  private static final Set<Kind> INTEGERS = Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT);
  private static final Set<Kind> TEXTS = Set.of(Kind.TEXT, Kind.VARCHAR, Kind.CHAR, Kind.NAME);
  private static final Set<Kind> MOMENTS = Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);
  private static final Map<String, Operation> COMPARISONS =
      Map.of(
          "=", Operation.EQ,
          "<", Operation.LT,
          "<=", Operation.LT_EQ,
          ">", Operation.GT,
          ">=", Operation.GT_EQ);

  private final Scan scan;
  private final TableSchema schema;
  private final Comparisons comparisons;

  private final boolean foreign;
  private final List<Schema> history;

  private Pruning(
      Scan scan,
      TableSchema schema,
      List<PartitionSpec> specs,
      boolean foreign,
      List<Schema> history) {
    this.history = history;
    this.scan = scan;
    this.schema = schema;
    this.comparisons = new Comparisons(schema.iceberg(), specs);
    this.foreign = foreign;
  }

  /**
   * @param specs those of a table whose files are also ruled out by their partitions
   * @param foreign whether another program may have written the files
   */
  public static Expression of(
      Scan scan, TableSchema schema, List<PartitionSpec> specs, boolean foreign) {
    return new Pruning(scan, schema, specs, foreign, List.of()).filter();
  }

  /** For the files of an Iceberg table. */
  public static Expression of(Scan scan, TableMetadata table) {
    return new Pruning(
            scan, TableSchema.of(table), table.specs(), !TableSchema.isOurs(table), table.schemas())
        .filter();
  }

  private Expression filter() {
    return scan.filter() instanceof Expr filter ? convert(filter) : ANY;
  }

  /** Whether the filter names the files to read, as that of a rewrite does. */
  public static boolean namesFiles(Scan scan) {
    return files(scan).isPresent();
  }

  /** The data files that the filter admits, if it has conditions on the hidden file column. */
  public static Optional<Set<String>> files(Scan scan) {
    return Optional.ofNullable(scan.filter())
        .flatMap(filter -> files(filter, scan.columns().indexOf(Scan.FILE_PATH)));
  }

  private static Optional<Set<String>> files(Expr filter, int channel) {
    List<Expr> arguments = filter.arguments();
    if (is(filter, Form.AND)) {
      return arguments.stream()
          .flatMap(each -> files(each, channel).stream())
          .reduce(Sets::intersection);
    }
    if ((is(filter, Form.IN) || (filter instanceof Expr.Call call && call.function().equals("=")))
        && arguments.getFirst() instanceof Expr.ColumnRef column
        && column.index() == channel
        && arguments.stream().skip(1).allMatch(Expr.Constant.class::isInstance)) {
      Set<String> named = new HashSet<>();
      for (Expr file : arguments.subList(1, arguments.size())) {
        if (((Expr.Constant) file).value() instanceof String path) {
          named.add(path);
        }
      }
      return Optional.of(named);
    }
    return Optional.empty();
  }

  private Expression convert(Expr filter) {
    List<Expr> arguments = filter.arguments();
    if (filter instanceof Expr.Call call
        && COMPARISONS.containsKey(call.function())
        && arguments.size() == 2) {
      Operation operation = requireNonNull(COMPARISONS.get(call.function()));
      return arguments.getFirst() instanceof Expr.Constant
          ? compare(arguments.getLast(), operation.flipLR(), arguments.getFirst())
          : compare(arguments.getFirst(), operation, arguments.getLast());
    }
    if (!(filter instanceof Expr.Special special)) {
      return ANY;
    }
    return switch (special.form()) {
      case AND -> combine(Lists.transform(arguments, this::convert), Expressions::and);
      case OR -> combine(Lists.transform(arguments, this::convert), Expressions::or);
      case IN ->
          name(uncast(arguments.getFirst())).isEmpty()
              ? ANY
              : combine(
                  Lists.transform(
                      arguments.subList(1, arguments.size()),
                      candidate -> compare(arguments.getFirst(), Operation.EQ, candidate)),
                  Expressions::or);
      case IS_NULL -> name(arguments.getFirst()).<Expression>map(Expressions::isNull).orElse(ANY);
      case NOT ->
          is(arguments.getFirst(), Form.IS_NULL)
              ? name(arguments.getFirst().arguments().getFirst())
                  .<Expression>map(Expressions::notNull)
                  .orElse(ANY)
              : ANY;
      default -> ANY;
    };
  }

  /** Makes a balanced tree, as Iceberg walks it recursively. */
  private static Expression combine(List<Expression> parts, BinaryOperator<Expression> join) {
    int half = parts.size() / 2;
    return half == 0
        ? parts.stream().findFirst().orElse(ANY)
        : join.apply(
            combine(parts.subList(0, half), join),
            combine(parts.subList(half, parts.size()), join));
  }

  private Expression compare(Expr left, Operation operation, Expr right) {
    Optional<String> name = name(uncast(left));
    if (name.isEmpty() || !(right instanceof Expr.Constant constant)) {
      return ANY;
    }
    Object value = constant.value();
    if (value == null) {
      return Expressions.alwaysFalse();
    }
    SqlType stored = schema.type(schema.indexOf(name.get()));
    Set<Kind> kinds = EnumSet.of(stored.kind(), left.type().kind(), right.type().kind());
    if (MOMENTS.containsAll(kinds) && kinds.size() > 1) {
      return compareMoments(name.get(), stored, operation, constant, kinds);
    }
    boolean exact =
        value instanceof BigDecimal number
            ? kinds.size() == 1 && number.stripTrailingZeros().scale() <= stored.scale()
            // A cast to char or name can cut a string.
            : kinds.size() == 1
                || INTEGERS.containsAll(kinds)
                || (TEXTS.containsAll(kinds) && left.type().kind() == Kind.TEXT);
    if (!exact) {
      return ANY;
    }
    if (foreign && value instanceof String text) {
      return compareForeignText(name.get(), operation, text);
    }
    // Iceberg itself turns a long outside an int column's range into true or false.
    return comparisons.of(
        operation,
        name.get(),
        INTEGERS.contains(stored.kind()) ? value : IcebergTypes.value(stored, value));
  }

  /** A zero is read as U+FFFD, so a text that has one is greater than its file's bounds say. */
  private Expression compareForeignText(String name, Operation operation, String text) {
    boolean above = operation == Operation.GT || operation == Operation.GT_EQ;
    if (text.indexOf('\uFFFD') >= 0 || (above && text.length() > LONGEST_FOREIGN_BOUND)) {
      return ANY;
    }
    List<Expression> cases = Lists.newArrayList(comparisons.of(operation, name, text));
    for (int end = 0; above && end < text.length(); end = text.offsetByCodePoints(end, 1)) {
      String start = text.substring(0, end);
      cases.add(
          Expressions.and(
              comparisons.of(Operation.GT, name, start),
              comparisons.of(Operation.LT, name, start + '\1')));
    }
    return combine(cases, Expressions::or);
  }

  private static Expr uncast(Expr value) {
    return is(value, Form.CAST) && value.type().precision() == SqlType.UNBOUNDED
        ? value.arguments().getFirst()
        : value;
  }

  /** Compares across date, timestamp and timestamptz, with room for any time zone and any hour. */
  private Expression compareMoments(
      String name, SqlType stored, Operation operation, Expr.Constant constant, Set<Kind> kinds) {
    long unit = constant.type().kind() == Kind.DATE ? DAY : 1;
    long value = (Long) requireNonNull(constant.value());
    if (Math.abs((double) value * unit) > Long.MAX_VALUE / 2.0) {
      return ANY;
    }
    long slack =
        (kinds.contains(Kind.TIMESTAMPTZ) ? WIDEST_ZONE_OFFSET : 0)
            + (kinds.contains(Kind.DATE) ? DAY : 0);
    long storedUnit = stored.kind() == Kind.DATE ? DAY : 1;
    Expression from =
        comparisons.of(
            Operation.GT_EQ,
            name,
            IcebergTypes.value(stored, Math.floorDiv(value * unit - slack, storedUnit)));
    Expression to =
        comparisons.of(
            Operation.LT_EQ,
            name,
            IcebergTypes.value(stored, Math.floorDiv(value * unit + slack, storedUnit)));
    return switch (operation) {
      case GT, GT_EQ -> from;
      case LT, LT_EQ -> to;
      default -> Expressions.and(from, to);
    };
  }

  /** The name of the column that this is, if its bounds can be trusted. */
  private Optional<String> name(Expr expression) {
    if (!(expression instanceof Expr.ColumnRef column)) {
      return Optional.empty();
    }
    int position = scan.columns().get(column.index());
    return position >= 0
            && IcebergTypes.isOrdered(schema.type(position))
            && !(schema.field(position).type() instanceof Types.TimestampNanoType)
            && !wasPromotedFromDate(schema.field(position))
        ? Optional.of(schema.field(position).name())
        : Optional.empty();
  }

  /** The bounds of its older files count days. */
  private boolean wasPromotedFromDate(Types.NestedField field) {
    return field.type() instanceof Types.TimestampType
        && history.stream()
            .anyMatch(old -> old.findType(field.fieldId()) instanceof Types.DateType);
  }

  private static boolean is(Expr expression, Form form) {
    return expression instanceof Expr.Special special && special.form() == form;
  }
}
