package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.AllowedRows;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ColumnGrants;
import dev.lanternfish.catalog.ColumnRelease;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.DroppedRelation;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.LocationEntry;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.PastPrivileges;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.expr.library.Repeatable;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.rewrite.ViewCalls;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.ColumnCheck;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.RowPolicies;
import dev.lanternfish.sql.UserFunction;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.files.Interpretation;
import dev.lanternfish.tables.schema.TableColumn;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The catalog as the binder sees it, for a statement or for a view or function in it. */
public final class StatementCatalog implements BinderCatalog {
  private final StatementScope scope;

  private final BindingPlace place;
  private final BindingEffects effects;
  private final Set<Dependency> used = new LinkedHashSet<>();
  private final Map<List<Object>, Integer> fileCalls = new LinkedHashMap<>();
  private boolean readsThePast;

  public StatementCatalog(StatementScope scope) {
    this(scope, new BindingEffects());
  }

  StatementCatalog(StatementScope scope, BindingEffects effects) {
    this(scope, BindingPlace.start(scope.refreshing()), effects);
  }

  private StatementCatalog(StatementScope scope, BindingPlace place, BindingEffects effects) {
    this.scope = scope;
    this.place = place;
    this.effects = effects;
  }

  public StatementCatalog enter(RelationEntry entry) {
    return new StatementCatalog(scope, place.enter(entry, scope.viewer()), effects);
  }

  private BinderCatalog enterPolicy(RelationEntry table, RelationEntry.View condition) {
    AppliedPolicies.requireSameDefinitions(scope, condition);
    return new StatementCatalog(
        scope, place.enterPolicy(table, condition, scope.viewer()), effects);
  }

  /** Binds a new condition for a table's policy. */
  public static RelationEntry.View definePolicy(
      StatementScope scope, RelationEntry table, String sql) {
    var catalog = new StatementCatalog(scope, BindingPlace.inNewPolicy(sql), new BindingEffects());
    var settled = new Queries(scope).binder(catalog).settlePolicy(table.qualifiedName(), sql);
    return new RelationEntry.View(
        settled.sql(), List.of(), List.of(), catalog.dependencies(settled.columnsUsed()));
  }

  private boolean isAdministrator(String role) {
    return scope.viewer().principalOf(role).administrator();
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
    if (place.text() instanceof RelationEntry.View view) {
      return view.dependencies().stream()
          .filter(dependency -> dependency.written().equals(name))
          .findFirst()
          .map(this::asSeenByView)
          // The catalog functions that the view calls may read other tables than they did then.
          .or(() -> scope.system().table(name).map(_ -> relationAt(name)));
    }
    scope.names().refuseOtherDatabase(name);
    Optional<Relation> found = scope.names().resolve(name).map(this::relationAt);
    found.ifPresent(
        relation -> used.add(Dependency.on(name, relation.name(), columnNames(relation))));
    return found;
  }

  @Override
  public Relation asOf(Relation table, Instant time) {
    if (scope.system().table(table.name()).isPresent()
        || !(entry(table.name()).body() instanceof RelationEntry.Stored)) {
      throw BinderCatalog.hasNoHistory(table.name());
    }
    readsThePast = true;
    effects.noteUnrepeatable();
    RelationEntry entry = entry(table.name());
    if (!allowedRows(entry, Privilege.SELECT).all()) {
      throw SqlException.unsupported("FOR SYSTEM_TIME AS OF under row-level security");
    }
    var whole = new RequiredPrivilege.OnRelation(handedOn(entry), Privilege.SELECT);
    if (!whole.isMet(scope.caller().definitions(), scope.holder())) {
      throw SqlException.unsupported("FOR SYSTEM_TIME AS OF without SELECT on the whole table");
    }
    require(whole);
    Table past =
        scope
            .transaction()
            .tableAsOf(entry, scope.caller().isStillToCome(time) ? Instant.MAX : time);
    Viewer viewer = scope.viewer();
    // The target of a job that has lost a race comes from a later snapshot than its viewer.
    CatalogView seen = scope.transaction().earliest().catalog();
    if (!viewer.principal().owns(DroppedRelation.lastAccess(seen, entry))) {
      new PastPrivileges(scope.services().catalog(), time)
          .requireRead(seen, entry, viewer.catalog(), viewer.user());
    }
    return stored(past);
  }

  /** A table in our store, as the transaction has it now. */
  public static Relation.Table stored(Table table) {
    return new Relation.Table(
        new QualifiedName(table.name().schema(), table.name().name()),
        declared(table.columns()),
        table.source());
  }

  private static List<ColumnDefinition> declared(List<TableColumn> columns) {
    return columns.stream()
        .map(c -> new ColumnDefinition(c.name(), c.type(), c.notNull(), c.defaultSql()))
        .toList();
  }

  /** A relation's columns. An external table that cannot be read has those it was defined with. */
  public static List<ColumnDefinition> columns(StatementScope scope, RelationEntry entry) {
    return switch (entry.body()) {
      case RelationEntry.Stored _ -> declared(scope.transaction().listedColumns(entry));
      case RelationEntry.External external ->
          definitions(
              scope
                  .services()
                  .storage()
                  .icebergColumns(external.location())
                  .orElse(external.columns()));
      case RelationEntry.Outside outside ->
          definitions(new OutsideTables(scope).listedColumns(entry, outside));
      case RelationEntry.View definition -> definitions(definition.columns());
      case RelationEntry.Routine _ -> List.of();
    };
  }

  private Relation relationAt(QualifiedName name) {
    Optional<ScanSource> builtIn = scope.system().table(name);
    if (builtIn.isPresent()) {
      return scope
          .system()
          .viewQuery(name, scope)
          .filter(_ -> records().isPresent())
          .<Relation>map(sql -> new Relation.View(name, List.of(), sql))
          .orElseGet(() -> readOnly(name, builtIn.get()));
    }
    RelationEntry entry = entry(name);
    return switch (entry.body()) {
      case RelationEntry.Stored _ -> {
        Relation.Table whole = stored(scope.transaction().table(entry));
        yield scope.transaction().namedColumns(entry).map(whole::naming).orElse(whole);
      }
      case RelationEntry.External external ->
          readOnly(name, pinnedFiles("iceberg", external.location(), external.options()));
      case RelationEntry.Outside _ -> {
        // First, so that nobody learns without a grant whether the table exists.
        if (!new RequiredPrivilege.OnRelation(entry, Privilege.INSERT)
            .isMet(scope.caller().definitions(), scope.caller().principal())) {
          require(new RequiredPrivilege.OnRelation(entry, Privilege.SELECT));
        }
        ScanSource source = new OutsideTables(scope).require(entry);
        yield source instanceof ScanSource.Table iceberg
            ? new Relation.Table(
                name,
                declared(scope.services().storage().catalogs().scanner().columns(iceberg)),
                source)
            : readOnly(name, source);
      }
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
                SystemCatalog.RECORDS.toString(),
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

  private Relation asSeenByView(Dependency dependency) {
    Relation relation = relationAt(dependency.target());
    if (!(relation instanceof Relation.Table table)) {
      return relation;
    }
    boolean keepsOrder =
        scope.system().table(table.name()).isEmpty()
            && entry(table.name()).body() instanceof RelationEntry.Stored stored
            // A materialized view's columns move when it is replaced, and are never renamed.
            && (stored.view() == null || dependency.wholeRow());
    return keepsOrder
        ? ViewColumns.byPosition(table, dependency)
        : ViewColumns.byName(table, dependency, table.name().name());
  }

  @Override
  public void checkPrivilege(Relation relation, Privilege privilege) {
    var _ = check(relation, privilege, false);
  }

  @Override
  public ColumnCheck checkByColumn(Relation relation, Privilege privilege) {
    return check(relation, privilege, Privilege.ON_COLUMNS.contains(privilege));
  }

  private ColumnCheck check(Relation relation, Privilege privilege, boolean byColumn) {
    if (scope.system().table(relation.name()).isEmpty()) {
      RelationEntry entry = entry(relation.name());
      if (!entry.supports(privilege, scope.catalog())) {
        throw RelationEntry.readOnly(relation.name());
      }
      ColumnCheck columns = requireOn(entry, privilege, byColumn);
      if (privilege != Privilege.SELECT) {
        entry.refuseIfMaterialized();
      }
      effects.use(entry, privilege);
      return columns;
    }
    if (privilege != Privilege.SELECT) {
      throw Names.builtIn(relation.name().toString());
    }
    readBuiltIn(relation.name());
    return ColumnCheck.NONE;
  }

  private ColumnCheck requireOn(RelationEntry entry, Privilege privilege, boolean byColumn) {
    var whole =
        new RequiredPrivilege.OnRelation(handedOn(entry), privilege, allowedRows(entry, privilege));
    var columns = new ColumnPrivileges(scope, entry);
    if (!byColumn || !columns.exist()) {
      require(whole);
      return ColumnCheck.NONE;
    }
    require(whole.onColumn(ColumnGrants.ANY));
    if (privilege == Privilege.SELECT) {
      columns.requirePartitioning(key -> require(whole.onColumn(key)));
    }
    List<String> keys = columns.keys();
    return at -> require(whole.onColumn(keys.get(at)));
  }

  /** A built-in table shows what the current user may see, whichever view it is in. */
  private void readBuiltIn(QualifiedName name) {
    if (place.foreign() instanceof RelationEntry foreign) {
      effects.showToForeign(foreign, name);
    }
    if (scope.principal().administrator()) {
      scope.require(scope.forCurrentUser(SystemCatalog.SIGHT_OF_ALL));
    } else if (place.inOthersView()) {
      TestedPrivileges.ofUserAndLogin(scope).forEach(TestedPrivileges::requireGroups);
      if (!place.testsPrivilege()) {
        new TestedPrivileges(scope).requireShownBy(name);
      }
    }
  }

  @Override
  public ColumnCheck checkReturning(Relation.Table table) {
    return requireOn(entry(table.name()), Privilege.SELECT, true);
  }

  /** The policies are those of whoever {@link #require} asks for the privilege. */
  private AllowedRows allowedRows(RelationEntry table, Privilege command) {
    return place.allowedRows(table, command, scope);
  }

  @Override
  public void noteSource(Relation.Table table) {
    if (place.lender().isEmpty() && scope.system().table(table.name()).isEmpty()) {
      RelationEntry entry = entry(table.name());
      if (entry.access().rowSecurity().enabled()) {
        scope.tracked().need(new RequiredPrivilege.AsSource(entry));
      }
    }
  }

  @Override
  public Optional<RowPolicies> policies(Relation.Table table, Privilege command) {
    if (scope.system().table(table.name()).isPresent()) {
      return Optional.empty();
    }
    RelationEntry entry = entry(table.name());
    AllowedRows rows = allowedRows(entry, command);
    if (rows.all()) {
      return Optional.empty();
    }
    if (command != Privilege.INSERT) {
      scope.tracked().hideRows();
    }
    AppliedPolicies.refuseIfHandedOn(scope, entry);
    return Optional.of(
        AppliedPolicies.of(scope, entry, rows, condition -> enterPolicy(entry, condition)));
  }

  /**
   * A view that the statement has bound already brings its calls without asking for their models.
   */
  @Override
  public void checkPolicy(Query condition) {
    if (!ViewCalls.seeOnlyWhatIsShown(condition, _ -> false)) {
      throw AppliedPolicies.refusalOfModel();
    }
  }

  @Override
  public Optional<CatalogFunction> shortcut(String name, List<Term> arguments) {
    return place.isInPolicy()
        ? AppliedPolicies.membershipTest(scope, name, arguments)
        : Optional.empty();
  }

  @Override
  public boolean isOpenToUser(Relation relation) {
    QualifiedName name = relation.name();
    return scope.system().table(name).isPresent()
        || scope.holder().mayRead(scope.caller().definitions(), handedOn(entry(name)));
  }

  @Override
  public void checkHidingView(Relation.View view, Query rows) {
    if (scope.system().table(view.name()).isPresent()) {
      return;
    }
    scope.tracked().hideRowsBehindView();
    if (!ViewCalls.seeOnlyWhatIsShown(
        new ColumnPrivileges(scope, entry(view.name())).shownOf(rows),
        this::isLocationOpenToUser)) {
      throw HiddenRows.refusalOf(view.name());
    }
  }

  @Override
  public boolean isLocationOpenToUser(String name) {
    CatalogView definitions = scope.caller().definitions();
    String url = definitions.require(LocationEntry.KEYSPACE, name).url();
    return new RequiredPrivilege.OnLocation(name, url).isMet(definitions, scope.holder());
  }

  @Override
  public boolean areFilesOpenToUser() {
    return scope.holder().administrator();
  }

  @Override
  public BinderCatalog insideView(Relation.View inner) {
    if (scope.system().table(inner.name()).isPresent()) {
      return new OneTableCatalog(this, readOnly(SystemCatalog.RECORDS, records().orElseThrow()));
    }
    return enter(entry(inner.name()));
  }

  @Override
  public List<UserFunction> userFunctions(QualifiedName name) {
    if (place.text() instanceof RelationEntry.View view) {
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

  @Override
  public CallMeaning recordedMeaning(QualifiedName function) {
    if (place.text() == null) {
      CallMeaning meaning = scope.caller().meanings().ofCall(function);
      return meaning == CallMeaning.UNDECIDED && !scope.names().mayHaveNamesake(function)
          ? CallMeaning.BUILT_IN
          : meaning;
    }
    return userFunctions(function).isEmpty() ? CallMeaning.BUILT_IN : CallMeaning.USER_FUNCTION;
  }

  private Optional<UserFunction> userFunction(QualifiedName written, RelationEntry entry) {
    return entry
        .routine()
        .map(routine -> routine.unconfirmed() ? declaredSince(entry, routine) : routine)
        .map(routine -> new UserFunction(written, entry.qualifiedName(), routine.definition()));
  }

  /** A job keeps its snapshot, and can go on once the same function has been declared again. */
  private RelationEntry.Routine declaredSince(RelationEntry entry, RelationEntry.Routine old) {
    return scope
        .caller()
        .definitions()
        .get(Keyspace.RELATIONS, entry.key())
        .flatMap(RelationEntry::routine)
        .filter(now -> !now.unconfirmed() && !now.unstable())
        .map(_ -> old.confirmed())
        .orElse(old);
  }

  /** Anyone may create in public, and must not thereby get the calls of another's function. */
  @Override
  public boolean mayOutrank(UserFunction later, UserFunction earlier) {
    String owner = entry(later.signature()).access().owner();
    return place.text() != null
        || Objects.equals(later.signature().schema(), earlier.signature().schema())
        || owner.equals(entry(earlier.signature()).access().owner())
        || owner.equals(scope.viewer().user())
        || isAdministrator(owner);
  }

  @Override
  public BinderCatalog insideCatalogFunction(String name) {
    if (place.inOthersView()) {
      TestedPrivileges.ofUserAndLogin(scope).forEach(tested -> tested.requireTestedBy(name));
    }
    if (!SystemCatalog.testsPrivilege(name)) {
      return this;
    }
    return new StatementCatalog(scope, place.enterPrivilegeTest(), effects);
  }

  @Override
  public BinderCatalog insideFunction(UserFunction function) {
    if (place.text() == null) {
      scope.names().call(function.written(), function.signature());
      used.add(Dependency.on(function.written(), function.signature(), List.of()));
    }
    RelationEntry entry = entry(function.signature());
    effects.use(entry, Privilege.EXECUTE);
    StatementCatalog body = enter(entry);
    body.require(new RequiredPrivilege.OnRelation(handedOn(entry), Privilege.EXECUTE));
    return body;
  }

  @Override
  public Term noteResult(UserFunction function, Term result) {
    int oid = entry(function.signature()).oid();
    return scope.catalog().list(ColumnRelease.KEYSPACE).stream()
            .anyMatch(release -> release.function() == oid)
        ? scope.released().note(result, oid)
        : result;
  }

  @Override
  public void noteEvaluated(Expr constant) {
    if (!Repeatable.isExpression(constant)) {
      effects.noteUnrepeatable();
    }
  }

  @Override
  public void noteCopy(Term original, Term copy) {
    scope.released().noteCopy(original, copy);
  }

  /**
   * A function acts for the user even inside a view, or its owner could replace it to read what the
   * view's owner can. In a refresh it acts for the owner of the materialized view.
   */
  private void require(RequiredPrivilege need) {
    RequiredPrivilege held =
        place.lender().orElse(null) instanceof RelationEntry view
            ? new RequiredPrivilege.InView(handedOn(view), need)
            : scope.forCurrentUser(need);
    scope.require(held);
    StaleViews.refuse(scope, place.views(), need);
    StaleViews.refuseIfGrantedSince(scope, need, held);
  }

  /**
   * A job's temporary relations go to its heir with it. REASSIGN OWNED cannot record that once
   * their session has ended, since they then exist only in the job's snapshot.
   */
  private RelationEntry handedOn(RelationEntry entry) {
    return entry.temporary() && entry.access().owner().equals(scope.caller().viewer().user())
        ? entry.withAccess(entry.access().withOwner(scope.role()))
        : entry;
  }

  /**
   * As with PostgreSQL's functions, it is the user who needs the privilege, even inside a view. In
   * a refresh the owner needs it too.
   */
  @Override
  public Model model(@Nullable String name, Model.Kind kind) {
    if (!place.conditions().isEmpty()) {
      throw AppliedPolicies.refusalOfModel();
    }
    CatalogView definitions = scope.caller().definitions();
    ModelEntry entry =
        name == null ? defaultModel(definitions, kind) : definitions.require(Keyspace.MODELS, name);
    var usage = new RequiredPrivilege.OnModel(entry.name(), Privilege.USAGE);
    scope.require(usage);
    scope.require(scope.forCurrentUser(usage));
    scope.requireWhileRunning(new RequiredPrivilege.ModelExists(entry.name()));
    entry
        .sharingRole()
        .filter(scope.payer().roles()::contains)
        .map(RequiredPrivilege.SharesAnswers::new)
        .ifPresent(need -> scope.requireWhileRunning(scope.login(), need));
    Model model = entry.resolve(definitions);

    effects.gateways.addAll(model.pool().gatewayNames());
    Model kept =
        scope
            .refreshing()
            .flatMap(RelationEntry::materialized)
            .map(view -> ViewGenerations.keepingAnswers(model, view.answers()))
            .orElse(model);
    effects.models.add(kept);
    return kept;
  }

  @Override
  public boolean hasDefaultModel(Model.Kind kind) {
    return ModelEntry.ofKind(scope.caller().definitions(), kind).stream()
        .anyMatch(ModelEntry::defaultOfKind);
  }

  private static ModelEntry defaultModel(CatalogView definitions, Model.Kind kind) {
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
  public String locationUrl(String name) {
    String url = scope.caller().definitions().require(LocationEntry.KEYSPACE, name).url();
    require(new RequiredPrivilege.OnLocation(name, url));
    return url;
  }

  @Override
  public ScanSource files(String format, String path, Map<String, String> options) {
    requireFiles();
    return pinnedFiles(format, path, options);
  }

  @Override
  public Relation.Table fileTable(String format, String path, Map<String, String> options) {
    List<Object> call = List.of(format, path, options);
    // Numbered, since a path may be made from the date. No schema has the empty name.
    int number = fileCalls.computeIfAbsent(call, _ -> fileCalls.size());
    var name = new QualifiedName("", "read_" + format + " " + number);
    // A function may be given any path.
    Optional<RelationEntry.View> view = place.lender().flatMap(RelationEntry::query);
    Optional<Dependency> seen =
        view.flatMap(
            its -> its.dependencies().stream().filter(on -> on.target().equals(name)).findFirst());
    Optional<Interpretation> kept = seen.map(Dependency::interpretation);
    requireFiles();
    Supplier<ScanSource> list =
        () -> new FileSources(scope).all(format, path, options, kept.orElse(Interpretation.PLAIN));
    ScanSource source =
        areFilesOpenToUser() ? list.get() : HiddenRows.withoutMessages(scope.tracked(), list);
    if (kept.isPresent()) {
      kept.get().requireSameRowsIn(source);
    }
    if (place.inside() == null
        ? scope.caller().predatesFolderColumns()
        : view.filter(RelationEntry.View::recordsNoFiles).isPresent()) {
      source = FileSources.withoutFolderColumns(source);
    }
    used.add(Dependency.onFiles(name, source));
    Relation.Table table = readOnly(name, source);
    return seen.map(columns -> ViewColumns.byName(table, columns, path)).orElse(table);
  }

  @Override
  public Relation.Table newFiles(
      String format, String path, Map<String, String> options, Relation.@Nullable Table target) {
    requireFiles();
    return new FileSources(scope).newFiles(format, path, options, target);
  }

  private void requireFiles() {
    require(new RequiredPrivilege.Administrator("read server-side files"));
  }

  private ScanSource pinnedFiles(String format, String path, Map<String, String> options) {
    return new FileSources(scope).all(format, path, options, Interpretation.PLAIN);
  }

  @Override
  public Optional<CatalogFunction> function(String name, int argumentCount) {
    Optional<CatalogFunction> function =
        scope.system().function(name, argumentCount, scope, effects::mayAct);
    function.ifPresent(found -> effects.call(name, found));
    return function.map(
        found -> place.inOthersView() ? TestedPrivileges.watching(name, found, scope) : found);
  }

  private RelationEntry entry(QualifiedName name) {
    return scope.catalog().relation(name).orElseThrow(() -> RelationEntry.missing(name));
  }
}
