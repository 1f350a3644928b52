package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.Category;
import dev.lanternfish.plan.logical.Term;
import java.util.List;

/**
 * A char(n) is stored without its padding, which its type puts back. So a result that is made of
 * such values must keep their length, where PostgreSQL's type drops it.
 */
final class Padding {
  private Padding() {}

  /** The result's type, with the inputs' length if they all have the same. */
  static SqlType keep(SqlType result, List<Term> inputs) {
    if (element(result).kind() != Kind.CHAR || hasLength(element(result))) {
      return result;
    }
    List<SqlType> types =
        inputs.stream()
            .filter(Padding::isText)
            .map(input -> element(input.type()))
            .distinct()
            .toList();
    boolean array = result.kind() == Kind.ARRAY;
    if (types.size() == 1 && hasLength(types.getFirst())) {
      return array ? SqlType.arrayOf(types.getFirst()) : types.getFirst();
    }
    if (array && inputs.stream().anyMatch(Padding::mayBePadded)) {
      throw SqlException.unsupported(
          "an array of char(n) values that differ in their declared length");
    }
    return result;
  }

  /** Not a NULL, nor another kind of argument such as an offset. */
  private static boolean isText(Term term) {
    return !(term instanceof Term.Literal literal && literal.value() == null)
        && (Terms.isUntyped(term) || Category.of(element(term.type())) == Category.STRING);
  }

  private static boolean mayBePadded(Term term) {
    SqlType type = element(term.type());
    return hasLength(type) || (type.kind() == Kind.CHAR && !(term instanceof Term.Literal));
  }

  private static boolean hasLength(SqlType type) {
    return type.kind() == Kind.CHAR && !type.equals(type.unbounded());
  }

  private static SqlType element(SqlType type) {
    return type.kind() == Kind.ARRAY ? type.elementType() : type;
  }
}
