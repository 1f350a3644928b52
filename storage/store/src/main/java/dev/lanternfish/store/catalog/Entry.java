package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.store.catalog.CatalogSnapshot.Versioned;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/**
 * One commit, as it is stored.
 *
 * @param id tells a writer whether the entry under a number is its own
 * @param previous the id of the entry before, if that is known
 * @param at by the writer's clock; null in format 1
 * @param previousRaisedAt {@link Head#raisedAt} of the entry before, which the head forgets next
 * @param proposals the ids of those that it holds. Null if there are none, and before format 5
 */
@JsonIgnoreProperties("format")
record Entry(
    UUID id,
    @Nullable UUID previous,
    @Nullable Instant at,
    @Nullable Instant previousRaisedAt,
    List<Write> writes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<UUID> proposals) {
  /** One key's change. What it replaced is kept, so that earlier versions can be rebuilt. */
  record Write(String key, @Nullable JsonNode value, @Nullable Versioned replaced) {
    Optional<JsonNode> newValue() {
      return Optional.ofNullable(value).filter(json -> !json.isNull());
    }
  }

  /** For a base that no head was raised to. */
  static Entry of(CatalogSnapshot base, Change change) {
    return of(base, null, change);
  }

  static Entry of(CatalogSnapshot base, @Nullable Instant raisedAt, Change change) {
    return new Entry(
        UUID.randomUUID(),
        base.lastEntry(),
        Instant.now(),
        raisedAt,
        change.writes().entrySet().stream()
            .map(
                write ->
                    new Write(
                        write.getKey(),
                        write.getValue().orElse(null),
                        base.entries().get(write.getKey())))
            .toList(),
        null);
  }

  Entry holding(List<UUID> ids) {
    return new Entry(id, previous, at, previousRaisedAt, writes, List.copyOf(ids));
  }

  boolean holds(UUID proposal) {
    return proposals != null && proposals.contains(proposal);
  }

  /** Format 1 named no predecessors, and none of its entries comes after one of format 2. */
  boolean follows(CatalogSnapshot before) {
    return at == null ? before.lastEntry() == null : Objects.equals(previous, before.lastEntry());
  }

  static Change changeOf(List<Write> writes) {
    Change all = Change.NONE;
    for (Write write : writes) {
      all = all.with(write.key(), write.newValue());
    }
    return all;
  }

  CatalogSnapshot applyTo(CatalogSnapshot before) {
    return before.next(changeOf(writes), at == null ? null : id);
  }

  CatalogSnapshot undoFrom(CatalogSnapshot after) {
    PSortedMap<String, Versioned> entries = after.entries();
    for (Write write : writes) {
      entries =
          write.replaced() instanceof Versioned old
              ? entries.plus(write.key(), old)
              : entries.minus(write.key());
    }
    return new CatalogSnapshot(after.version() - 1, previous, entries);
  }
}
