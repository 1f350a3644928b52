package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.ConstantFolder;
import dev.lanternfish.expr.function.Signature;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Casts, overloads and constants, for terms. The rules themselves are the evaluator's. */
final class Typing {
  /**
   * The types in which a call is tried, in order, if it takes no text for a column without values.
   */
  private static final List<SqlType> STAND_INS =
      List.of(SqlType.UNKNOWN, SqlType.JSONB, SqlType.NUMERIC, SqlType.TIMESTAMPTZ);

  private static final Set<String> ORDERINGS = Set.of("<", "<=", ">", ">=");

  private final StatementContext context;
  private final Parameters parameters;
  private final Findings findings;
  private final Consumer<Expr> evaluated;

  /**
   * @param evaluated hears of each expression that is evaluated while binding
   */
  Typing(
      StatementContext context,
      Parameters parameters,
      Findings findings,
      Consumer<Expr> evaluated) {
    this.evaluated = evaluated;
    this.context = context;
    this.parameters = parameters;
    this.findings = findings;
  }

  /** Whether only types are wanted, so that parameters have no values. */
  boolean isDescribing() {
    return parameters instanceof Parameters.Inferred;
  }

  Term cast(Term term, SqlType type, CastContext castContext) {
    if (term.type().equals(type)) {
      return term;
    }
    if (hasNoValues(term) && Category.of(type) != Category.STRING) {
      return cast(call("nullif", term, Terms.text("")), type, CastContext.EXPLICIT);
    }
    if (term instanceof Term.Literal literal && Terms.isUntyped(term)) {
      Expr cast = Casts.coerce(new Expr.Constant(term.type(), literal.value()), type, castContext);
      Term.Literal typed = new Term.Literal(type, evaluate(cast));
      findings.timeLiterals().noteRead(term, typed, context.timeZone());
      return findings.newFiles().showingClock(literal, typed);
    }
    if (Terms.isUntyped(term) && parameters instanceof Parameters.Inferred inferred) {
      return cast(inferred.settle(term, type), type, castContext);
    }
    Expr cast = Casts.coerce(new Expr.ColumnRef(0, term.type()), type, castContext);
    return new Term.Special(((Expr.Special) cast).form(), List.of(term), type);
  }

  /** Whether this is a file's column that is text only for lack of values, and so fits any use. */
  static boolean hasNoValues(Term term) {
    return Variable.hintOf(term) == Variable.Hint.NO_VALUES
        || Variable.hintOf(term) == Variable.Hint.EMPTY_STRINGS;
  }

  /**
   * For a use that treats NULL apart. Such a column's empty strings are values if it is text and
   * NULL if it is not, and the files do not say which.
   */
  static Term withClearNulls(Term term) {
    if (Variable.hintOf(term) == Variable.Hint.EMPTY_STRINGS) {
      throw new SqlException(
          SqlState.INDETERMINATE_DATATYPE,
          "column \"%1$s\" has only empty strings, which are NULL unless it is text: cast it to its type, such as date or text, or give text_columns => '%1$s'"
              .formatted(term));
    }
    return term;
  }

  static boolean isAssignable(Term term, SqlType type) {
    return hasNoValues(term) || Casts.allowed(term.type(), type, CastContext.ASSIGNMENT);
  }

  static SqlType commonType(String construct, List<Term> terms) {
    return Casts.commonType(construct, typesWith(SqlType.UNKNOWN, terms));
  }

  private static List<SqlType> typesWith(SqlType standIn, List<Term> terms) {
    return terms.stream().map(term -> hasNoValues(term) ? standIn : term.type()).toList();
  }

  /** An implicit cast to a parameter's type, which leaves a length or scale alone. */
  Term argument(Term term, SqlType type) {
    return term.type().unbounded().equals(type.unbounded())
        ? term
        : cast(term, type.unbounded(), CastContext.IMPLICIT);
  }

  /** Whether implicit casts make the terms arguments of these types. */
  static boolean fit(List<Term> terms, List<SqlType> types) {
    return terms.size() == types.size()
        && IntStream.range(0, types.size())
            .allMatch(i -> Casts.isImplicit(terms.get(i).type(), types.get(i)));
  }

  List<Term> arguments(List<Term> terms, List<SqlType> types) {
    return IntStream.range(0, terms.size())
        .mapToObj(i -> argument(terms.get(i), types.get(i)))
        .toList();
  }

  /** A literal or parameter that nothing has given a type is text. */
  Term typed(Term term) {
    return Terms.isUntyped(term) ? cast(term, SqlType.TEXT, CastContext.IMPLICIT) : term;
  }

  Term condition(Term term, String construct) {
    return required(term, SqlType.BOOLEAN, construct);
  }

  Term required(Term term, SqlType type, String construct) {
    if (!isAssignable(term, type)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type %s, not type %s"
              .formatted(construct, type, term.type().unbounded()));
    }
    return cast(term, type, CastContext.ASSIGNMENT);
  }

  /** The terms, cast to their common type. */
  List<Term> unify(String construct, List<Term> terms) {
    SqlType type = commonType(construct, terms);
    return terms.stream().map(term -> cast(term, type, CastContext.IMPLICIT)).toList();
  }

  Signature resolve(String function, List<Term> arguments) {
    try {
      return Functions.resolve(function, Terms.types(arguments));
    } catch (SqlException notForText) {
      if (arguments.stream().anyMatch(Typing::hasNoValues)) {
        for (SqlType standIn : STAND_INS) {
          try {
            return Functions.resolve(function, typesWith(standIn, arguments));
          } catch (SqlException other) {
            notForText.addSuppressed(other);
          }
        }
      }
      throw notForText;
    }
  }

  /** Whether the term calls a function such as {@code random()}. */
  static boolean isVolatile(Term term) {
    return Functions.isVolatile(toExpr(term));
  }

  /** Likewise, leaving out the calls that only fail. */
  static boolean draws(Term term) {
    return isDraw(term) || Terms.parts(term).stream().anyMatch(Typing::draws);
  }

  /** Whether the term's own function draws, whatever its arguments do. */
  static boolean isDraw(Term term) {
    return term instanceof Term.Call call
        && !call.function().equals("raise_error")
        && isVolatile(call.mapArguments(argument -> Terms.nullOf(argument.type())));
  }

  Term call(String function, Term... arguments) {
    Signature signature = resolve(function, List.of(arguments));
    List<Term> given = arguments(List.of(arguments), signature.parameters());
    Term.Call call =
        new Term.Call(
            signature.name(),
            ORDERINGS.contains(function)
                ? given.stream().map(Typing::withClearNulls).toList()
                : given,
            signature.result());
    return signature.isVolatile() ? findings.draws().ofFunction(call) : call;
  }

  Rel.Generator generator(String function, List<Term> arguments) {

    Signature signature = resolve(function, arguments);
    return new Rel.Generator(
        function,
        arguments(arguments, signature.parameters()),
        signature.columns().stream()
            .map(column -> Variable.from(column.name(), column.type(), arguments))
            .toList());
  }

  /** A term that rows are sorted or grouped by. */
  Term key(Term term) {
    Term key = typed(term);
    if (!isOrderable(key)) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "could not identify an equality or ordering operator for type " + key.type());
    }
    return key;
  }

  private static boolean isOrderable(Term term) {
    return dev.lanternfish.expr.key.Ordering.isOrderable(term.type());
  }

  /**
   * The value of a term that must be known before planning. While describing, anything that depends
   * on a parameter is null.
   */
  @Nullable Object constant(Term term, String what) {
    boolean constant = isConstant(term);
    if (!constant && !isDescribing()) {
      throw SqlException.unsupported(what + " that is not a constant");
    }
    return constant ? evaluate(toExpr(term)) : null;
  }

  @Nullable String constantText(Term term, String what) {
    return (String) constant(cast(term, SqlType.TEXT, CastContext.EXPLICIT), what);
  }

  /** Raises the error of a constant part, such as 1 / 0, even though no row may reach it. */
  void checkConstants(Term term) {
    if (!isDescribing()) {
      ConstantFolder.foldOrFail(toExpr(term), context);
    }
  }

  private @Nullable Object evaluate(Expr expr) {
    evaluated.accept(expr);
    return ConstantFolder.foldOrFail(expr, context) instanceof Expr.Constant constant
        ? constant.value()
        : ConstantFolder.evaluate(expr, context);
  }

  static boolean isConstant(Term term) {
    return term instanceof Term.Literal
        || ((term instanceof Term.Call || term instanceof Term.Special)
            && term.arguments().stream().allMatch(Typing::isConstant));
  }

  private static Expr toExpr(Term term) {
    return toExpr(term, _ -> 0);
  }

  /** Whatever the evaluator does not know is a column, with the given number. */
  static Expr toExpr(Term term, ToIntFunction<Term> column) {
    List<Expr> arguments =
        term.arguments().stream().map(argument -> toExpr(argument, column)).toList();
    return switch (term) {
      case Term.Call call -> new Expr.Call(call.function(), arguments, call.type());
      case Term.Special special -> new Expr.Special(special.form(), arguments, special.type());
      case Term.Literal literal -> new Expr.Constant(term.type(), literal.value());
      default -> new Expr.ColumnRef(column.applyAsInt(term), term.type());
    };
  }
}
