package dev.lanternfish.sql.bind;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.Window.BoundKind;
import dev.lanternfish.plan.Window.Unit;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.SortItem;
import dev.lanternfish.sql.syntax.WindowSpecification;
import java.util.ArrayList;
import java.util.List;

/** What follows OVER: named windows, partitions, order and frames. */
final class WindowBinder {
  private final Clause place;
  private final Scope scope;
  private final Typing typing;

  WindowBinder(Scope caller) {
    this.place = caller.clause();
    this.scope = caller.in(Clause.WINDOW);
    this.typing = scope.typing();
  }

  Term bind(Rel.AggregateValue call, WindowSpecification over) {
    if (place != Clause.SELECT) {
      throw place.refuse(
          place == Clause.AGGREGATE ? SqlState.GROUPING_ERROR : SqlState.WINDOWING_ERROR,
          "window functions");
    }
    WindowSpecification window = resolve(over, List.copyOf(scope.level().namedWindows().keySet()));
    List<Term> partitionBy = window.partitionBy().stream().map(this::key).toList();
    List<Ordering> orderBy = new ArrayList<>();
    for (SortItem item : window.orderBy()) {
      orderBy.add(new Ordering(key(item.value()), item.descending(), item.nullsFirst()));
    }
    Rel.Frame frame = window.frame() == null ? Rel.Frame.DEFAULT : frame(window.frame(), orderBy);
    Windows.Arrangement arrangement = new Windows.Arrangement(partitionBy, orderBy);
    return scope
        .level()
        .windows()
        .add(
            new Windows.Call(arrangement, call.function(), call.arguments(), call.filter(), frame),
            call.variable().type());
  }

  private Term key(Expression written) {
    Term key = typing.key(scope.bind(written));
    return scope.level().windowKeys().computeIfAbsent(written, _ -> key);
  }

  /** Fills in what the window takes from one of the named windows that it can see. */
  private WindowSpecification resolve(WindowSpecification window, List<String> visible) {
    String name = window.base();
    if (name == null) {
      return window;
    }
    if (!visible.contains(name)) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "window \"" + name + "\" does not exist");
    }
    WindowSpecification named = requireNonNull(scope.level().namedWindows().get(name));
    WindowSpecification base =
        scope.findings().nested(() -> resolve(named, visible.subList(0, visible.indexOf(name))));
    if (window.bare()) {
      return base;
    }
    if (!window.partitionBy().isEmpty()) {
      throw error("cannot override PARTITION BY clause of window \"" + name + "\"");
    }
    if (!window.orderBy().isEmpty() && !base.orderBy().isEmpty()) {
      throw error("cannot override ORDER BY clause of window \"" + name + "\"");
    }
    if (base.frame() != null) {
      throw error("cannot copy window \"" + name + "\" because it has a frame clause");
    }
    return new WindowSpecification(
        null,
        false,
        base.partitionBy(),
        Terms.concat(base.orderBy(), window.orderBy()),
        window.frame());
  }

  /** Under RANGE with an offset, this may widen the one ordering term. */
  private Rel.Frame frame(WindowSpecification.Frame frame, List<Ordering> orderBy) {
    if (frame.unit() == Unit.GROUPS && orderBy.isEmpty()) {
      throw error("GROUPS mode requires an ORDER BY clause");
    }
    boolean ofTimes = orderBy.size() == 1 && orderBy.getFirst().value().type().kind() == Kind.TIME;
    if (frame.unit() == Unit.RANGE
        && (frame.start().offset() != null || frame.end().offset() != null)) {
      if (orderBy.size() != 1) {
        throw error("RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
      }
      Ordering order = orderBy.getFirst();
      Term key = typing.argument(order.value(), rangeType(order.value().type()));
      orderBy.set(0, new Ordering(key, order.descending(), order.nullsFirst()));
    }
    return new Rel.Frame(
        frame.unit(),
        bound(frame.unit(), frame.start(), BoundKind.PRECEDING, orderBy, ofTimes),
        bound(frame.unit(), frame.end(), BoundKind.FOLLOWING, orderBy, ofTimes),
        frame.exclusion());
  }

  /** A type that holds the ordering value plus or minus a distance. */
  private static SqlType rangeType(SqlType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER -> SqlType.BIGINT;
      case BIGINT -> SqlType.NUMERIC;
      case REAL -> SqlType.DOUBLE;
      case DATE -> SqlType.TIMESTAMP;
      case TIME -> SqlType.INTERVAL;
      case NUMERIC, DOUBLE, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> type;
      default -> throw SqlException.unsupported("RANGE with an offset for column type " + type);
    };
  }

  /**
   * @param outward the direction in which this bound widens the frame
   * @param ofTimes whether the order is by times of day, whose offsets have no days or months
   */
  private Rel.Bound bound(
      Unit unit,
      WindowSpecification.Bound bound,
      BoundKind outward,
      List<Ordering> orderBy,
      boolean ofTimes) {
    if (bound.offset() == null) {
      return new Rel.Bound(bound.kind(), null);
    }
    Term offset = scope.in(Clause.LIMIT).bind(bound.offset());
    if (unit != Unit.RANGE) {
      return new Rel.Bound(
          bound.kind(), distance(typing.required(offset, SqlType.BIGINT, unit.name())));
    }
    Ordering order = orderBy.getFirst();
    SqlType keyType = order.value().type().unbounded();
    SqlType type = Category.of(keyType) == Category.NUMBER ? keyType : SqlType.INTERVAL;
    if (!Casts.isImplicit(offset.type(), type)) {
      throw SqlException.unsupported(
          "RANGE with an offset of type " + offset.type() + " for column type " + keyType);
    }
    boolean smaller = (bound.kind() == BoundKind.PRECEDING) != order.descending();
    offset = typing.argument(offset, type);
    Object size = typing.constant(offset, "a frame offset");
    if (ofTimes && size instanceof Interval interval) {
      offset = new Term.Literal(type, new Interval(0, 0, interval.micros()));
    }
    Term limit = typing.call(smaller ? "-" : "+", order.value(), distance(offset));
    if (size instanceof Double number && number.isInfinite()) {
      // Infinity less infinity is NaN, where PostgreSQL takes in every number.
      double edge = smaller ? number : -number;
      Term atEdge = Terms.compare("=", order.value(), new Term.Literal(type, edge));
      Term furthest = new Term.Literal(type, bound.kind() == outward ? -edge : edge);
      limit = Terms.choose(List.of(atEdge, furthest), limit);
    }
    return new Rel.Bound(bound.kind(), limit);
  }

  private Term distance(Term offset) {
    Term zero = new Term.Literal(SqlType.UNKNOWN, "0");
    Object negative = typing.constant(typing.call("<", offset, zero), "a frame offset");
    if (negative == null && !typing.isDescribing()) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
    }
    if (Boolean.TRUE.equals(negative)) {
      throw new SqlException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
    }
    return offset;
  }

  private static SqlException error(String message) {
    return new SqlException(SqlState.WINDOWING_ERROR, message);
  }
}
