package dev.lanternfish.plan.logical;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.Agreement;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Recall;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A typed expression. It is an {@link Expr} with variables, model calls and subqueries. */
public sealed interface Term
    permits Variable,
        Term.Literal,
        Term.Call,
        Term.Special,
        Term.ModelAnswer,
        Term.ModelError,
        Term.Let,
        Term.Subquery {
  SqlType type();

  /** The direct parts. A subquery has none. */
  default List<Term> arguments() {
    return List.of();
  }

  /** This term with each of its direct parts replaced. */
  default Term mapArguments(UnaryOperator<Term> replace) {
    List<Term> mapped = arguments().stream().map(replace).toList();
    return switch (this) {
      case Variable _, Literal _, Subquery _ -> this;
      case Call call -> new Call(call.function(), mapped, call.type());
      case Special special -> new Special(special.form(), mapped, special.type());
      case ModelAnswer call -> call.withArguments(mapped);
      case ModelError _ -> new ModelError(mapped.getFirst());
      case Let let -> new Let(let.variable(), mapped.getFirst(), mapped.getLast());
    };
  }

  /** As {@link Expr.Constant}. */
  record Literal(SqlType type, @Nullable Object value) implements Term {}

  /** As {@link Expr.Call}. */
  record Call(String function, List<Term> arguments, SqlType type) implements Term {}

  /** As {@link Expr.Special}. */
  record Special(Expr.Form form, List<Term> arguments, SqlType type) implements Term {}

  /**
   * A model call. Equal calls are made once, so a term may be repeated freely.
   *
   * @param occurrence 0 at temperature 0. Above it, a number for each call in the statement's text,
   *     since each is a random answer of its own. It is a part of the keys of stored answers.
   * @param agreement null unless a learned proxy may answer
   * @param recall null unless a join on this filter may rank its pairs
   * @param written numbers the statement's distinct calls from 1, and stays with each copy that the
   *     planner makes. It takes no part in equality.
   * @param required as in {@link dev.lanternfish.core.model.CallSite}
   */
  record ModelAnswer(
      ModelFunction function,
      Model model,
      List<Term> arguments,
      int occurrence,
      @Nullable Agreement agreement,
      @Nullable Recall recall,
      int written,
      boolean required)
      implements Term {
    /**
     * The occurrence of a call in {@code ai_error}, which is the first random answer that is like
     * it.
     */
    public static final int FIRST_ALIKE = -1;

    /** A call that has no number yet. */
    public ModelAnswer(
        ModelFunction function,
        Model model,
        List<Term> arguments,
        int occurrence,
        @Nullable Agreement agreement) {
      this(function, model, arguments, occurrence, agreement, null, 0, false);
    }

    public ModelAnswer withArguments(List<Term> others) {
      return new ModelAnswer(
          function, model, others, occurrence, agreement, recall, written, required);
    }

    /** Whether each row has an answer of its own. */
    public boolean isRandom() {
      return !model.reuseAnswers();
    }

    /** The planner gives each random call this last argument, which says whose answer it is. */
    public ModelAnswer withRowKey(Term key) {
      return withArguments(Stream.concat(arguments.stream(), Stream.of(key)).toList());
    }

    /** Once it has been given that, the arguments that were written. */
    public List<Term> withoutRowKey() {
      return isRandom() ? arguments.subList(0, arguments.size() - 1) : arguments;
    }

    /** Empty unless it is random. */
    public List<Term> rowKey() {
      return arguments.subList(withoutRowKey().size(), arguments.size());
    }

    public ModelAnswer withRecall(@Nullable Recall promise) {
      return new ModelAnswer(
          function, model, arguments, occurrence, agreement, promise, written, required);
    }

    /** Whether a join on it may leave out pairs that it would pass. */
    public boolean mayMissPairs() {
      return recall != null && recall.share() < 1;
    }

    /** Whether its first argument joins attachments to its text. */
    public boolean hasAttachments() {
      return arguments.getFirst().type().equals(SqlType.BYTEA);
    }

    public ModelAnswer withOccurrence(int number) {
      return new ModelAnswer(
          function, model, arguments, number, agreement, recall, written, required);
    }

    public ModelAnswer writtenAs(int number) {
      return new ModelAnswer(
          function, model, arguments, occurrence, agreement, recall, number, required);
    }

    public ModelAnswer asRequired() {
      return new ModelAnswer(
          function, model, arguments, occurrence, agreement, recall, written, true);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof ModelAnswer call
          && function == call.function
          && occurrence == call.occurrence
          && required == call.required
          && model.equals(call.model)
          && arguments.equals(call.arguments)
          && Objects.equals(agreement, call.agreement);
    }

    @Override
    public int hashCode() {
      return Objects.hash(function, model, arguments, occurrence, agreement);
    }

    @Override
    public SqlType type() {
      return function.resultType();
    }
  }

  /**
   * Why a {@link ModelAnswer} failed, or a mark that its proxy answered, or its source and
   * confidence, or else NULL.
   */
  record ModelError(Term call) implements Term {
    @Override
    public SqlType type() {
      return SqlType.TEXT;
    }

    @Override
    public List<Term> arguments() {
      return List.of(call);
    }
  }

  /**
   * A body, and a value for it that is computed once for each row that reaches this term. Only the
   * body and its subqueries see the variable.
   */
  record Let(Variable variable, Term value, Term body) implements Term {
    @Override
    public SqlType type() {
      return body.type();
    }

    @Override
    public List<Term> arguments() {
      return List.of(value, body);
    }
  }

  /**
   * A query within an expression. It is correlated if it uses variables that it does not define.
   *
   * @param value over the query's variables and those outside it
   */
  record Subquery(Kind kind, Rel query, Term value) implements Term {
    public enum Kind {
      /** The value for the only row, NULL for none, and an error for more. */
      SCALAR,
      /**
       * The three-valued OR of the value over all rows. For EXISTS the value is true, for {@code x
       * IN} it is {@code x = column}, and ALL is the negation of ANY of a negation.
       */
      ANY,
      /** An array of the value for each row, in the query's order. */
      ARRAY
    }

    @Override
    public SqlType type() {
      return kind == Kind.ARRAY ? SqlType.arrayOf(value.type()) : value.type();
    }
  }
}
