package dev.lanternfish.catalog;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.lanternfish.catalog.settings.Options;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.sql.UserCall;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.FunctionDefinition;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.iceberg.ExternalTables;
import dev.lanternfish.tables.outside.OutsideName;
import dev.lanternfish.tables.text.Loss;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table, a view, or a function, whose name is its signature.
 *
 * @param oid stays the same through a rename, and differs in a new relation of the same name
 * @param comments by column name, with the relation's own under the empty name
 */
public record RelationEntry(
    int oid, String schema, String name, Access access, Body body, Map<String, String> comments) {
  /** Lower numbers belong to built-in objects. */
  public static final int FIRST_OID = 1 << 20;

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Stored.class, name = "stored"),
    @JsonSubTypes.Type(value = External.class, name = "external"),
    @JsonSubTypes.Type(value = Outside.class, name = "outside"),
    @JsonSubTypes.Type(value = View.class, name = "view"),
    @JsonSubTypes.Type(value = Routine.class, name = "function")
  })
  public sealed interface Body {}

  /**
   * An Iceberg table in our store, whose columns and files the tables module keeps.
   *
   * @param truncations tells a job that the table has been emptied since its snapshot
   * @param keepsFiles whether {@code auto_optimize} is off
   */
  public record Stored(
      @Nullable Materialized view,
      long truncations,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepsFiles)
      implements Body {
    public static final String AUTO_OPTIMIZE = "auto_optimize";

    public Stored(@Nullable Materialized view) {
      this(view, 0, false);
    }

    public Stored withOptions(Map<String, String> options) {
      boolean merges =
          new Options("table", options)
              .optional(AUTO_OPTIMIZE, Quantities::flag)
              .orElse(!keepsFiles);
      return new Stored(view, truncations, !merges);
    }
  }

  /**
   * What makes a stored table a materialized view.
   *
   * @param answers the generation, of any model, that has its answers
   * @param pieces the store's key for those of its last refresh
   * @param unfilled whether that was WITH NO DATA, which earlier releases did not record
   * @param asker whose name is in the keys of its answers: that of its first refresh with data
   * @param reuse that of its last refresh, if that is known
   * @param earlierKeys null unless it may have random answers that an earlier release stored
   * @param questions those of its last refresh with data. Null if an earlier release made that
   * @param paid about how many answers its generation has. Null if an earlier release began that
   * @param replacement null unless its query was replaced after that refresh
   */
  public record Materialized(
      View query,
      long answers,
      @Nullable String pieces,
      boolean unfilled,
      @Nullable String asker,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AnswerReuse reuse,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EarlierKeys earlierKeys,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<ViewQuestion> questions,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long paid,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Replacement replacement) {
    public static Materialized ofNew(View query, long answers, @Nullable EarlierKeys keys) {
      return new Materialized(query, answers, null, true, null, null, keys, List.of(), 0L, null);
    }

    /**
     * @param bought how many answers the refresh has added
     */
    public Materialized refreshed(
        String key,
        String by,
        AnswerReuse found,
        @Nullable EarlierKeys left,
        List<ViewQuestion> asked,
        long bought) {
      Long all = paid == null ? null : paid + bought;
      return new Materialized(query, answers, key, false, by, found, left, asked, all, null);
    }

    /** After a statement that says WITH NO DATA. */
    public Materialized unfilled(String key, AnswerReuse found, @Nullable EarlierKeys left) {
      return new Materialized(
          query, answers, key, true, asker, found, left, questions, paid, replacement);
    }

    /** The same view, with none of its answers. */
    public Materialized withGeneration(long fresh) {
      return new Materialized(
          query, fresh, pieces, unfilled, null, reuse, null, questions, 0L, replacement);
    }

    public Materialized withQuestions(List<ViewQuestion> asked) {
      return new Materialized(
          query, answers, pieces, unfilled, asker, reuse, earlierKeys, asked, paid, replacement);
    }

    Materialized withQuery(View changed) {
      return with(changed, replacement);
    }

    /** With a query that need not give the rows or columns that it has. */
    public Materialized replacedBy(View other) {
      return with(
          other,
          new Replacement(
              other.columns().stream()
                  .filter(
                      each -> !query.columns().contains(each) || newColumns().contains(each.name()))
                  .map(Column::name)
                  .toList()));
    }

    private Materialized with(View other, @Nullable Replacement since) {
      return new Materialized(
          other, answers, pieces, unfilled, asker, reuse, earlierKeys, questions, paid, since);
    }

    /** Those that its rows do not have yet. */
    public List<String> newColumns() {
      return replacement == null ? List.of() : replacement.newColumns();
    }

    public List<ViewQuestion> lastQuestions() {
      return questions == null ? List.of() : questions;
    }

    public List<TableName> keptTables() {
      return ViewQuestion.tablesOf(lastQuestions());
    }

    /** Whether KEEP ANSWERS has kept answers of a model, or may be about to. */
    public boolean keepsAnswersOf(String model) {
      return lastQuestions().stream()
          .anyMatch(
              each ->
                  (each.kept() instanceof ViewQuestion.Kept kept && kept.models().contains(model))
                      || (replacement != null
                          && each.asked() instanceof ViewQuestion.Asked asked
                          && asked.model().equals(model)));
    }
  }

  /**
   * @param newColumns those whose name or type the view's rows do not have
   */
  public record Replacement(List<String> newColumns) {}

  /**
   * How an earlier release keyed a view's random answers.
   *
   * @param format that of the release, 3 or 4
   * @param knownByName for format 3, null until a later release has refreshed the view
   */
  public record EarlierKeys(int format, @Nullable FilesKnownByName knownByName) {}

  /**
   * The outside files whose rows keep the keys that 0.4.0 gave their random answers, which leave
   * out the folder.
   *
   * @param paths a hash of each one's
   * @param until when that release last read them, in microseconds
   */
  public record FilesKnownByName(List<Long> paths, long until) {}

  /** When a materialized view that computes the same rows again is sure to pay nothing. */
  public enum AnswerReuse {
    ALWAYS,
    /** It draws rows, or random answers, by their identity. */
    SAME_IDENTITIES,
    NOT_PROVED
  }

  /**
   * An Iceberg table that another engine writes.
   *
   * @param columns as they were when it was defined
   * @param newest whether to read a folder's newest version, though it may not be committed
   * @param lossy as in {@link Loss}
   */
  public record External(
      String location,
      List<Column> columns,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean newest,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lossy)
      implements Body {
    private static final String VERSION = "external_version";

    /** Those that CREATE TABLE takes beside the location, and that ALTER TABLE may set. */
    public static final Set<String> OPTIONS = Set.of(VERSION, Loss.OPTION);

    public External withOptions(Map<String, String> options) {
      return new External(
          location,
          columns,
          options.get(VERSION) instanceof String version
              ? ExternalTables.meansNewest(version)
              : newest,
          new Options("table", options).optional(Loss.OPTION, Quantities::flag).orElse(lossy));
    }

    public External withColumns(List<Column> found) {
      return new External(location, found, newest, lossy);
    }

    /** Those with which read_iceberg reads the same. */
    public Map<String, String> options() {
      Map<String, String> options = new TreeMap<>();
      if (newest) {
        options.put(ExternalTables.VERSION, ExternalTables.NEWEST);
      }
      if (lossy) {
        options.put(Loss.OPTION, "true");
      }
      return options;
    }
  }

  /**
   * A table of a {@link CatalogEntry}.
   *
   * @param columns as they were at its last grant or rule
   */
  public record Outside(UUID catalogId, OutsideName name, List<Column> columns) implements Body {}

  /**
   * @param columnNames as written in CREATE VIEW
   * @param columns as they were when it was made
   */
  public record View(
      String sql, List<String> columnNames, List<Column> columns, List<Dependency> dependencies)
      implements Body {
    /** Built-in tables and files have no entry, and are left out. */
    public List<RelationEntry> reads(CatalogView catalog) {
      return dependencies.stream()
          .map(Dependency::target)
          .distinct()
          .flatMap(name -> catalog.relation(name).stream())
          .toList();
    }

    /** Whether these have the types of its columns, and the names of those that it left unnamed. */
    public boolean hasColumns(List<Column> given) {
      return Lists.transform(given, Column::type).equals(Lists.transform(columns, Column::type))
          && given
              .subList(columnNames.size(), given.size())
              .equals(columns.subList(columnNames.size(), columns.size()));
    }

    /** True of one that reads no files, and of one from before their columns were recorded. */
    public boolean recordsNoFiles() {
      return dependencies.stream().noneMatch(Dependency::isFiles);
    }

    /** Whether it calls users' functions, and does not know where. */
    public boolean lacksCalls() {
      return dependencies.stream().anyMatch(on -> on.isFunction() && on.calls().isEmpty());
    }

    public View withCalls(ListMultimap<QualifiedName, UserCall> calls) {
      return withDependencies(
          dependencies.stream().map(on -> on.withCalls(calls.get(on.written()))).toList());
    }

    public View withDependencies(List<Dependency> changed) {
      return new View(sql, columnNames, columns, changed);
    }

    /** With a change to what it knows of one relation. */
    public View following(QualifiedName relation, UnaryOperator<Dependency> change) {
      return withDependencies(
          dependencies.stream()
              .map(on -> on.target().equals(relation) ? change.apply(on) : on)
              .toList());
    }
  }

  /**
   * A function.
   *
   * @param query its body, with what the names in it meant
   */
  public record Routine(
      View query,
      List<ColumnDefinition> parameters,
      SqlType result,
      boolean strict,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unstable,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unconfirmed)
      implements Body {
    public FunctionDefinition definition() {
      return new FunctionDefinition(parameters, result, strict, unstable, unconfirmed, query.sql());
    }

    public Routine confirmed() {
      return new Routine(query, parameters, result, strict, unstable, false);
    }
  }

  public static SqlException missing(QualifiedName name) {
    return FunctionName.isSignature(name.name())
        ? new SqlException(SqlState.UNDEFINED_FUNCTION, "function " + name + " does not exist")
        : Keyspace.RELATIONS.missing(name.toString());
  }

  public static String key(QualifiedName name) {
    return Keyspace.path(requireNonNull(name.schema()), name.name());
  }

  public String key() {
    return key(qualifiedName());
  }

  public QualifiedName qualifiedName() {
    return new QualifiedName(schema, name);
  }

  public String kind() {
    return switch (body) {
      case Stored stored -> stored.view() == null ? "table" : "materialized view";
      case External _, Outside _ -> "table";
      case View _ -> "view";
      case Routine _ -> "function";
    };
  }

  public Optional<Routine> routine() {
    return Optional.ofNullable(body instanceof Routine routine ? routine : null);
  }

  public Optional<Materialized> materialized() {
    return Optional.ofNullable(body instanceof Stored stored ? stored.view() : null);
  }

  /** Whether it is a materialized view that cannot be read until it is refreshed. */
  public boolean awaitsRefresh() {
    return materialized().filter(Materialized::unfilled).isPresent();
  }

  /** That of a function, or a view of either kind. */
  public Optional<View> query() {
    return body instanceof View view
        ? Optional.of(view)
        : materialized().map(Materialized::query).or(() -> routine().map(Routine::query));
  }

  /** The conditions of all its row policies. */
  public Stream<View> policyConditions() {
    return access.rowSecurity().policies().stream().flatMap(policy -> policy.conditions().stream());
  }

  public RelationEntry withRowSecurity(UnaryOperator<RowSecurity> change) {
    return withAccess(access.withRowSecurity(change.apply(access.rowSecurity())));
  }

  public RelationEntry withQuery(View query) {
    return withBody(
        materialized()
            .<Body>map(view -> new Stored(view.withQuery(query)))
            .or(
                () ->
                    routine()
                        .map(
                            old ->
                                new Routine(
                                    query,
                                    old.parameters(),
                                    old.result(),
                                    old.strict(),
                                    old.unstable(),
                                    old.unconfirmed())))
            .orElse(query));
  }

  /** Only a refresh changes the rows and columns of a materialized view. */
  public void refuseIfMaterialized() {
    if (materialized().isPresent()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "cannot change materialized view \"" + name + "\"");
    }
  }

  public boolean isOutside() {
    return body instanceof Outside;
  }

  /** The catalog of an outside table, unless that has been dropped. */
  public Optional<CatalogEntry> catalog(CatalogView view) {
    return CatalogEntry.of(view, schema)
        .filter(
            catalog -> body instanceof Outside outside && outside.catalogId().equals(catalog.id()));
  }

  /** A catalog's table can only be read and, in an Iceberg catalog, added to. */
  public boolean supports(Privilege privilege, CatalogView view) {
    return !isOutside()
        || privilege == Privilege.SELECT
        || (privilege == Privilege.INSERT && CatalogEntry.takesWrites(view, schema));
  }

  public void refuseIfOutside() {
    if (isOutside()) {
      throw readOnly(qualifiedName());
    }
  }

  public static SqlException readOnly(QualifiedName outside) {
    return SqlException.unsupported(
        "creating or changing \"" + outside + "\", in another system's catalog,");
  }

  public boolean temporary() {
    return schema.startsWith(SchemaEntry.TEMPORARY_PREFIX);
  }

  public boolean dependsOn(QualifiedName relation) {
    return query().orElse(null) instanceof View view
        && view.dependencies().stream().anyMatch(used -> used.target().equals(relation));
  }

  /** Whether this is a view that uses the column now at a position of a table in our store. */
  public boolean dependsOn(QualifiedName table, int position) {
    return query().orElse(null) instanceof View view
        && view.dependencies().stream()
            .anyMatch(used -> used.target().equals(table) && used.uses(position));
  }

  /** The name of what must be a table in our store. */
  public TableName tableName() {
    return switch (body) {
      case Stored _ -> new TableName(schema, name);
      case External _ -> throw SqlException.unsupported("changing the external table " + name);
      case Outside _ -> throw readOnly(qualifiedName());
      case View _, Routine _ ->
          throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a table");
    };
  }

  public RelationEntry truncated() {
    return body instanceof Stored(Materialized view, long count, boolean keepsFiles)
        ? withBody(new Stored(view, count + 1, keepsFiles))
        : this;
  }

  public RelationEntry withName(String newName) {
    return new RelationEntry(oid, schema, newName, access, body, comments);
  }

  public RelationEntry withAccess(Access changed) {
    return new RelationEntry(oid, schema, name, changed, body, comments);
  }

  /** A catalog's table, with the columns that it was just seen to have. */
  public RelationEntry withOutsideColumns(List<Column> seen) {
    var outside = (Outside) body;
    return withBody(new Outside(outside.catalogId(), outside.name(), seen));
  }

  public RelationEntry withBody(Body changed) {
    return new RelationEntry(oid, schema, name, access, changed, comments);
  }

  public RelationEntry withComment(String column, @Nullable String text) {
    Map<String, String> changed = new TreeMap<>(comments);
    changed.compute(column, (_, _) -> text);
    return new RelationEntry(oid, schema, name, access, body, changed);
  }
}
