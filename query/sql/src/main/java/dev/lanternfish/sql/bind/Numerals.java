package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Signature;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.List;
import java.util.Set;

/**
 * Folders such as {@code month=06} and {@code state=06} look alike. Their column is text, which
 * keeps the zero, and counts as a bigint where it meets a number.
 */
final class Numerals {
  private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

  private Numerals() {}

  static Variable variable(ScanSource source, Column column) {
    return column.type().equals(SqlType.TEXT)
            && source instanceof ScanSource.Files files
            && files.has(ScanSource.Files.Note.NUMERALS, column)
        ? Variable.ofText(column.name(), Variable.Hint.NUMERALS)
        : new Variable(column.name(), column.type());
  }

  /** The type that a term counts as where another is wanted. */
  static SqlType typeToward(SqlType wanted, Term term) {
    return Variable.holdsNumerals(term) && isNumber(wanted) ? SqlType.BIGINT : term.type();
  }

  /** The types of terms that must have one in common. */
  static List<SqlType> typesTogether(List<Term> terms) {
    return terms.stream().anyMatch(term -> isNumber(term.type()))
        ? asNumbers(terms)
        : Terms.types(terms);
  }

  /**
   * Numerals are text to any function that takes text, but {@code month < '7'} compares numbers.
   */
  static Signature resolve(String function, List<Term> arguments) {
    if (arguments.stream().noneMatch(Variable::holdsNumerals)) {
      return Functions.resolve(function, Terms.types(arguments));
    }
    if (COMPARISONS.contains(function) && arguments.stream().anyMatch(Numerals::isQuotedNumber)) {
      return Functions.resolve(function, asNumbers(arguments));
    }
    try {
      return Functions.resolve(function, Terms.types(arguments));
    } catch (SqlException notForText) {
      return Functions.resolve(function, asNumbers(arguments));
    }
  }

  private static boolean isQuotedNumber(Term term) {
    return Terms.isUntyped(term)
        && term instanceof Term.Literal literal
        && literal.value() instanceof String text
        && text.matches("0|[1-9]\\d{0,17}");
  }

  private static List<SqlType> asNumbers(List<Term> terms) {
    return terms.stream().map(term -> typeToward(SqlType.BIGINT, term)).toList();
  }

  private static boolean isNumber(SqlType type) {
    return Category.of(type) == Category.NUMBER;
  }
}
