package dev.lanternfish.tables.backup;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.Catalogs;
import java.util.List;

/** Marks a place that was empty as the target of one source, so that a copy can be run again. */
record TargetClaim(String source) {
  static void make(String key, ObjectStore source, ObjectStore target) {
    if (source.contains(target)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" must be outside \"%s\"".formatted(target.uri(""), source.uri("")));
    }
    if (target.stat(key).isEmpty()) {
      Catalogs.requireEmpty(target, List.of());
      target.putIfAbsent(key, Sealed.write(new TargetClaim(source.uri(""))));
    }
    TargetClaim claim =
        Sealed.read(target.require(key, () -> target.get(key)), TargetClaim.class, target.uri(key));
    if (!source.isAt(claim.source())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "\"%s\" holds files from \"%s\": choose an empty place"
              .formatted(target.uri(""), claim.source()));
    }
  }
}
