package dev.lanternfish.catalog;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a view or function means in one catalog: its text, its parameters, and what its names stand
 * for.
 *
 * @param oids of the relations that it uses, by their names in that catalog
 */
public record Definition(RelationEntry entry, Map<QualifiedName, Integer> oids) {
  public static Definition of(RelationEntry entry, CatalogView catalog) {
    return new Definition(
        entry,
        entry.query().stream()
            .flatMap(query -> query.reads(catalog).stream())
            .collect(toImmutableMap(RelationEntry::qualifiedName, RelationEntry::oid)));
  }

  /** What it uses may have been renamed in the later catalog, or dropped and made again. */
  public boolean isKeptBy(RelationEntry now, CatalogView later) {
    return textOf(now).equals(textOf(entry))
        && signatureOf(now).equals(signatureOf(entry))
        && dependenciesOf(entry)
            .allMatch(
                old ->
                    dependenciesOf(now)
                        .filter(on -> on.written().equals(old.written()))
                        .allMatch(on -> isSame(old.target(), on.target(), later)));
  }

  private boolean isSame(QualifiedName then, QualifiedName now, CatalogView later) {
    Predicate<RelationEntry> wasUsed = found -> Objects.equals(oids.get(then), found.oid());
    return later.relation(now).filter(wasUsed).isPresent()
        || (then.equals(now)
            && (!oids.containsKey(then)
                || later.list(Keyspace.RELATIONS).stream().noneMatch(wasUsed)));
  }

  private static Optional<String> textOf(RelationEntry entry) {
    return entry.query().map(RelationEntry.View::sql);
  }

  private static Optional<List<Object>> signatureOf(RelationEntry entry) {
    return entry.routine().map(it -> List.of(it.parameters(), it.result(), it.strict()));
  }

  private static Stream<Dependency> dependenciesOf(RelationEntry entry) {
    return entry.query().stream().flatMap(query -> query.dependencies().stream());
  }
}
