package dev.lanternfish.tables.load;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A version of a file that a load has set aside.
 *
 * @param reading the format and the options under which it is malformed
 * @param loadedBefore the version that the table had loaded then, if any. The quarantine ends once
 *     the table has loaded another, whichever of the two commits first
 * @param ended whether the version that the table had loaded has come back
 */
public record QuarantinedFile(
    ScanSource.File file,
    String reading,
    SqlState state,
    String error,
    ScanSource.@Nullable File loadedBefore,
    Instant at,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ended) {
  QuarantinedFile asEnded() {
    return new QuarantinedFile(file, reading, state, error, loadedBefore, at, true);
  }
}
