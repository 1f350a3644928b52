package dev.lanternfish.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.ConflictException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Typed access to a catalog snapshot, and to the changes that an {@link Edit} has made to it. */
public final class CatalogView {
  private final CatalogSnapshot base;
  private Change change = Change.NONE;

  /** The base with all of the change but what is unapplied, so that no write is applied twice. */
  private CatalogSnapshot changed;

  private Change unapplied = Change.NONE;

  public CatalogView(CatalogSnapshot base) {
    this.base = base;
    changed = base;
  }

  public <T> Optional<T> get(Keyspace<T> space, String name) {
    return current().get(space.key(name), space.type());
  }

  public <T> T require(Keyspace<T> space, String name) {
    return get(space, name).orElseThrow(() -> space.missing(name));
  }

  public boolean contains(Keyspace<?> space, String name) {
    return current().contains(space.key(name));
  }

  public boolean isEmpty(Keyspace<?> space) {
    return !current().containsAny(space.key(""));
  }

  public <T> List<T> list(Keyspace<T> space) {
    return List.copyOf(current().list(space.key(""), space.type()).values());
  }

  /** The entries whose names are a {@link Keyspace#path} in this group. */
  public <T> List<T> list(Keyspace<T> space, String group) {
    return List.copyOf(current().list(space.key(Keyspace.path(group, "")), space.type()).values());
  }

  /** A relation's entry. Any name in another system's catalog has one, stored or not. */
  public Optional<RelationEntry> relation(QualifiedName name) {
    return get(Keyspace.RELATIONS, RelationEntry.key(name))
        .or(
            () ->
                CatalogEntry.of(this, requireNonNull(name.schema()))
                    .filter(_ -> !FunctionName.isSignature(name.name()))
                    .map(catalog -> catalog.table(name)));
  }

  /** A schema that exists, and is not in another system's catalog. */
  @CanIgnoreReturnValue
  public SchemaEntry ownSchema(String name) {
    if (CatalogEntry.of(this, name).isPresent()) {
      throw SqlException.unsupported("this statement on a catalog's schema");
    }
    return require(Keyspace.SCHEMAS, name);
  }

  /** The functions of a schema that are called by this name. */
  public List<RelationEntry> overloads(QualifiedName name) {
    return current()
        .list(Keyspace.RELATIONS.key(RelationEntry.key(name) + "("), RelationEntry.class)
        .values()
        .stream()
        .filter(
            entry ->
                entry.routine().isPresent()
                    && FunctionName.plain(entry.qualifiedName()).equals(name))
        .toList();
  }

  /** The views that read a relation, directly or through other views. */
  public List<RelationEntry> dependents(RelationEntry relation) {
    return dependents(List.of(relation));
  }

  /** The same for any of several relations, each view once. One of them may be among the views. */
  public List<RelationEntry> dependents(Collection<RelationEntry> relations) {
    ListMultimap<QualifiedName, RelationEntry> readers = ArrayListMultimap.create();
    for (RelationEntry each : list(Keyspace.RELATIONS)) {
      if (each.query().orElse(null) instanceof RelationEntry.View view) {
        view.dependencies().forEach(used -> readers.put(used.target(), each));
      }
    }
    Map<String, RelationEntry> found = new LinkedHashMap<>();
    Queue<RelationEntry> unvisited = new ArrayDeque<>(relations);
    while (unvisited.poll() instanceof RelationEntry read) {
      for (RelationEntry reader : readers.removeAll(read.qualifiedName())) {
        if (found.putIfAbsent(reader.key(), reader) == null) {
          unvisited.add(reader);
        }
      }
    }
    return List.copyOf(found.values());
  }

  public <T> void create(Keyspace<T> space, String name, T entry) {
    if (contains(space, name)) {
      throw space.duplicate(name);
    }
    put(space, name, entry);
  }

  public <T> void update(Keyspace<T> space, String name, UnaryOperator<T> update) {
    put(space, name, update.apply(require(space, name)));
  }

  public <T> void put(Keyspace<T> space, String name, T entry) {
    add(Change.NONE.put(space.key(name), entry));
  }

  public void remove(Keyspace<?> space, String name) {
    if (!contains(space, name)) {
      throw space.missing(name);
    }
    add(Change.NONE.delete(space.key(name)));
  }

  /** Passes over the names that do not exist. */
  public void removeAll(Keyspace<?> space, Collection<String> names) {
    CatalogSnapshot before = current();
    Change removals = Change.NONE;
    for (String name : names) {
      if (before.contains(space.key(name))) {
        removals = removals.delete(space.key(name));
      }
    }
    add(removals);
  }

  /** Adds a change of keys that another module defines. */
  public void add(Change more) {
    change = change.and(more);
    unapplied = unapplied.and(more);
  }

  /** Adds a change that another module makes of the catalog as it now stands. */
  public void apply(Function<CatalogSnapshot, Change> step) {
    add(step.apply(current()));
  }

  /** The relation as it stands now, unless another transaction has dropped or renamed it. */
  public RelationEntry latest(RelationEntry seen) {
    return relation(seen.qualifiedName())
        .filter(found -> found.oid() == seen.oid())
        .orElseThrow(
            () ->
                new ConflictException(
                    "another transaction dropped or renamed %s \"%s\""
                        .formatted(seen.kind(), seen.name())));
  }

  /** Without the changes that a transaction or an edit has staged on it. */
  public CatalogView committed() {
    return new CatalogView(base.committed());
  }

  /** That of the commit which last wrote an entry. */
  public long version(Keyspace<?> space, String name) {
    return base.version(space.key(name));
  }

  CatalogSnapshot base() {
    return base;
  }

  Change change() {
    return change;
  }

  private CatalogSnapshot current() {
    if (!unapplied.isEmpty()) {
      changed = changed.with(unapplied);
      unapplied = Change.NONE;
    }
    return changed;
  }
}
