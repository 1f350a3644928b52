package dev.lanternfish.sql.syntax;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.TypeNames;
import java.util.List;

/**
 * A type as written, with single spaces between its words.
 *
 * @param modifiers the numbers in parentheses
 */
public record TypeName(String name, List<Integer> modifiers, boolean array) {
  /** The quoted "char" of the catalog tables. */
  public static final String ONE_BYTE = "\"char\"";

  public static TypeName of(String name) {
    return new TypeName(name, List.of(), false);
  }

  public SqlType resolve() {
    if (name.equals(ONE_BYTE)) {
      return new TypeName("varchar", List.of(1), array).resolve();
    }
    if (array && new TypeName(name, modifiers, false).isObjectName()) {
      return SqlType.arrayOf(SqlType.OID);
    }
    return TypeNames.resolve(array ? name + "[]" : name, modifiers);
  }

  /** Whether it is one of the types, such as regclass, that are an oid but print as a name. */
  public boolean isObjectName() {
    return !array
        && name.startsWith("reg")
        && name.matches("reg(class|type|namespace|role|proc|procedure|collation)");
  }
}
