package dev.lanternfish.sql.bind;

import com.google.common.collect.Lists;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import dev.lanternfish.sql.syntax.FromItem;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Functions in FROM: those that read files, those that return sets, and plain ones. */
final class FunctionTableBinder {
  static final String ONLY_NEW = "only_new";

  private static final String READER_PREFIX = "read_";

  private final Scope scope;
  private final Typing typing;

  FunctionTableBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
  }

  Source bind(FromItem.FunctionTable table) {
    scope.findings().countSource();
    Call first = table.calls().getFirst();
    table.calls().stream()
        .filter(call -> UserCallBinder.of(call, scope).isEmpty())
        .forEach(CallBinder::checkSchema);
    String name = table.alias() == null ? first.name() : table.alias().name();
    boolean alone = table.calls().size() == 1 && !table.ordinality();
    Output output;
    if (Binder.FILE_FUNCTIONS.contains(first.name()) && alone) {
      output = files(first);
    } else if (!returnsSet(first, scope) && alone) {
      Term value = drawnOnce(List.of(typing.typed(scope.bind(first)))).getFirst();
      output = new Output(Rel.ONE_ROW, List.of(new Field(name, value))).computed();
    } else {
      output = generate(table, name);
    }
    Source source = Source.of(output, new QualifiedName(null, name), table.alias());
    return output.fields().size() == 1 && !Binder.FILE_FUNCTIONS.contains(first.name())
        ? source.asScalar()
        : source;
  }

  /**
   * json_to_record and its kin, and ai_generate, which read each column from the member of its
   * name.
   */
  Source bind(FromItem.RecordTable table) {
    scope.findings().countSource();
    Call call = table.call();
    CallBinder.checkPlain(call);
    Target.checkDistinct(table.columns().stream().map(Column::name).toList());
    if (call.name().equals(ModelFunction.GENERATE.sqlName())) {
      return members(
          table, Rel.ONE_ROW, new ModelCallBinder(scope).generate(call, table.columns()));
    }
    SqlType json = call.name().startsWith("jsonb") ? SqlType.JSONB : SqlType.JSON;
    List<Term> arguments = drawnOnce(scope.bindAll(CallBinder.positional(call)));
    if (arguments.size() != 1 || !Casts.isImplicit(arguments.getFirst().type(), json)) {
      throw CallBinder.undefined(call.name(), arguments);
    }
    Term object = typing.argument(arguments.getFirst(), json);
    Rel rel = Rel.ONE_ROW;
    if (call.name().endsWith("set")) {
      Rel.Generator elements = typing.generator(json + "_array_elements", List.of(object));
      rel = new Rel.Generate(rel, List.of(elements), null, false);
      object = elements.variables().getFirst();
    } else if (scope.findings().draws().areIn(object)) {
      // All columns are members of one object.
      Assignment drawn = Assignment.of("object", object);
      rel = new Rel.Compute(rel, List.of(drawn));
      object = drawn.variable();
    }
    return members(table, rel, object);
  }

  private Source members(FromItem.RecordTable table, Rel rel, Term object) {
    List<Field> fields = new ArrayList<>();
    for (Column column : table.columns()) {
      fields.add(new Field(column.name(), member(scope.findings().repeated(object), column)));
    }
    return Source.of(
        new Output(rel, fields).computed(), new QualifiedName(null, table.name()), null);
  }

  private Term member(Term object, Column column) {
    SqlType type = column.type();
    boolean array = type.kind() == Kind.ARRAY;
    SqlType element = array ? type.elementType() : type;
    boolean json = element.kind() == Kind.JSON || element.kind() == Kind.JSONB;
    if (array && json) {
      throw SqlException.unsupported("a column of type " + type + " in a column definition list");
    }
    Term text =
        typing.call(
            "record_field",
            object,
            Terms.text(column.name()),
            Terms.text(array ? "array" : json ? "json" : "text"));
    return typing.cast(
        typing.cast(text, type.unbounded(), CastContext.EXPLICIT), type, CastContext.ASSIGNMENT);
  }

  static boolean returnsSet(Call call, Scope scope) {
    return Functions.kindOf(call.name()).equals(Optional.of(FunctionKind.SET_RETURNING))
        && UserCallBinder.of(call, scope).isEmpty();
  }

  private Output generate(FromItem.FunctionTable table, String tableName) {
    List<Rel.Generator> generators = new ArrayList<>();
    for (Call call : table.calls()) {
      if (!returnsSet(call, scope)) {
        throw SqlException.unsupported("ROWS FROM or WITH ORDINALITY for " + call.name());
      }
      CallBinder.checkPlain(call);
      List<Term> arguments = drawnOnce(scope.bindAll(CallBinder.positional(call)));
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

  /** A function in FROM that uses no column runs once, even in a correlated subquery. */
  private static List<Term> drawnOnce(List<Term> arguments) {
    if (!arguments.stream().allMatch(Typing::isConstant)) {
      return arguments;
    }
    return arguments.stream()
        .map(
            argument ->
                Typing.draws(argument)
                    ? scalar(
                        new Output(Rel.ONE_ROW, List.of(new Field("value", argument))).computed())
                    : argument)
        .toList();
  }

  private static Term scalar(Output row) {
    return new Term.Subquery(Term.Subquery.Kind.SCALAR, row.rel(), row.values().getFirst());
  }

  private Output files(Call call) {
    Relation.Table table = fileTable(call);
    Output rows = TableBinder.scan(table);
    if (!scope.environment().stored()) {
      scope.findings().noteRelation(table.name(), rows.fields());
    } else if (!scope.environment().catalog().areFilesOpenToUser()) {
      scope.findings().noteHiddenSource();
    }
    // A view keeps the columns that its files first had.
    if (!(table.source() instanceof ScanSource.Files files) || scope.environment().stored()) {
      return rows;
    }
    if (!isOn(files.options().getOrDefault(ONLY_NEW, "false"))
        || !scope.findings().newFiles().hasTarget()
        || FileStars.isNumbered(files, isOn(files.options().getOrDefault("header", "true")))) {
      return FileStars.placed(rows, Field.Place.BY_FILES);
    }
    scope.findings().noteLoad(files);
    return FileStars.placed(rows, Field.Place.BY_NEW_FILES);
  }

  boolean findsNoFile(Call call) {
    return fileTable(call).source() instanceof ScanSource.Files found && found.files().isEmpty();
  }

  private Relation.Table fileTable(Call call) {
    CallBinder.checkPlain(call);
    if (call.arguments().size() != 1) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          call.name() + " takes one path, and then options as name => value");
    }
    String path = text(call.arguments().getFirst(), "the path of " + call.name());
    Map<String, String> options = new LinkedHashMap<>();
    call.named().forEach((name, value) -> options.put(name, text(value, "option " + name)));
    String format = call.name().substring(READER_PREFIX.length());
    BinderCatalog catalog = scope.environment().catalog();
    return isOn(options.getOrDefault(ONLY_NEW, "false"))
        ? catalog.newFiles(
            format, path, options, scope.findings().newFiles().target(call, scope.environment()))
        : catalog.fileTable(format, path, options);
  }

  private static boolean isOn(String flag) {
    return (Boolean) TextFormat.parse(SqlType.BOOLEAN, flag, ZoneOffset.UTC);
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
