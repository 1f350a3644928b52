package dev.lanternfish.tables.backup;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Migration;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * What the layers above tables keep in a store.
 *
 * @param folders those to copy besides the tables. A file in one may be replaced by another at any
 *     time, provided that the other is written first, in the same folder or a later one
 * @param isOurs whether a key in those folders is named as Lanternfish names its files
 * @param knownTo whether a catalog can reach a key in those folders. A backup lists them after it
 *     has read the catalog, and nothing would erase the others from a restored store
 * @param namedBy the keys in those folders that a catalog names. Their files never change
 * @param isListing whether a key's file only lists others, so that its check names a missing one. A
 *     backup leaves it out, since those others change while they are copied, unless one is missing
 * @param series gives a key and those of the files in its folder that may replace it one name
 * @param check reads a file of those folders, and throws if it is damaged
 * @param upgrade brings an older catalog to today's format
 */
public record BackupLayout(
    List<String> folders,
    Predicate<String> isOurs,
    Function<CatalogSnapshot, Predicate<String>> knownTo,
    Function<CatalogSnapshot, Set<String>> namedBy,
    Predicate<String> isListing,
    UnaryOperator<String> series,
    BiConsumer<ObjectStore, ObjectStore.Listed> check,
    Migration upgrade) {}
