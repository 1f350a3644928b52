package dev.lanternfish.engine.query;

import dev.lanternfish.engine.query.ResolvedNames.Meaning;
import dev.lanternfish.engine.query.ResolvedNames.Use;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects a statement's {@link ResolvedNames}, and holds each binding to those of the earlier
 * ones.
 */
public final class ResolvedNameLog {
  private final Set<Meaning> names;
  private @Nullable List<String> searchPath;
  private ResolvedNames earlier;

  public ResolvedNameLog() {
    this(ResolvedNames.NONE);
  }

  public ResolvedNameLog(ResolvedNames earlier) {
    this.earlier = earlier;
    names = new LinkedHashSet<>(earlier.names());
    searchPath = earlier.searchPath();
  }

  /** From now on, the names that have been found so far keep their meaning. */
  public void startBinding() {
    earlier = all();
  }

  public ResolvedNames all() {
    return new ResolvedNames(searchPath, List.copyOf(names), earlier.author());
  }

  List<String> searchPath(Supplier<List<String>> present) {
    List<String> path = earlier.searchPath() == null ? present.get() : earlier.searchPath();
    if (searchPath == null) {
      searchPath = path;
    }
    return path;
  }

  /** Empty if no earlier binding found the name. */
  List<String> schemasOf(Use use, QualifiedName written) {
    return earlier.names().stream()
        .filter(name -> name.use() == use && name.written().equals(written))
        .map(Meaning::schema)
        .toList();
  }

  BinderCatalog.CallMeaning ofCall(QualifiedName written) {
    if (earlier.names().isEmpty()) {
      return BinderCatalog.CallMeaning.UNDECIDED;
    }
    return schemasOf(Use.CALL, written).isEmpty()
        ? BinderCatalog.CallMeaning.BUILT_IN
        : BinderCatalog.CallMeaning.USER_FUNCTION;
  }

  void add(Use use, QualifiedName written, String schema) {
    names.add(new Meaning(use, written, schema));
  }
}
