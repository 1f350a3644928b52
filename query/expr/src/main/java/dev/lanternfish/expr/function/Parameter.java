package dev.lanternfish.expr.function;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.expr.type.TypeNames;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one position of an {@link Overload} accepts. */
sealed interface Parameter {
  record Fixed(SqlType type) implements Parameter {}

  enum Generic implements Parameter {
    ANY,
    TYPED,
    SCALAR,
    ELEMENT,
    ORDERED_ELEMENT,
    ARRAY
  }

  static Parameter parse(String word) {
    return switch (word) {
      case "any" -> Generic.ANY;
      case "typed" -> Generic.TYPED;
      case "scalar" -> Generic.SCALAR;
      case "T" -> Generic.ELEMENT;
      case "O" -> Generic.ORDERED_ELEMENT;
      case "T[]" -> Generic.ARRAY;
      default -> new Fixed(TypeNames.resolve(word, List.of()));
    };
  }

  default int oid() {
    return switch (this) {
      case Fixed fixed -> fixed.type().oid();
      case Generic.ANY -> Declaration.ANY;
      case Generic.SCALAR -> Declaration.ANY_NON_ARRAY;
      case Generic.TYPED, Generic.ELEMENT, Generic.ORDERED_ELEMENT -> Declaration.ANY_ELEMENT;
      case Generic.ARRAY -> Declaration.ANY_ARRAY;
    };
  }

  /** What an argument in this position says about {@code T}. */
  default Optional<SqlType> element(SqlType argument) {
    if (this == Generic.ELEMENT || this == Generic.ORDERED_ELEMENT) {
      return Optional.of(argument);
    }
    return this == Generic.ARRAY ? Optional.ofNullable(argument.element()) : Optional.empty();
  }

  /** The type that the argument must take once {@code T} is known, or null if there is none. */
  default @Nullable SqlType bind(SqlType argument, SqlType element) {
    SqlType known = argument.kind() == Kind.UNKNOWN ? SqlType.TEXT : argument;
    return switch (this) {
      case Fixed fixed -> fixed.type();
      case Generic.ANY -> known;
      case Generic.TYPED -> {
        if (argument.kind() == Kind.UNKNOWN) {
          throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "could not determine polymorphic type because input has type unknown");
        }
        yield argument;
      }
      case Generic.SCALAR -> argument.kind() == Kind.ARRAY ? null : known;
      case Generic.ELEMENT -> element;
      case Generic.ORDERED_ELEMENT -> Ordering.isOrderable(element) ? element : null;
      case Generic.ARRAY -> element.kind() == Kind.ARRAY ? null : SqlType.arrayOf(element);
    };
  }
}
