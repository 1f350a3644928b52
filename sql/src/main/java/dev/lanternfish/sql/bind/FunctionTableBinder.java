package dev.lanternfish.sql.bind;

import com.google.common.collect.Lists;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.FunctionKind;
import dev.lanternfish.expr.Functions;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.statement.QualifiedName;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import dev.lanternfish.sql.syntax.FromItem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Functions in FROM: those that read files, those that return sets, and plain ones. */
final class FunctionTableBinder {
  private static final String READER_PREFIX = "read_";
  private static final Set<String> READERS =
      Set.of("read_parquet", "read_csv", "read_json", "read_iceberg");

  private final Scope scope;
  private final Typing typing;

  FunctionTableBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
  }

  Source bind(FromItem.FunctionTable table) {
    scope.findings().countSource();
    Call first = table.calls().getFirst();
    table.calls().forEach(CallBinder::checkSchema);
    String name = table.alias() == null ? first.name() : table.alias().name();
    boolean alone = table.calls().size() == 1 && !table.ordinality();
    Output output;
    if (READERS.contains(first.name()) && alone) {
      output = files(first);
    } else if (!returnsSet(first) && alone) {
      output =
          new Output(Rel.ONE_ROW, List.of(new Field(name, typing.typed(scope.bind(first)))))
              .computed();
    } else {
      output = generate(table, name);
    }
    Source source = Source.of(output, new QualifiedName(null, name), table.alias());
    return output.fields().size() == 1 && !READERS.contains(first.name())
        ? source.as(Source.RowKind.SCALAR)
        : source;
  }

  static boolean returnsSet(Call call) {
    return Functions.kindOf(call.name()).equals(Optional.of(FunctionKind.SET_RETURNING));
  }

  private Output generate(FromItem.FunctionTable table, String tableName) {
    List<Rel.Generator> generators = new ArrayList<>();
    for (Call call : table.calls()) {
      if (!returnsSet(call)) {
        throw SqlException.unsupported("ROWS FROM or WITH ORDINALITY for " + call.name());
      }
      CallBinder.checkPlain(call);
      List<Term> arguments = scope.bindAll(CallBinder.positional(call));
      // unnest(a, b) is short for ROWS FROM (unnest(a), unnest(b)).
      boolean several = call.name().equals("unnest") && arguments.size() > 1;
      for (List<Term> each : several ? Lists.partition(arguments, 1) : List.of(arguments)) {
        generators.add(typing.generator(call.name(), each));
      }
    }
    List<Variable> variables = new ArrayList<>();
    generators.forEach(generator -> variables.addAll(generator.variables()));
    // A function with one nameless result column gives it the table's name.
    boolean nameless =
        variables.size() == 1
            && variables.getFirst().name().equals(generators.getFirst().function());
    Variable ordinal = table.ordinality() ? new Variable("ordinality", SqlType.BIGINT) : null;
    Optional.ofNullable(ordinal).ifPresent(variables::add);
    return Output.of(new Rel.Generate(Rel.ONE_ROW, generators, ordinal, false), variables)
        .renamed(tableName, nameless ? List.of(tableName) : List.of());
  }

  private Output files(Call call) {
    CallBinder.checkPlain(call);
    if (call.arguments().size() != 1) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          call.name() + " takes one path, and then options as name => value");
    }
    String path = text(call.arguments().getFirst(), "the path of " + call.name());
    Map<String, String> options = new LinkedHashMap<>();
    call.named().forEach((name, value) -> options.put(name, text(value, "option " + name)));
    return TableBinder.scan(
        scope
            .environment()
            .catalog()
            .files(call.name().substring(READER_PREFIX.length()), path, options));
  }

  /** The files decide the result's columns, so a parameter cannot name them. */
  private String text(Expression expression, String what) {
    String text = typing.constantText(scope.bind(expression), what);
    if (text == null) {
      throw SqlException.unsupported("NULL or a parameter as " + what);
    }
    return text;
  }
}
