package dev.lanternfish.calls.flight;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.AnswerIdentity;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.gateway.provider.Result;
import java.util.List;

/**
 * Whose vectors an embedding model's are. The first reply in the cluster fixes that, since vectors
 * of two models cannot be compared, and a URL or a fallback can lead to another.
 *
 * @param servedBy the model that a reply names, or empty
 */
public record VectorSpace(String servedBy, int dimensions) {
  private static final int LONGEST_NAME = 200;

  /** A router may put its provider before the model's name. */
  static VectorSpace of(String servedBy, Result.Value vector) {
    String name = servedBy.substring(servedBy.lastIndexOf('/') + 1);
    return new VectorSpace(
        Ascii.truncate(name, LONGEST_NAME, ""), vector.bytes().length / Float.BYTES);
  }

  /** Changes whenever the model's answers start afresh. */
  static String key(Model model) {
    byte[] identity = AnswerIdentity.of(model, ModelFunction.EMBED.question(List.of()));
    return prefix(CacheNamespace.of(model)) + Hashing.sha256().hashBytes(identity);
  }

  /** Where the first reply that names a model is recorded, if the very first named none. */
  static String keyOfName(Model model) {
    return prefix(CacheNamespace.of(model)) + Hashing.sha256().hashUnencodedChars(key(model));
  }

  private static String prefix(CacheNamespace namespace) {
    return VectorSpaceFiles.RECORDS + CacheNamespace.hex(namespace.id()) + "/";
  }

  boolean admits(VectorSpace other) {
    return dimensions == other.dimensions
        && (servedBy.isEmpty()
            || other.servedBy.isEmpty()
            || servedBy.equalsIgnoreCase(other.servedBy));
  }

  SqlException mismatch(Model model, VectorSpace other) {
    return new SqlException(
        SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
        ("model \"%s\" has had %s, but gateway \"%s\" now gives %s, which cannot be compared with"
                + " them; to start afresh, use CLEAR MODEL CACHE FOR MODEL and embed everything again%s")
            .formatted(
                model.name(),
                this,
                model.gateway().name(),
                other,
                model.common() == null
                    ? ""
                    : ", dropping this materialized view and creating it anew"));
  }

  @Override
  public String toString() {
    return "vectors of " + dimensions + (servedBy.isEmpty() ? "" : " from \"" + servedBy + "\"");
  }
}
