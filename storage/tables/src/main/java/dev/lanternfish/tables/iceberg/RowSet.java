package dev.lanternfish.tables.iceberg;

import java.util.HashMap;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** A set of rows, by their {@link RowIdentity}. */
final class RowSet {
  private final Map<String, RoaringBitmap> byFirstFile = new HashMap<>();

  void add(String firstFile, int firstPosition) {
    positions(firstFile).add(firstPosition);
  }

  void addAll(RowSet other) {
    other.byFirstFile.forEach((file, more) -> positions(file).or(more));
  }

  RowSet without(RowSet other) {
    var rest = new RowSet();
    rest.addAll(this);
    other.byFirstFile.forEach((file, gone) -> rest.positions(file).andNot(gone));
    rest.byFirstFile.values().removeIf(RoaringBitmap::isEmpty);
    return rest;
  }

  boolean contains(String firstFile, int firstPosition) {
    return byFirstFile.get(firstFile) instanceof RoaringBitmap own && own.contains(firstPosition);
  }

  boolean hasRowsFrom(String firstFile) {
    return byFirstFile.containsKey(firstFile);
  }

  boolean isEmpty() {
    return byFirstFile.isEmpty();
  }

  private RoaringBitmap positions(String firstFile) {
    return byFirstFile.computeIfAbsent(firstFile, _ -> new RoaringBitmap());
  }
}
