package dev.lanternfish.store.catalog;

import java.util.UUID;
import java.util.function.Predicate;

/** A part of a version that a reader counts on. See {@link Catalog#bookmark}. */
public sealed interface PinnedSnapshot {
  record Named(UUID id) implements PinnedSnapshot {}

  /** One that is known only by some of what it holds. */
  record Unnamed(Predicate<CatalogSnapshot> isIn) implements PinnedSnapshot {}
}
