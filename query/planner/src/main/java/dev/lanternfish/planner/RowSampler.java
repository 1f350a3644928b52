package dev.lanternfish.planner;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.OriginDraws;
import dev.lanternfish.planner.algebra.RowOrigins;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Plans the queries that look at one text of some rows before their statement runs.
 *
 * <p>A row's draw is a hash of a salt and its {@link RowOrigins origin}, as under TABLESAMPLE
 * REPEATABLE. So another run takes the same rows and finds their answers stored, rows with equal
 * texts are drawn apart, and samples with different salts are independent.
 */
public final class RowSampler {
  /** The rows whose draw under this salt, from 0 to 1, is less than the share. */
  public record Draw(long salt, double share) {}

  private final Function<Query, PlannedQuery> planner;
  private final Rel rows;
  private final UnaryOperator<Rel> onward;
  private final Assignment text;
  private final Optional<RowOrigins.Traced> traced;

  /**
   * @param rows a part of a plan that the passes are done with
   * @param onward the costly steps from those rows to their texts, which only drawn rows take
   */
  RowSampler(
      Rel rows, UnaryOperator<Rel> onward, Term text, Function<Query, PlannedQuery> planner) {
    this.onward = onward;
    this.planner = planner;
    this.rows = rows;
    this.text = Assignment.of("text", text);
    RowOrigins origins = RowOrigins.acrossRuns();
    traced = origins.of(origins.throughSharedQueries(rows));
  }

  /** False if the rows have no origin. They are then numbered as they come, anew in each run. */
  public boolean repeats() {
    return traced.isPresent();
  }

  /** Gives the number of rows, with those that have a NULL text or would be dropped onward. */
  public PlannedQuery count() {
    return total(rows, "count", List.of(), SqlType.BIGINT);
  }

  /** Gives the XxHash64 of each text. */
  public PlannedQuery hashes() {
    Assignment hash = Assignment.of("hash", hash());
    return planner.apply(
        new Query(new Rel.Compute(withText(rows), List.of(hash)), List.of(hash.variable())));
  }

  /** Gives the sum of those, which tells whether the texts are the same, wherever they now lie. */
  public PlannedQuery digest() {
    return total(withText(rows), "sum", List.of(hash()), SqlType.NUMERIC);
  }

  /**
   * Gives the text, and then every draw, of the rows that any of them takes. NULLs are left out.
   */
  public PlannedQuery sample(List<Draw> draws) {
    Variable id = new Variable("row", SqlType.BYTEA);
    return sample(
        draws,
        traced.orElseGet(() -> new RowOrigins.Traced(new Rel.Numbered(rows, id), List.of(id))));
  }

  /**
   * The same, but a later statement draws the same rows even if they have no origin. Those are
   * sorted for it.
   */
  public PlannedQuery lastingSample(List<Draw> draws) {
    return sample(draws, traced.orElseGet(() -> RowOrigins.byContents(rows)));
  }

  private PlannedQuery sample(List<Draw> draws, RowOrigins.Traced from) {
    List<Assignment> drawn = new ArrayList<>();
    List<Term> taken = new ArrayList<>();
    List<Term> outputs = new ArrayList<>(List.of(text.variable()));
    for (Draw draw : draws) {
      drawn.add(Assignment.of("draw", OriginDraws.draw(from.keys(), draw.salt)));
      outputs.add(drawn.getLast().variable());
      taken.add(
          Logic.compare(outputs.getLast(), "<", new Term.Literal(SqlType.DOUBLE, draw.share)));
    }
    return planner.apply(
        new Query(
            withText(new Rel.Filter(new Rel.Compute(from.rel(), drawn), Logic.or(taken))),
            outputs));
  }

  private Rel withText(Rel input) {
    return new Rel.Filter(
        new Rel.Compute(onward.apply(input), List.of(text)),
        Logic.not(Logic.isNull(text.variable())));
  }

  private Term hash() {
    return new Term.Call("text_hash", List.of(text.variable()), SqlType.BIGINT);
  }

  private PlannedQuery total(Rel input, String function, List<Term> arguments, SqlType type) {
    Variable total = new Variable(function, type);
    var call = new Rel.AggregateValue(total, function, arguments, false, null, List.of());
    return planner.apply(
        new Query(new Rel.Aggregate(input, List.of(), List.of(call)), List.of(total)));
  }
}
