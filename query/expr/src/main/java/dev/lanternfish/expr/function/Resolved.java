package dev.lanternfish.expr.function;

import dev.lanternfish.core.SqlException;
import org.jspecify.annotations.Nullable;

/** A chosen overload. A window function has no implementation here. */
public record Resolved(Signature signature, @Nullable Implementation implementation) {
  public <T extends Implementation> T as(Class<T> kind) {
    if (!kind.isInstance(implementation)) {
      throw SqlException.unsupported("function " + signature.name() + " in this place");
    }
    return kind.cast(implementation);
  }
}
