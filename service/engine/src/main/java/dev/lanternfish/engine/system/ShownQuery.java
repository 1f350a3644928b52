package dev.lanternfish.engine.system;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.expr.library.Quoting;
import dev.lanternfish.sql.Mention;
import dev.lanternfish.sql.UserCall;
import dev.lanternfish.sql.Wildcard;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.parse.StatementParser;
import dev.lanternfish.sql.parse.TableReferences;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The query of a view or function as the catalogs show it: its text, changed where a name would now
 * mean something else than it did. Saving it again in this session then keeps its meaning.
 */
final class ShownQuery {
  private static final CharMatcher WORD_PART =
      CharMatcher.forPredicate(Character::isLetterOrDigit).or(CharMatcher.anyOf("_$"));

  private static final String CANNOT_BE_SHOWN =
      "A table's columns have changed, so this text no longer means what it did:";

  /** By where it is named, the query's columns of each changed table whose whole row it uses. */
  private final Map<Integer, List<String>> keptWhole = new HashMap<>();

  /** The same for the quoted alias of each changed table. */
  private final Map<Integer, String> newAliases = new HashMap<>();

  private final StatementScope scope;
  private final RelationEntry.View view;
  private final Set<String> words;
  private final StatementParser.Placed placed;

  private ShownQuery(StatementScope scope, RelationEntry.View view) {
    this.scope = scope;
    this.view = view;
    this.words = SqlParser.words(view.sql());
    this.placed = StatementParser.parsePlaced(view.sql());
  }

  /** What takes the place of a part of the text, which may be empty. */
  private record Edit(int start, int end, String text) {}

  static String of(StatementScope scope, RelationEntry.View view) {
    var shown = new ShownQuery(scope, view);
    List<Edit> edits = new ArrayList<>();
    Set<Edit> aliases = new LinkedHashSet<>();
    for (Mention mention : shown.placed.mentions()) {
      if (shown.relation(mention).orElse(null) instanceof String now) {
        edits.add(new Edit(mention.start(), mention.sampleEnd(), now));
        if (!shown.editReferences(mention, edits)) {
          return shown.asComment();
        }
      }
    }
    if (!shown.keptWhole.isEmpty()) {
      for (Wildcard wildcard : shown.placed.wildcards()) {
        if (wildcard.tables().isEmpty()) {
          return shown.asComment();
        }
        edits.removeIf(edit -> edit.start() == wildcard.start() && edit.end() > edit.start());
        edits.add(new Edit(wildcard.start(), wildcard.end(), shown.spelledOut(wildcard)));
      }
    }
    view.dependencies().stream()
        .filter(Dependency::isFunction)
        .forEach(on -> shown.editCalls(on, edits, aliases));
    edits.addAll(aliases);
    edits.sort(Comparator.comparingInt(Edit::start).thenComparingInt(Edit::end));
    StringBuilder text = new StringBuilder();
    int copied = 0;
    for (Edit edit : edits) {
      if (edit.start() >= copied) {
        appendApart(text, view.sql().substring(copied, edit.start()));
        appendApart(text, edit.text());
        copied = edit.end();
      }
    }
    appendApart(text, view.sql().substring(copied));
    return text.toString();
  }

  private String asComment() {
    return (CANNOT_BE_SHOWN + "\n" + view.sql()).replaceAll("(?m)^", "-- ");
  }

  /** False if a name that would have to change may be either a column or the whole row. */
  private boolean editReferences(Mention table, List<Edit> edits) {
    TableReferences.Uses uses = usesOf(table);
    String alias = Quoting.identifier(aliasOf(table));
    newAliases.put(table.start(), alias);
    for (TableReferences.Reference use : uses.references()) {
      if (use.bare()) {
        if (uses.needsSchema() && dependency(table.name()).orElseThrow().wholeRow()) {
          return false;
        }
      } else if (use.schema() != null || uses.needsSchema()) {
        edits.add(new Edit(use.start(), use.end(), alias));
      }
    }
    return true;
  }

  private TableReferences.Uses usesOf(Mention table) {
    return placed
        .references()
        .of(
            table,
            name ->
                name.schema() != null
                    ? name.schema()
                    : dependency(name).map(on -> on.target().schema()).orElse(null));
  }

  /** That of a changed table. An alias has no schema to tell it from a namesake. */
  private String aliasOf(Mention table) {
    if (!usesOf(table).needsSchema()) {
      return table.alias().name();
    }
    return Stream.iterate("table_" + (placed.mentions().indexOf(table) + 1), name -> name + "_")
        .filter(name -> !words.contains(name))
        .findFirst()
        .orElseThrow();
  }

  /** A quoted name needs no space around it, but what replaces it may. */
  private static void appendApart(StringBuilder text, String more) {
    boolean runsOn =
        !text.isEmpty()
            && !more.isEmpty()
            && WORD_PART.matches(text.charAt(text.length() - 1))
            && WORD_PART.matches(more.charAt(0));
    text.append(runsOn ? " " : "").append(more);
  }

  /** Where a name has several overloads, exact types and then the search path decide. */
  private void editCalls(Dependency on, List<Edit> edits, Set<Edit> aliases) {
    QualifiedName written = FunctionName.plain(on.written());
    QualifiedName target = FunctionName.plain(on.target());
    boolean found =
        written.name().equals(target.name())
            && means(written, target, name -> !scope.catalog().overloads(name).isEmpty());
    QualifiedName name = found ? written : target;
    boolean overloaded =
        placesOf(name).mapToInt(place -> scope.catalog().overloads(place).size()).sum() > 1;
    for (UserCall call : on.calls()) {
      if (!found) {
        edits.add(new Edit(call.start(), call.end(), quoted(target)));
      }
      if (!written.name().equals(target.name()) && call.aliasAt() instanceof Integer at) {
        aliases.add(new Edit(at, at, " AS " + Quoting.identifier(written.name())));
      }
      if (overloaded) {
        for (UserCall.Conversion argument : call.conversions()) {
          edits.add(new Edit(argument.start(), argument.start(), "CAST("));
          edits.add(new Edit(argument.end(), argument.end(), " AS " + argument.type() + ")"));
        }
      }
    }
  }

  private Optional<String> relation(Mention mention) {
    return dependency(mention.name()).flatMap(on -> relation(mention, on));
  }

  private Optional<Dependency> dependency(QualifiedName written) {
    return view.dependencies().stream().filter(on -> on.written().equals(written)).findFirst();
  }

  private Optional<String> relation(Mention mention, Dependency on) {
    boolean found = means(mention.name(), on.target(), this::exists);
    String table = quoted(found ? mention.name() : on.target());
    RelationEntry entry = scope.catalog().relation(on.target()).orElse(null);
    boolean stored = entry != null && entry.body() instanceof RelationEntry.Stored;
    List<String> now =
        entry == null || entry.body() instanceof RelationEntry.View
            ? on.columns()
            : Lists.transform(StatementCatalog.columns(scope, entry), ColumnDefinition::name);
    String sample = view.sql().substring(mention.aliasEnd(), mention.sampleEnd()).strip();
    if (stored && on.wholeRow() && !now.equals(on.columns())) {
      return Optional.of(wholeTable(mention, on, table, now.size(), sample));
    }
    Optional<String> columns = selectList(mention, on, now, stored);
    if (found && columns.isEmpty()) {
      return Optional.empty();
    }
    String alias = view.sql().substring(mention.end(), mention.aliasEnd()).strip();
    if (alias.isEmpty() && (columns.isPresent() || !aliasOf(mention).equals(on.target().name()))) {
      alias = "AS " + Quoting.identifier(aliasOf(mention));
    }
    String item =
        columns.isPresent()
            ? spaced("(SELECT " + columns.get() + " FROM " + spaced(table, sample) + ")", alias)
            : spaced(spaced(table, alias), sample);
    return Optional.of(mention.kind() == Mention.Kind.TABLE_QUERY ? "SELECT * FROM " + item : item);
  }

  /**
   * A row that is used as a value has the table's present columns, which a subquery would narrow.
   * So an alias list gives the query its own names, and added columns names that it does not use.
   */
  private String wholeTable(
      Mention mention, Dependency on, String table, int width, String sample) {
    List<String> given = mention.alias().columnNames();
    List<String> names =
        IntStream.range(0, on.columns().size())
            .filter(i -> !on.dropped().contains(on.columns().get(i)))
            .mapToObj(i -> (i < given.size() ? given : on.columns()).get(i))
            .toList();
    keptWhole.put(mention.start(), names);
    String prefix = "added_" + keptWhole.size() + "_";
    Stream<String> unused =
        Stream.iterate(1, n -> n + 1)
            .map(n -> prefix + n)
            .filter(name -> !words.contains(name) && !names.contains(name));
    String list =
        Stream.concat(names.stream(), unused)
            .limit(width)
            .map(Quoting::identifier)
            .collect(joining(", "));
    String alias = aliasOf(mention);
    String item = spaced("%s AS %s (%s)".formatted(table, Quoting.identifier(alias), list), sample);
    return mention.kind() == Mention.Kind.TABLE_QUERY
        ? "SELECT " + columnsOf(new Wildcard.Table(alias, mention)) + " FROM " + item
        : item;
  }

  private String spelledOut(Wildcard wildcard) {
    return wildcard.tables().stream().map(this::columnsOf).collect(joining(", "));
  }

  private String columnsOf(Wildcard.Table table) {
    String prefix = qualifierOf(table) + ".";
    return table.mention() != null
            && keptWhole.get(table.mention().start()) instanceof List<String> names
        ? names.stream().map(name -> prefix + Quoting.identifier(name)).collect(joining(", "))
        : prefix + "*";
  }

  private String qualifierOf(Wildcard.Table table) {
    if (table.mention() instanceof Mention mention && usesOf(mention).needsSchema()) {
      return newAliases.getOrDefault(
          mention.start(),
          quoted(dependency(mention.name()).map(Dependency::target).orElse(mention.name())));
    }
    return Quoting.identifier(table.alias());
  }

  private static String spaced(String first, String second) {
    return second.isEmpty() ? first : first + " " + second;
  }

  /** The table's columns as the query knows them, if it would notice that they have changed. */
  private Optional<String> selectList(
      Mention mention, Dependency on, List<String> now, boolean stored) {
    // A column of a table in our store keeps its place, and one of another engine's keeps its name.
    List<String> known = stored ? on.remaining() : now;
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
    return placesOf(written).filter(exists).findFirst().equals(Optional.of(target));
  }

  private Stream<QualifiedName> placesOf(QualifiedName written) {
    List<String> schemas =
        written.schema() == null ? scope.names().visibleSchemas() : List.of(written.schema());
    return schemas.stream().map(schema -> new QualifiedName(schema, written.name()));
  }

  private boolean exists(QualifiedName name) {
    return BuiltInTables.find(name).isPresent() || scope.catalog().relation(name).isPresent();
  }

  private static String quoted(QualifiedName name) {
    return (name.schema() == null ? "" : Quoting.identifier(name.schema()) + ".")
        + Quoting.identifier(name.name());
  }
}
