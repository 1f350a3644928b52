package dev.lanternfish.engine.system;

import com.google.common.collect.Lists;
import dev.lanternfish.engine.catalog.Dependency;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.expr.library.Quoting;
import dev.lanternfish.sql.Mention;
import dev.lanternfish.sql.SqlParser;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.statement.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The query of a view or function as the catalogs show it: its text, changed where a name would now
 * mean something else than it did. Saving it again in this session then keeps its meaning.
 */
final class ShownQuery {
  private final Scope scope;
  private final RelationEntry.View view;
  private final Set<String> words;

  private ShownQuery(Scope scope, RelationEntry.View view) {
    this.scope = scope;
    this.view = view;
    this.words = SqlParser.words(view.sql());
  }

  static String of(Scope scope, RelationEntry.View view) {
    var shown = new ShownQuery(scope, view);
    String sql = view.sql();
    StringBuilder text = new StringBuilder();
    int copied = 0;
    for (Mention mention : SqlParser.mentions(sql)) {
      Optional<String> now =
          mention.kind() == Mention.Kind.CALL ? shown.function(mention) : shown.relation(mention);
      if (now.isPresent() && mention.start() >= copied) {
        appendApart(text.append(sql, copied, mention.start()), now.get());
        copied = mention.sampleEnd();
        if (copied < sql.length() && Character.isLetter(sql.charAt(copied))) {
          text.append(' ');
        }
      }
    }
    return text.append(sql, copied, sql.length()).toString();
  }

  /** A quoted name needs no space before it, but what replaces it may. */
  private static void appendApart(StringBuilder text, String more) {
    boolean afterWord = !text.isEmpty() && Character.isLetter(text.charAt(text.length() - 1));
    text.append(afterWord ? " " : "").append(more);
  }

  /** Overloads in several schemas have no one name, and stay as written. */
  private Optional<String> function(Mention call) {
    List<QualifiedName> targets =
        view.dependencies().stream()
            .filter(on -> FunctionName.isSignature(on.target().name()))
            .filter(on -> FunctionName.plain(on.written()).equals(call.name()))
            .map(on -> FunctionName.plain(on.target()))
            .distinct()
            .toList();
    return targets.size() == 1
            && !means(
                call.name(), targets.getFirst(), name -> !scope.catalog().overloads(name).isEmpty())
        ? Optional.of(quoted(targets.getFirst()))
        : Optional.empty();
  }

  private Optional<String> relation(Mention mention) {
    return view.dependencies().stream()
        .filter(on -> on.written().equals(mention.name()))
        .findFirst()
        .flatMap(on -> relation(mention, on));
  }

  private Optional<String> relation(Mention mention, Dependency on) {
    boolean found = means(mention.name(), on.target(), this::exists);
    String table = quoted(found ? mention.name() : on.target());
    Optional<String> columns = selectList(mention, on);
    if (found && columns.isEmpty()) {
      return Optional.empty();
    }
    String alias = view.sql().substring(mention.end(), mention.aliasEnd()).strip();
    if (alias.isEmpty()
        && (columns.isPresent() || !mention.name().name().equals(on.target().name()))) {
      alias = "AS " + Quoting.identifier(mention.name().name());
    }
    String sample = view.sql().substring(mention.aliasEnd(), mention.sampleEnd()).strip();
    String item =
        columns.isPresent()
            ? spaced("(SELECT " + columns.get() + " FROM " + spaced(table, sample) + ")", alias)
            : spaced(spaced(table, alias), sample);
    return Optional.of(mention.kind() == Mention.Kind.TABLE_QUERY ? "SELECT * FROM " + item : item);
  }

  private static String spaced(String first, String second) {
    return second.isEmpty() ? first : first + " " + second;
  }

  /** The table's columns as the query knows them, if it would notice that they have changed. */
  private Optional<String> selectList(Mention mention, Dependency on) {
    RelationEntry entry =
        scope.catalog().get(Keyspace.RELATIONS, RelationEntry.key(on.target())).orElse(null);
    if (entry == null || entry.body() instanceof RelationEntry.View) {
      return Optional.empty();
    }
    List<String> now =
        Lists.transform(StatementCatalog.columns(scope, entry), ColumnDefinition::name);
    // A column of a table in our store keeps its place, and one of another engine's keeps its name.
    List<String> known = entry.body() instanceof RelationEntry.Stored ? on.remaining() : now;
    boolean byPosition = mention.byPosition();
    boolean noticed =
        byPosition
            || on.unused().isEmpty()
            || words.contains("natural")
            || now.stream().anyMatch(name -> words.contains(name) && !on.columns().contains(name));
    List<String> items = new ArrayList<>();
    for (String old : on.columns()) {
      int place = known.indexOf(old);
      String current = place >= 0 && place < now.size() ? now.get(place) : old;
      String name = Quoting.identifier(old);
      if (!on.unused().contains(old)) {
        noticed |= !current.equals(old);
        items.add(current.equals(old) ? name : Quoting.identifier(current) + " AS " + name);
      } else if (byPosition) {
        items.add("NULL AS " + name);
      }
    }
    return noticed && !now.equals(on.columns())
        ? Optional.of(String.join(", ", items))
        : Optional.empty();
  }

  private boolean means(
      QualifiedName written, QualifiedName target, Predicate<QualifiedName> exists) {
    List<String> schemas =
        written.schema() == null ? scope.names().visibleSchemas() : List.of(written.schema());
    return schemas.stream()
        .map(schema -> new QualifiedName(schema, written.name()))
        .filter(exists)
        .findFirst()
        .equals(Optional.of(target));
  }

  private boolean exists(QualifiedName name) {
    return BuiltInTables.find(name).isPresent()
        || scope.catalog().contains(Keyspace.RELATIONS, RelationEntry.key(name));
  }

  private static String quoted(QualifiedName name) {
    return (name.schema() == null ? "" : Quoting.identifier(name.schema()) + ".")
        + Quoting.identifier(name.name());
  }
}
