package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The schemas in which a statement's names were first found. A later binding looks only there, so
 * it finds the relation that now has the same full name, or none.
 *
 * @param searchPath the schemas that existed and that the user could use; null until it is needed
 * @param author who wrote the statement; null unless it has been handed to another user
 */
public record ResolvedNames(
    @Nullable List<String> searchPath, List<Meaning> names, @Nullable String author) {
  static final ResolvedNames NONE = new ResolvedNames(null, List.of(), null);

  public enum Use {
    RELATION,
    CALL,
    CREATION
  }

  /** A call has one for each schema whose function it chose. */
  public record Meaning(Use use, QualifiedName written, String schema) {
    boolean isTemporary() {
      return schema.startsWith(SchemaEntry.TEMPORARY_PREFIX);
    }

    private List<RelationEntry> entriesIn(CatalogView catalog, String other) {
      var full = new QualifiedName(other, written.name());
      return switch (use) {
        case RELATION -> catalog.get(Keyspace.RELATIONS, RelationEntry.key(full)).stream().toList();
        case CALL -> catalog.overloads(full);
        case CREATION -> List.of();
      };
    }
  }

  /** Those of a statement that has not been bound yet. */
  public static ResolvedNames along(List<String> searchPath) {
    return new ResolvedNames(searchPath, List.of(), null);
  }

  public ResolvedNames handedOnBy(String user) {
    return new ResolvedNames(searchPath, names, author == null ? user : author);
  }

  /** Whether the author is the same, and no name that both have stands for other things. */
  public boolean agreeWith(ResolvedNames other) {
    return Objects.equals(author, other.author)
        && names.stream().allMatch(other::allows)
        && other.names.stream().allMatch(this::allows);
  }

  private boolean allows(Meaning name) {
    return names.contains(name)
        || names.stream()
            .noneMatch(own -> own.use() == name.use() && own.written().equals(name.written()));
  }

  public boolean includeTemporary() {
    return names.stream().anyMatch(Meaning::isTemporary);
  }

  /** Whether a name without a schema is made in the temporary one. */
  public boolean createBareTemporary() {
    return names.stream()
        .anyMatch(
            name ->
                name.use() == Use.CREATION
                    && name.written().schema() == null
                    && name.isTemporary());
  }

  /** The tables, views and functions that the names stand for in a catalog. */
  public List<RelationEntry> entriesIn(CatalogView catalog) {
    return names.stream().flatMap(name -> name.entriesIn(catalog, name.schema()).stream()).toList();
  }

  /** Whether the same text would mean the same to a session with this path and temporary schema. */
  public boolean holdFor(List<String> path, String temporary, CatalogView catalog) {
    return names.stream().allMatch(name -> holds(name, path, temporary, catalog));
  }

  private boolean holds(Meaning name, List<String> path, String temporary, CatalogView catalog) {
    String qualifier = name.written().schema();
    if (qualifier != null && !qualifier.equals(Names.TEMPORARY_ALIAS)) {
      return true;
    }
    if (name.use() == Use.CREATION) {
      return name.schema()
          .equals(name.isTemporary() ? temporary : path.stream().findFirst().orElse(""));
    }
    // On the same path, a table that has since come to hide this one does not change the statement.
    boolean settled = path.equals(searchPath) || SystemCatalog.isSchema(name.schema());
    return Names.visibleSchemas(path, temporary).stream()
        .filter(schema -> !settled || schema.equals(temporary) || schema.equals(name.schema()))
        .filter(schema -> !name.entriesIn(catalog, schema).isEmpty())
        .findFirst()
        .map(name.schema()::equals)
        .orElse(settled || path.contains(name.schema()));
  }
}
