package dev.lanternfish.tables.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.Catalogs;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Marks a place that was empty as the target of one source, so that a copy can be run again.
 *
 * @param version the source's, for a restore. That deletes nothing, so it could not take back what
 *     a run from another version has copied. Null for a backup
 */
record TargetClaim(String source, @Nullable Long version) {
  @CanIgnoreReturnValue
  static TargetClaim read(String key, ObjectStore target) {
    return Sealed.read(
        target.require(key, () -> target.get(key)), TargetClaim.class, target.uri(key));
  }

  static void make(String key, ObjectStore source, @Nullable Long version, ObjectStore target) {
    if (source.contains(target)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" must be outside \"%s\"".formatted(target.uri(""), source.uri("")));
    }
    if (target.stat(key).isEmpty()) {
      Catalogs.requireEmpty(target, List.of());
      target.putIfAbsent(key, Sealed.write(new TargetClaim(source.uri(""), version)));
    }
    TargetClaim claim = read(key, target);
    if (!source.isAt(claim.source())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "\"%s\" holds files from \"%s\": choose an empty place"
              .formatted(target.uri(""), claim.source()));
    }
    if (!Objects.equals(version, claim.version())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "\"%s\" holds files from another version of \"%s\": choose an empty place"
              .formatted(target.uri(""), claim.source()));
    }
  }
}
