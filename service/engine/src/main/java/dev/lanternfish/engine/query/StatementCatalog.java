package dev.lanternfish.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.catalog.Dependency;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.ModelEntry;
import dev.lanternfish.engine.catalog.Need;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.engine.system.BuiltInTable;
import dev.lanternfish.engine.system.BuiltInTables;
import dev.lanternfish.engine.system.CatalogFunctions;
import dev.lanternfish.engine.system.RecordViews;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.CatalogView;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.UserFunction;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.statement.QualifiedName;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The catalog as the binder sees it, for a statement or for a view or function in it. */
public final class StatementCatalog implements CatalogView {
  private final Scope scope;

  /** The view or function whose text is being bound, if any. */
  private final @Nullable RelationEntry inside;

  private final BindingEffects effects;
  private final Set<Dependency> used = new LinkedHashSet<>();
  private boolean readsThePast;

  public StatementCatalog(Scope scope) {
    this(scope, new BindingEffects());
  }

  StatementCatalog(Scope scope, BindingEffects effects) {
    this(scope, scope.refreshing().orElse(null), effects);
  }

  private StatementCatalog(Scope scope, @Nullable RelationEntry inside, BindingEffects effects) {
    this.scope = scope;
    this.effects = effects;
    this.inside = inside;
  }

  /** The relations that have been looked up here, leaving out those inside views. */
  public List<Dependency> dependencies(Map<QualifiedName, Set<String>> columnsUsed) {
    if (readsThePast) {
      throw SqlException.unsupported("FOR SYSTEM_TIME AS OF in a view or function");
    }
    return used.stream()
        .map(on -> on.usingOnly(columnsUsed.getOrDefault(on.target(), Set.of())))
        .toList();
  }

  @Override
  public Optional<Relation> relation(QualifiedName name) {
    if (inside != null && inside.query().orElse(null) instanceof RelationEntry.View view) {
      return view.dependencies().stream()
          .filter(dependency -> dependency.written().equals(name))
          .findFirst()
          .map(this::asSeenByView)
          // The catalog functions that the view calls may read other tables than they did then.
          .or(() -> BuiltInTables.find(name).map(_ -> relationAt(name)));
    }
    Optional<Relation> found = scope.names().resolve(name).map(this::relationAt);
    found.ifPresent(
        relation -> used.add(Dependency.on(name, relation.name(), columnNames(relation))));
    return found;
  }

  @Override
  public Relation asOf(Relation table, Instant time) {
    if (BuiltInTables.find(table.name()).isPresent()
        || !(entry(table.name()).body() instanceof RelationEntry.Stored)) {
      throw CatalogView.hasNoHistory(table.name());
    }
    readsThePast = true;
    return stored(scope.transaction().tableAsOf(entry(table.name()), time));
  }

  /** A table in our store, as the transaction has it now. */
  public static Relation.Table stored(Table table) {
    return new Relation.Table(
        new QualifiedName(table.name().schema(), table.name().name()),
        table.columns().stream()
            .map(c -> new ColumnDefinition(c.name(), c.type(), c.notNull(), c.defaultSql()))
            .toList(),
        table.source());
  }

  /**
   * A relation's columns. A table that cannot be read has none or, if external, those it was
   * defined with.
   */
  public static List<ColumnDefinition> columns(Scope scope, RelationEntry entry) {
    return switch (entry.body()) {
      case RelationEntry.Stored _ ->
          scope.transaction().describe(entry, table -> stored(table).columns()).orElse(List.of());
      case RelationEntry.External external ->
          definitions(
              scope
                  .services()
                  .storage()
                  .icebergColumns(external.location())
                  .orElse(external.columns()));
      case RelationEntry.View definition -> definitions(definition.columns());
      case RelationEntry.Routine _ -> List.of();
    };
  }

  private Relation relationAt(QualifiedName name) {
    Optional<BuiltInTable<?>> builtIn = BuiltInTables.find(name);
    if (builtIn.isPresent()) {
      return RecordViews.query(name, scope.principal())
          .filter(_ -> records().isPresent())
          .<Relation>map(sql -> new Relation.View(name, List.of(), sql))
          .orElseGet(() -> readOnly(name, builtIn.get().source()));
    }
    RelationEntry entry = entry(name);
    return switch (entry.body()) {
      case RelationEntry.Stored _ -> stored(scope.transaction().table(entry));
      case RelationEntry.External external ->
          readOnly(name, pinnedFiles("iceberg", external.location(), Map.of()));
      case RelationEntry.View definition ->
          new Relation.View(name, definition.columnNames(), definition.sql());
      case RelationEntry.Routine _ ->
          throw new SqlException(SqlState.WRONG_OBJECT_TYPE, name.name() + " is a function");
    };
  }

  private Optional<ScanSource> records() {
    return Optional.ofNullable(
        scope
            .caller()
            .pinnedFiles()
            .computeIfAbsent(
                RecordViews.RECORDS.toString(),
                _ -> scope.services().audit().read(scope.transaction()).orElse(null)));
  }

  private static Relation.Table readOnly(QualifiedName name, ScanSource source) {
    return new Relation.Table(name, definitions(source.columns()), source);
  }

  private static List<ColumnDefinition> definitions(List<Column> columns) {
    return columns.stream().map(ColumnDefinition::of).toList();
  }

  private static List<String> columnNames(Relation relation) {
    return switch (relation) {
      case Relation.Table table -> table.columns().stream().map(ColumnDefinition::name).toList();
      case Relation.View named -> named.columnNames();
    };
  }

  /** Shows a table with the columns that it had when a view was made. */
  private Relation asSeenByView(Dependency dependency) {
    Relation relation = relationAt(dependency.target());
    if (!(relation instanceof Relation.Table table
        && table.source() instanceof ScanSource.Table now)) {
      return relation;
    }
    // Another engine moves and drops columns without telling us, so only their names are of use.
    ScanSource.Table source =
        entry(table.name()).body() instanceof RelationEntry.External
            ? now
            : withFirstColumnsNamed(now, dependency.remaining());
    Map<String, Column> byName = Maps.uniqueIndex(source.columns(), Column::name);
    List<Column> columns = new ArrayList<>();
    for (String name : dependency.columns()) {
      if (!byName.containsKey(name) && !dependency.unused().contains(name)) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "a view uses column \"%s\" of table \"%s\", which no longer exists"
                .formatted(name, table.name().name()));
      }
      columns.add(byName.getOrDefault(name, new Column(name, SqlType.TEXT)));
    }
    return new Relation.Table(table.name(), definitions(columns), source);
  }

  private static ScanSource.Table withFirstColumnsNamed(
      ScanSource.Table source, List<String> names) {
    List<Column> columns =
        IntStream.range(0, names.size())
            .mapToObj(i -> new Column(names.get(i), source.columns().get(i).type()))
            .toList();
    return source.withColumns(columns);
  }

  @Override
  public void checkPrivilege(Relation relation, Privilege privilege) {
    if (BuiltInTables.find(relation.name()).isEmpty()) {
      RelationEntry entry = entry(relation.name());
      require(new Need.OnRelation(entry, privilege));
      if (privilege != Privilege.SELECT) {
        entry.refuseIfMaterialized();
      }
      effects.use(entry, privilege);
    } else if (privilege != Privilege.SELECT) {
      throw Names.builtIn(relation.name().toString());
    }
  }

  @Override
  public void checkReturning(Relation.Table table) {
    require(new Need.OnRelation(entry(table.name()), Privilege.SELECT));
  }

  @Override
  public boolean isOpenToUser(Relation.Table table) {
    QualifiedName name = table.name();
    return BuiltInTables.find(name).isPresent()
        || scope
            .caller()
            .principal()
            .mayRead(
                scope.caller().definitions(),
                new TableName(requireNonNull(name.schema()), name.name()));
  }

  @Override
  public CatalogView insideView(Relation.View inner) {
    if (BuiltInTables.find(inner.name()).isPresent()) {
      return new RecordsCatalog(this, readOnly(RecordViews.RECORDS, records().orElseThrow()));
    }
    return new StatementCatalog(scope, entry(inner.name()), effects);
  }

  @Override
  public List<UserFunction> userFunctions(QualifiedName name) {
    if (inside != null && inside.query().orElse(null) instanceof RelationEntry.View view) {
      return view.dependencies().stream()
          .filter(on -> FunctionName.plain(on.written()).equals(name))
          .flatMap(
              on ->
                  scope
                      .catalog()
                      .get(Keyspace.RELATIONS, RelationEntry.key(on.target()))
                      .flatMap(entry -> userFunction(on.written(), entry))
                      .stream())
          .toList();
    }
    return scope.names().functions(name).stream()
        .flatMap(
            entry -> userFunction(new QualifiedName(name.schema(), entry.name()), entry).stream())
        .toList();
  }

  private static Optional<UserFunction> userFunction(QualifiedName written, RelationEntry entry) {
    return entry
        .routine()
        .map(routine -> new UserFunction(written, entry.qualifiedName(), routine.definition()));
  }

  @Override
  public CatalogView insideFunction(UserFunction function) {
    if (inside == null) {
      scope.names().call(function.written(), function.signature());
      used.add(Dependency.on(function.written(), function.signature(), List.of()));
    }
    RelationEntry entry = entry(function.signature());
    var body = new StatementCatalog(scope, entry, effects);
    body.require(new Need.OnRelation(entry, Privilege.EXECUTE));
    return body;
  }

  /**
   * A function acts for the user even inside a view, or its owner could replace it to read what the
   * view's owner can. In a refresh it acts for the owner of the materialized view.
   */
  private void require(Need need) {
    RelationEntry view =
        inside == null || inside.routine().isPresent() ? scope.refreshing().orElse(null) : inside;
    scope.require(view == null ? need : new Need.InView(view, need));
  }

  /** As with PostgreSQL's functions, it is the user who needs the privilege, even inside a view. */
  @Override
  public Model model(@Nullable String name, Model.Kind kind) {
    Draft definitions = scope.caller().definitions();
    ModelEntry entry =
        name == null ? defaultModel(definitions, kind) : definitions.require(Keyspace.MODELS, name);
    scope.require(new Need.OnModel(entry.name(), Privilege.USAGE));
    scope.requireWhileRunning(new Need.ModelExists(entry.name()));
    Model model = entry.resolve(definitions);
    effects.gateways.add(model.gateway().name());
    if (model.fallback() != null) {
      effects.gateways.add(model.fallback().name());
    }
    return scope
        .refreshing()
        .flatMap(RelationEntry::materialized)
        .map(view -> ViewFiles.keepingAnswers(model, view.answers()))
        .orElse(model);
  }

  private static ModelEntry defaultModel(Draft definitions, Model.Kind kind) {
    List<ModelEntry> models = ModelEntry.ofKind(definitions, kind);
    String problem =
        models.isEmpty()
            ? "there is no %s model: define one with CREATE MODEL"
            : "there is no default %s model: name one with model =>, or use ALTER MODEL ... SET DEFAULT";
    return models.stream()
        .filter(ModelEntry::defaultOfKind)
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    problem.formatted(kind.name().toLowerCase(Locale.ROOT))));
  }

  @Override
  public ScanSource files(String format, String path, Map<String, String> options) {
    require(new Need.Administrator("read server-side files"));
    return pinnedFiles(format, path, options);
  }

  private ScanSource pinnedFiles(String format, String path, Map<String, String> options) {
    ZoneId zone = scope.caller().settings().timeZone();
    return scope
        .caller()
        .pinnedFiles()
        .computeIfAbsent(
            new String(Json.write(List.of(format, path, new TreeMap<>(options))), UTF_8),
            _ -> scope.services().storage().files(format, path, options, zone));
  }

  @Override
  public Optional<CatalogFunction> function(String name, int argumentCount) {
    return new CatalogFunctions(scope, effects::mayAct).find(name, argumentCount);
  }

  private RelationEntry entry(QualifiedName name) {
    return scope.catalog().require(Keyspace.RELATIONS, RelationEntry.key(name));
  }
}
