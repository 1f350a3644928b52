package dev.lanternfish.sql;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one statement may know about the catalog and its session, as of one snapshot. */
public interface BinderCatalog {
  /** The table or view of that name, by the search path if the name has no schema. */
  Optional<Relation> relation(QualifiedName name);

  /** A table as it was committed at a time, with the columns that it had then. */
  default Relation asOf(Relation table, Instant time) {
    throw hasNoHistory(table.name());
  }

  static SqlException hasNoHistory(QualifiedName name) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE,
        "FOR SYSTEM_TIME AS OF needs a table in the store, and \"" + name + "\" is not one");
  }

  /** Fails with 42501 unless the user holds the privilege. */
  void checkPrivilege(Relation relation, Privilege privilege);

  /** The same, but a grant on any column is enough. Each column that is used must be checked. */
  default ColumnCheck checkByColumn(Relation relation, Privilege privilege) {
    checkPrivilege(relation, privilege);
    return ColumnCheck.NONE;
  }

  /**
   * Empty if the command reaches all rows. Otherwise {@link #checkPrivilege} has allowed it only on
   * condition that these are applied.
   */
  default Optional<RowPolicies> policies(Relation.Table table, Privilege command) {
    return Optional.empty();
  }

  /** Is told of each table that is read in FROM, as opposed to the target's rows that change. */
  default void noteSource(Relation.Table table) {}

  /** Is told of each policy's condition once it is bound. Fails with 0A000 if it calls a model. */
  default void checkPolicy(Query condition) {}

  /** A cheaper form of a {@link #function} that holds for these arguments at this place. */
  default Optional<CatalogFunction> shortcut(String name, List<Term> arguments) {
    return Optional.empty();
  }

  /** As for SELECT, though it reads only the rows that the statement writes. */
  default ColumnCheck checkReturning(Relation.Table table) {
    return checkByColumn(table, Privilege.SELECT);
  }

  /** Whether the statement's own user, and not a view's owner, may read all rows of a relation. */
  boolean isOpenToUser(Relation relation);

  /**
   * Is told of each view that reads something which is not open to the user. Fails with 42501 if
   * its model calls would tell them what it hides.
   */
  default void checkHidingView(Relation.View view, Query rows) {}

  /** As {@link #isOpenToUser}, for the files of {@code read_parquet} and its kind. */
  default boolean areFilesOpenToUser() {
    return false;
  }

  /** The catalog in which a view's query is bound, which has the privileges of the view's owner. */
  BinderCatalog insideView(Relation.View view);

  /**
   * The named model, or with null the default one of that kind. Fails if there is none, or if the
   * user may not use it. The binder checks the kind of a named model.
   */
  Model model(@Nullable String name, Model.Kind kind);

  /** Fails if there is no such location, or if the user may not use it. */
  default String locationUrl(String name) {
    throw SqlException.unsupported("read_file");
  }

  /** Whether the user could use the location without a view. */
  default boolean isLocationOpenToUser(String name) {
    return false;
  }

  default boolean hasDefaultModel(Model.Kind kind) {
    return false;
  }

  /**
   * The rows of {@code read_parquet}, {@code read_csv}, {@code read_json} or {@code read_iceberg}.
   * Fails if the user may not read server-side files.
   *
   * @param format the function's name after {@code read_}
   * @param options its named arguments, as text
   */
  ScanSource files(String format, String path, Map<String, String> options);

  /** The same as a table. Inside a view it has the columns that it had when the view was made. */
  default Relation.Table fileTable(String format, String path, Map<String, String> options) {
    ScanSource source = files(format, path, options);
    return new Relation.Table(
        new QualifiedName(null, path),
        source.columns().stream().map(ColumnDefinition::of).toList(),
        source);
  }

  /**
   * The same for a call with {@code only_new}: the files that a table has not loaded.
   *
   * @param target null if the statement creates it
   */
  default Relation.Table newFiles(
      String format, String path, Map<String, String> options, Relation.@Nullable Table target) {
    throw SqlException.unsupported("only_new");
  }

  /**
   * A function that depends on the session or the catalog, such as {@code version} or {@code
   * format_type}. It takes precedence over a built-in of the same name. The keywords CURRENT_USER,
   * SESSION_USER, CURRENT_SCHEMA and CURRENT_CATALOG arrive as {@code current_user}, {@code
   * session_user}, {@code current_schema} and {@code current_database}. A cast of text to {@code
   * regclass} arrives as {@code regclassin(text)}, which returns oid, and a cast of a number to it
   * as {@code regclassout(oid)}, which returns text; likewise for the other {@code reg} types.
   */
  Optional<CatalogFunction> function(String name, int argumentCount);

  /** The functions of that name that users made, in the order of the search path. */
  default List<UserFunction> userFunctions(QualifiedName name) {
    return List.of();
  }

  /**
   * What a function's name stood for when the text was first bound, perhaps by an earlier release.
   */
  enum CallMeaning {
    BUILT_IN,
    USER_FUNCTION,
    UNDECIDED
  }

  default CallMeaning recordedMeaning(QualifiedName function) {
    return CallMeaning.UNDECIDED;
  }

  /** Whether a function that fits a call better may take it from one earlier on the search path. */
  default boolean mayOutrank(UserFunction later, UserFunction earlier) {
    return true;
  }

  /**
   * The catalog in which a function's body is bound, with the privileges of the statement's user.
   * Fails with 42501 unless they may call it.
   */
  default BinderCatalog insideFunction(UserFunction function) {
    return this;
  }

  /** Takes note of the term that a call has become, and returns the one to use for it. */
  default Term noteResult(UserFunction function, Term result) {
    return result;
  }

  /** Takes note of an expression of which the bound statement has only the value. */
  default void noteEvaluated(Expr constant) {}

  /** Takes note that a term over rows has been rewritten as one over groups. */
  default void noteCopy(Term original, Term copy) {}

  /** What the expression of a {@link CatalogFunction.Inlined} sees. */
  default BinderCatalog insideCatalogFunction(String name) {
    return this;
  }
}
