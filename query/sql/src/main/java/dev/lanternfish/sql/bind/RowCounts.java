package dev.lanternfish.sql.bind;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QueryExpression;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A query's OFFSET and LIMIT. */
final class RowCounts {
  private final Typing typing;
  private final NewFiles newFiles;
  private final Term offset;
  private final Term count;

  RowCounts(QueryExpression.Limits limits, Scope scope) {
    this.typing = scope.typing();
    this.newFiles = scope.findings().newFiles();
    this.offset = bind(limits.offset(), "OFFSET", scope);
    this.count = bind(limits.count(), "LIMIT", scope);
  }

  private static Term bind(@Nullable Expression written, String clause, Scope scope) {
    if (written == null) {
      return Terms.nullOf(SqlType.BIGINT);
    }
    int readsBefore = scope.level().localReferences();
    Term term = scope.in(Clause.LIMIT).bind(written);
    if (scope.level().localReferences() > readsBefore) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "argument of " + clause + " must not contain variables");
    }
    return scope.typing().required(term, SqlType.BIGINT, clause);
  }

  /** Whether both are known before the query runs. */
  boolean areConstant() {
    return typing.isDescribing()
        || Stream.of(offset, count)
            .allMatch(term -> Typing.isConstant(term) && !newFiles.mustShow(term));
  }

  long offset() {
    return constant(offset, RowCounts::checkedOffset);
  }

  long count() {
    return constant(count, RowCounts::checkedCount);
  }

  private long constant(Term term, UnaryOperator<Term> check) {
    Term value = new Term.Literal(SqlType.BIGINT, typing.constant(term, "a row count"));
    return (Long) requireNonNull(typing.constant(check.apply(value), "a row count"));
  }

  /**
   * The rows within counts that are not constant.
   *
   * @param position a row's number
   * @param rank its number, or under WITH TIES that of the first row that it ties with
   */
  Rel keep(Rel numbered, Term position, Term rank) {
    Assignment skipped = Assignment.of("offset", offset);
    Assignment kept = Assignment.of("limit", count);
    if (Typing.isVolatile(offset) || Typing.isVolatile(count)) {
      throw SqlException.unsupported(
          "a volatile function beside a LIMIT or OFFSET that is not a constant");
    }
    Term skip = checkedOffset(skipped.variable());
    Term keep = checkedCount(kept.variable());
    Rel rows = new Rel.Compute(numbered, List.of(skipped, kept));
    Term taken = typing.call("-", position, skip);
    Term lacking =
        Terms.choose(
            List.of(Terms.compare(">", position, skip), typing.call("-", keep, taken)),
            typing.call("-", Terms.bigint(1), taken));
    Term within =
        Terms.and(
            List.of(
                Terms.compare(">", keep, Terms.bigint(0)),
                Terms.compare(">", position, skip),
                Terms.compare("<=", typing.call("-", rank, skip), keep)));
    if (!rank.equals(position)) {
      // Under WITH TIES, only a later row shows that there are no more.
      lacking =
          Terms.choose(
              List.of(
                  Terms.and(List.of(within, Terms.compare(">=", taken, keep))), Terms.bigint(1)),
              lacking);
    }
    return new Rel.Filter(
        new Rel.Cutoff(
            rows, position, lacking, upToLast(rank, skipped.variable(), kept.variable())),
        within);
  }

  /** A test that cannot fail. It leaves the first row, which raises any error of the counts. */
  private Term upToLast(Term rank, Term skipped, Term kept) {
    Term sum = typing.call("+", Terms.coalesce(List.of(skipped, Terms.bigint(0))), kept);
    Term last =
        Terms.coalesce(
            List.of(
                new Term.Special(Expr.Form.TRY, List.of(sum), SqlType.BIGINT),
                Terms.bigint(Long.MAX_VALUE)));
    return Terms.compare("<=", rank, typing.call("greatest", last, Terms.bigint(1)));
  }

  private static Term checkedOffset(Term value) {
    return checked(value, 0, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);
  }

  private static Term checkedCount(Term value) {
    return checked(value, Long.MAX_VALUE, "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
  }

  private static Term checked(Term value, long ifNull, String clause, SqlState ifNegative) {
    return Terms.choose(
        List.of(
            Terms.compare("<", value, Terms.bigint(0)),
            Terms.failure(ifNegative, clause + " must not be negative", SqlType.BIGINT)),
        Terms.coalesce(List.of(value, Terms.bigint(ifNull))));
  }
}
