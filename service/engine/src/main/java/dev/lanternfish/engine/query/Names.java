package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.ResolvedNames.Use;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.TableIndex;
import dev.lanternfish.tables.TableName;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds relations by a statement's search path, and decides where new ones go. A statement that is
 * bound again keeps its {@link ResolvedNames}.
 */
public final class Names {
  public static final String TEMPORARY_ALIAS = "pg_temp";

  private final StatementScope scope;

  Names(StatementScope scope) {
    this.scope = scope;
  }

  public String temporarySchema() {
    return SchemaEntry.temporary(scope.caller().processId());
  }

  /** The schemas of the search path that existed, and that the user could use, at first. */
  public List<String> searchPath() {
    Caller caller = scope.caller();
    return meanings()
        .searchPath(
            () ->
                usableSchemas(
                    Lists.transform(
                        caller.settings().searchPath(scope.role()),
                        name -> name.equals(TEMPORARY_ALIAS) ? temporarySchema() : name),
                    scope.catalog(),
                    caller.definitions(),
                    scope.holder(),
                    temporarySchema()::equals));
  }

  /** What {@link #searchPath} gave a session with these settings, under this catalog. */
  public static List<String> searchPathIn(CatalogView catalog, Settings settings, String user) {
    List<String> path = settings.searchPath(user);
    return catalog.contains(Keyspace.ROLES, user)
        ? usableSchemas(path, catalog, catalog, Principal.of(catalog, user), _ -> false)
        : path;
  }

  private static List<String> usableSchemas(
      List<String> path,
      CatalogView catalog,
      CatalogView definitions,
      Principal principal,
      Predicate<String> isTemporary) {
    return path.stream()
        .filter(
            name ->
                SystemCatalog.isSchema(name)
                    || isTemporary.test(name)
                    || (catalog.contains(Keyspace.SCHEMAS, name)
                        && CatalogEntry.of(catalog, name).isEmpty()
                        && new RequiredPrivilege.OnSchema(name, Privilege.USAGE)
                            .isMet(definitions, principal)))
        .distinct()
        .toList();
  }

  /** Every schema in which a bare name is looked for, in order. */
  public List<String> visibleSchemas() {
    return visibleSchemas(searchPath(), temporarySchema());
  }

  /** The temporary schema and pg_catalog come first, unless the path gives them a place. */
  static List<String> visibleSchemas(List<String> path, String temporary) {
    return Stream.concat(
            Stream.of(temporary, SystemCatalog.PG_CATALOG).filter(schema -> !path.contains(schema)),
            path.stream())
        .toList();
  }

  /** The full name of the table, view or built-in table that a name stands for. */
  public Optional<QualifiedName> resolve(QualifiedName name) {
    CatalogView catalog = scope.catalog();
    List<String> schemas = schemasOf(Use.RELATION, name);
    Optional<QualifiedName> found =
        schemas.stream()
            .map(schema -> new QualifiedName(schema, name.name()))
            .filter(
                full ->
                    scope.system().table(full).isPresent() || catalog.relation(full).isPresent())
            .findFirst()
            .map(full -> new QualifiedName(usable(requireNonNull(full.schema())), full.name()))
            .or(
                () ->
                    FunctionName.isUnique(name)
                        ? onlyFunction(schemas, FunctionName.plain(name))
                        : Optional.empty());
    found.ifPresent(full -> meanings().add(Use.RELATION, name, requireNonNull(full.schema())));
    return found;
  }

  private List<String> schemasOf(Use use, QualifiedName name) {
    if (name.schema() != null) {
      return List.of(usable(name.schema()));
    }
    List<String> meant = meanings().schemasOf(use, name);
    return meant.isEmpty()
        ? visibleSchemas()
        : visibleSchemas().stream().filter(meant::contains).toList();
  }

  /** The functions that a call of this name may mean, in the order of the search path. */
  List<RelationEntry> functions(QualifiedName name) {
    return overloads(schemasOf(Use.CALL, name), name);
  }

  /**
   * Whether a user's function may have a built-in's name. No new one can, unless that is the
   * planner's, so this need not read the newest catalog.
   */
  boolean mayHaveNamesake(QualifiedName builtIn) {
    var known = new CatalogView(scope.services().catalog().cached());
    List<String> schemas =
        builtIn.schema() == null
            ? scope.caller().settings().searchPath(scope.role())
            : List.of(builtIn.schema());
    return Functions.isOfThePlanner(builtIn.name())
        || schemas.stream()
            .anyMatch(
                schema -> !known.overloads(new QualifiedName(schema, builtIn.name())).isEmpty());
  }

  /** Notes which of its {@link #functions} a call has chosen, if the user may use its schema. */
  void call(QualifiedName written, QualifiedName signature) {
    meanings()
        .add(Use.CALL, FunctionName.plain(written), usable(requireNonNull(signature.schema())));
  }

  private List<RelationEntry> overloads(List<String> schemas, QualifiedName name) {
    return schemas.stream()
        .flatMap(
            schema -> scope.catalog().overloads(new QualifiedName(schema, name.name())).stream())
        .toList();
  }

  private Optional<QualifiedName> onlyFunction(List<String> schemas, QualifiedName name) {
    List<RelationEntry> all = overloads(schemas, name);

    if (all.stream().map(RelationEntry::name).distinct().count() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION,
          "function name \"" + name + "\" is not unique: give its parameters' types");
    }
    return all.stream().findFirst().flatMap(function -> resolve(function.qualifiedName()));
  }

  /** A table, view or function that a user made. */
  public Optional<RelationEntry> find(QualifiedName name) {
    return resolve(name)
        .map(full -> scope.catalog().relation(full).orElseThrow(() -> builtIn(full.toString())));
  }

  public Optional<TableIndex> index(QualifiedName name) {
    return schemasOf(Use.RELATION, name).stream()
        .flatMap(
            schema ->
                TableIndex.named(
                    scope.transaction().tableCatalog(), new TableName(schema, name.name()))
                    .stream())
        .findFirst();
  }

  public Optional<ScanSource> builtInTable(QualifiedName name) {
    return resolve(name).flatMap(scope.system()::table);
  }

  public RelationEntry require(QualifiedName name) {
    return find(name).orElseThrow(() -> RelationEntry.missing(name));
  }

  /** Views too. */
  public List<RelationEntry> tablesIn(List<String> schemas) {
    return contents(schemas).filter(entry -> entry.routine().isEmpty()).toList();
  }

  public List<RelationEntry> functionsIn(List<String> schemas) {
    return contents(schemas).filter(entry -> entry.routine().isPresent()).toList();
  }

  private Stream<RelationEntry> contents(List<String> schemas) {
    CatalogView catalog = scope.catalog();
    return schemas.stream()
        .flatMap(
            schema -> catalog.list(Keyspace.RELATIONS, catalog.ownSchema(schema).name()).stream());
  }

  /** The full name of a relation that is to be made, if the user may make it there. */
  public QualifiedName forCreation(QualifiedName name, boolean temporary) {
    String schema = schemaFor(name, temporary);
    meanings().add(Use.CREATION, name, schema);
    return new QualifiedName(schema, name.name());
  }

  private String schemaFor(QualifiedName name, boolean temporary) {
    String written = name.schema() == null ? null : usable(name.schema());
    if (temporarySchema().equals(written) || (temporary && written == null)) {
      return temporarySchema();
    }
    if (temporary) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    String schema = written == null ? currentSchema().orElseThrow(Names::noSchema) : written;
    if (schema.equals(temporarySchema())) {
      return schema;
    }
    if (SystemCatalog.isSchema(schema)) {
      throw builtIn(schema);
    }
    refuseOtherDatabase(name);
    if (CatalogEntry.of(scope.catalog(), schema).isPresent()) {
      throw RelationEntry.readOnly(name);
    }
    scope.catalog().require(Keyspace.SCHEMAS, schema);
    scope.require(new RequiredPrivilege.OnSchema(schema, Privilege.CREATE));
    return schema;
  }

  /** Fails for a name of three parts whose first is no catalog. */
  void refuseOtherDatabase(QualifiedName name) {
    if (name.schema() instanceof String schema
        && schema.contains(".")
        && !scope.catalog().contains(Keyspace.SCHEMAS, schema)
        && CatalogEntry.of(scope.catalog(), schema).isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "catalog \"%s\" does not exist, and a reference to another database is not supported"
              .formatted(schema.substring(0, schema.indexOf('.'))));
    }
  }

  public Optional<String> currentSchema() {
    return searchPath().stream().findFirst();
  }

  private String usable(String schema) {
    if (schema.equals(TEMPORARY_ALIAS)) {
      return temporarySchema();
    }
    if (!SystemCatalog.isSchema(schema)) {
      scope.require(new RequiredPrivilege.OnSchema(schema, Privilege.USAGE));
    }
    return schema;
  }

  private ResolvedNameLog meanings() {
    return scope.caller().meanings();
  }

  private static SqlException noSchema() {
    return new SqlException(
        SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in");
  }

  static SqlException builtIn(String name) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: \"" + name + "\" is a system catalog");
  }
}
