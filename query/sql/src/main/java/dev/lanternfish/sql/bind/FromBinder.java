package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.FromItem;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.List;

/** A FROM clause and its joins. */
final class FromBinder {
  /** What the query sees from outside. */
  private final Scope outer;

  FromBinder(Scope outer) {
    this.outer = outer;
  }

  Source bind(List<FromItem> items) {
    Source all = Source.NONE;
    for (FromItem item : items) {
      Source next = bind(item, outer.inner(all, Clause.FROM));
      all =
          all == Source.NONE
              ? next
              : all.with(next, new Rel.Join(JoinKind.INNER, all.rel(), next.rel(), Terms.TRUE));
    }
    return all;
  }

  /** {@code lateral} also sees the items to the left. */
  private Source bind(FromItem item, Scope lateral) {
    return switch (item) {
      case FromItem.TableName table -> TableBinder.bind(table, outer);
      case FromItem.FunctionTable functions ->
          lateral.mayCorrelate(() -> new FunctionTableBinder(lateral).bind(functions));
      case FromItem.Sample sample -> TableBinder.sample(sample, outer);
      case FromItem.RecordTable records ->
          lateral.mayCorrelate(() -> new FunctionTableBinder(lateral).bind(records));
      case FromItem.Derived derived -> {
        Output output =
            QueryBinder.typed(
                    derived.query(),
                    derived.lateral() ? lateral : outer.inner(Source.NONE, Clause.FROM))
                .computed();
        yield derived.alias() == null
            ? new Source(output.rel(), output.fields(), List.of())
            : Source.of(output, new QualifiedName(null, derived.alias().name()), derived.alias());
      }
      case FromItem.AliasedJoin aliased -> {
        Source join = bind(aliased.join(), lateral);
        yield Source.of(
            new Output(join.rel(), join.fields()),
            new QualifiedName(null, aliased.alias().name()),
            aliased.alias());
      }
      case FromItem.Joined joined -> outer.findings().nested(() -> join(joined, lateral));
    };
  }

  private Source join(FromItem.Joined join, Scope lateral) {
    Source left = bind(join.left(), lateral);
    Scope besideLeft = outer.inner(lateral.source().with(left, left.rel()), Clause.FROM);
    Source right = bind(join.right(), besideLeft);
    if (besideLeft.level().localReferences() > 0
        && (join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
    }
    boolean full = join.kind() == JoinKind.FULL;
    return combine(
        join,
        full || join.kind() == JoinKind.RIGHT ? left.asOptional() : left,
        full || join.kind() == JoinKind.LEFT ? right.asOptional() : right);
  }

  private Source combine(FromItem.Joined join, Source left, Source right) {
    Source both = left.with(right, left.rel());
    return switch (join.criteria()) {
      case FromItem.On(Expression on) -> {
        Term condition = outer.inner(both, Clause.JOIN).condition(on, "JOIN/ON");
        yield left.with(right, new Rel.Join(join.kind(), left.rel(), right.rel(), condition));
      }
      case FromItem.Using(List<String> columns) -> using(join.kind(), left, right, columns);
      case FromItem.Natural() -> {
        List<String> rightNames = right.fields().stream().map(Field::name).toList();
        yield using(
            join.kind(),
            left,
            right,
            left.fields().stream().map(Field::name).filter(rightNames::contains).toList());
      }
    };
  }

  /** Each pair of columns becomes one, and those come first. */
  private Source using(JoinKind kind, Source left, Source right, List<String> columns) {
    Typing typing = outer.typing();
    List<Field> fields = new ArrayList<>();
    List<Term> conditions = new ArrayList<>();
    for (String name : columns) {
      List<Term> pair = List.of(usingColumn(left, name, "left"), usingColumn(right, name, "right"));
      List<Term> unified = typing.unify("JOIN/USING", pair);
      conditions.add(typing.call("=", pair.get(0), pair.get(1)));
      fields.add(
          new Field(
              name,
              switch (kind) {
                case FULL -> Terms.coalesce(unified);
                case RIGHT -> unified.get(1);
                case INNER ->
                    unified.get(0) == pair.get(0) || unified.get(1) != pair.get(1)
                        ? unified.get(0)
                        : pair.get(1);
                default -> unified.get(0);
              }));
    }
    Target.checkDistinct(columns);
    Source both =
        left.with(right, new Rel.Join(kind, left.rel(), right.rel(), Terms.and(conditions)));
    both.fields().stream().filter(field -> !columns.contains(field.name())).forEach(fields::add);
    return new Source(both.rel(), fields, both.tables());
  }

  private Term usingColumn(Source side, String name, String sideName) {
    return Source.find(side.fields(), name)
        .map(field -> outer.findings().read(field))
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" specified in USING clause does not exist in %s table"
                        .formatted(name, sideName)));
  }
}
