package dev.lanternfish.sql.bind;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.expr.value.TimeWords;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.parse.StatementParser;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.syntax.Change;
import dev.lanternfish.sql.syntax.Expression.Call;
import dev.lanternfish.sql.syntax.FromItem;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import dev.lanternfish.sql.syntax.With;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a statement may call a {@code read_} function with {@code only_new}. A file counts as
 * loaded once the write commits, so the call must stand where all its rows are offered to the
 * write: in the FROM clauses of its source, under no LIMIT or sample.
 */
final class NewFiles {
  static final NewFiles NOWHERE = new NewFiles(null, Flow.NONE);

  /**
   * The calls in FROM that a part of a query gets its rows from.
   *
   * @param cut those of which it may leave rows unread
   * @param onlyFromCalls whether it has no row to read if they find no file
   */
  private record Flow(Set<Call> calls, Set<Call> cut, boolean onlyFromCalls) {
    static final Flow NONE = new Flow(Set.of(), Set.of(), false);

    /** Reads no row if any part is empty, as an inner join. */
    static Flow product(List<Flow> parts) {
      return of(parts, parts.stream().anyMatch(Flow::onlyFromCalls));
    }

    /** Reads no row if all parts are empty, as a union. */
    static Flow sum(List<Flow> parts) {
      return of(parts, parts.stream().allMatch(Flow::onlyFromCalls));
    }

    static Flow of(List<Flow> parts, boolean onlyFromCalls) {
      Flow all = new Flow(Sets.newIdentityHashSet(), Sets.newIdentityHashSet(), onlyFromCalls);
      for (Flow part : parts) {
        all.calls.addAll(part.calls);
        all.cut.addAll(part.cut);
      }
      return all;
    }

    Flow cutShort() {
      return new Flow(calls, calls, onlyFromCalls);
    }
  }

  private final @Nullable Change change;
  private final Flow source;

  private NewFiles(@Nullable Change change, Flow source) {
    this.change = change;
    this.source = source;
  }

  static NewFiles of(DataStatement statement) {
    return switch (statement) {
      case DataStatement.Insert(_, Change.Insert insert) ->
          new NewFiles(insert, query(insert.source(), define(insert.with(), Map.of())));
      case DataStatement.Merge(_, Change.Merge merge) when merge.notMatchedBySource().isEmpty() ->
          new NewFiles(merge, from(merge.source(), define(merge.with(), Map.of())));
      case DataStatement.CreateTableAs create when create.withData() ->
          new NewFiles(null, query(create.query().tree(), Map.of()));
      default -> NOWHERE;
    };
  }

  /** False for a CREATE TABLE AS, which runs only once. */
  boolean hasTarget() {
    return change != null;
  }

  /** The table that a call with {@code only_new} loads, or null for a new one. */
  Relation.@Nullable Table target(Call call, Environment environment) {
    if (!source.calls.contains(call) || source.cut.contains(call)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "only_new may stand only in the FROM clause that feeds an INSERT, a CREATE TABLE AS or a MERGE without BY SOURCE, and not in a view or under a LIMIT or a sample");
    }
    return change == null ? null : Target.of(change, environment).table();
  }

  /**
   * Without a file, the columns that a statement names may be unknown. If it fails to bind and has
   * no row to read, this gives a write of no rows to bind in its place.
   */
  Optional<DataStatement> idleInstead(DataStatement statement, SqlException failure, Scope scope) {
    boolean mayBeOfColumns = failure.state().code().matches("(42|22).*");
    if (change == null
        || !mayBeOfColumns
        || !source.onlyFromCalls
        || !source.calls.stream().allMatch(new FunctionTableBinder(scope)::findsNoFile)) {
      return Optional.empty();
    }
    QueryExpression nothing = StatementParser.parseQuery("SELECT WHERE false");
    return Optional.of(
        new DataStatement.Insert(
            statement.sql(),
            new Change.Insert(With.NONE, change.target(), List.of(), nothing, change.returning())));
  }

  /**
   * The value of a literal. In a load, a time such as 'today' stays a cast of its text, so that the
   * check of the plan sees that it reads the clock.
   */
  Term showingClock(Term.Literal written, Term.Literal value) {
    SqlType type = value.type();
    return !source.calls.isEmpty()
            && Category.of(type.kind() == Kind.ARRAY ? type.elementType() : type)
                == Category.DATETIME
            && written.value() instanceof String text
            && TimeWords.occurIn(text)
        ? new Term.Special(Expr.Form.CAST, List.of(Terms.text(text)), type)
        : value;
  }

  /** A value that the session gave. In a load it is marked, for the same check. */
  Term showingSession(Term.Literal value) {
    return source.calls.isEmpty()
        ? value
        : new Term.Call("session_value", List.of(value), value.type());
  }

  /** Whether that check must see a constant term, which may read the session or the clock. */
  boolean mustShow(Term term) {
    return !source.calls.isEmpty()
        && (term instanceof Term.Call || term.arguments().stream().anyMatch(this::mustShow));
  }

  private static Map<String, Flow> define(With with, Map<String, Flow> outer) {
    if (with.items().isEmpty()) {
      return outer;
    }
    Map<String, Flow> named = new HashMap<>(outer);
    with.items().forEach(item -> named.put(item.name(), query(item.query(), named)));
    return named;
  }

  private static Flow query(QueryBody body, Map<String, Flow> named) {
    return switch (body) {
      case QueryExpression query -> {
        Flow rows = query(query.body(), define(query.with(), named));
        yield query.limits().equals(QueryExpression.Limits.NONE) ? rows : rows.cutShort();
      }
      case QueryBody.Select select ->
          Flow.product(select.from().stream().map(item -> from(item, named)).toList());
      case QueryBody.SetOperation operation ->
          Flow.sum(operation.operands().stream().map(operand -> query(operand, named)).toList());
      case QueryBody.ValuesList _ -> Flow.NONE;
    };
  }

  private static Flow from(FromItem item, Map<String, Flow> named) {
    return switch (item) {
      case FromItem.FunctionTable table when isLoad(table.calls().getFirst()) -> {
        Call call = table.calls().getFirst();
        Flow rows = Flow.of(List.of(), true);
        rows.calls.add(call);
        yield rows;
      }
      case FromItem.TableName table when table.name().schema() == null ->
          named.getOrDefault(table.name().name(), Flow.NONE);
      case FromItem.Derived derived -> query(derived.query(), named);
      case FromItem.Sample sample -> from(sample.table(), named).cutShort();
      case FromItem.AliasedJoin aliased -> from(aliased.join(), named);
      case FromItem.Joined join -> {
        List<Flow> sides = List.of(from(join.left(), named), from(join.right(), named));
        yield switch (join.kind()) {
          case INNER -> Flow.product(sides);
          case LEFT -> Flow.of(sides, sides.getFirst().onlyFromCalls);
          case RIGHT -> Flow.of(sides, sides.getLast().onlyFromCalls);
          default -> Flow.sum(sides);
        };
      }
      default -> Flow.NONE;
    };
  }

  private static boolean isLoad(Call call) {
    return Binder.FILE_FUNCTIONS.contains(call.name())
        && call.named().containsKey(FunctionTableBinder.ONLY_NEW);
  }
}
