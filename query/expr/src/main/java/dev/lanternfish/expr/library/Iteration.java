package dev.lanternfish.expr.library;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.Functions;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import io.trino.spi.Page;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The step of a recursive query that makes each row from the one before, and from nothing else.
 *
 * @param condition whether a row has a successor
 * @param next the successor's columns
 */
public record Iteration(Expr condition, List<Expr> next) {
  /**
   * Takes a step as JSON and a first row, and gives that row and its successors, each followed by
   * its round. Only the binder may call it.
   */
  public static final String FUNCTION = "recursion";

  private static final long MAX_ROUNDS = 100_000;

  static void declare(Library library) {
    library
        .addSet(FUNCTION + "(text, any...) columns:text,round:int4", Iteration::rows)
        .seesNulls();
  }

  public String toJson() {
    return new String(Json.write(this), StandardCharsets.UTF_8);
  }

  private static Stream<?> rows(Row arguments) {
    Iteration step = Json.read(arguments.bytes(0), Iteration.class);
    List<SqlType> types = Functions.types(step.next);
    PageProcessor processor =
        new PageProcessor(step.condition, step.next, arguments.batch().context());
    Page first =
        Values.page(
            types,
            List.of(IntStream.range(1, arguments.count()).mapToObj(arguments::nullable).toList()));
    return Streams.mapWithIndex(
        Stream.iterate(first, page -> page.getPositionCount() > 0, processor::process),
        (page, round) -> {
          if (round > MAX_ROUNDS) {
            throw SqlException.unsupported(
                "a recursive query of more than " + MAX_ROUNDS + " rounds");
          }
          List<@Nullable Object> row =
              new ArrayList<>(Values.rows(types, requireNonNull(page)).getFirst());
          row.add(round);
          return row;
        });
  }
}
