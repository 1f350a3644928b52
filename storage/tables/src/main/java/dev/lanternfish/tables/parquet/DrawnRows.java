package dev.lanternfish.tables.parquet;

import static io.trino.spi.type.BigintType.BIGINT;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows that a seeded sample draws before any of their values is read. A draw depends only
 * on a row's identity, so the pages of a row group's drawn rows can all be fetched at once.
 */
final class DrawnRows {
  private static final String DRAW = "sample_draw";

  /** None of these can fail, or depends on the session. */
  private static final Set<String> FUNCTIONS =
      Set.of(
          DRAW,
          "sample_stream",
          "sample_takes",
          "sample_listed",
          "sample_path",
          "<",
          "<=",
          ">",
          ">=");

  private static final Set<Expr.Form> FORMS =
      Set.of(Expr.Form.AND, Expr.Form.OR, Expr.Form.COALESCE);

  private static final StatementContext CONTEXT =
      new StatementContext("", "", "", false, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT);

  private DrawnRows() {}

  /** The conjuncts of a scan's filter that compare draws, if it has any. */
  static Optional<Expr> condition(Scan scan) {
    List<Expr> draws =
        Stream.ofNullable(scan.filter())
            .flatMap(DrawnRows::conjuncts)
            .filter(each -> draws(each) && readsOnlyIdentity(each, scan))
            .toList();
    return draws.stream()
        .reduce((a, b) -> new Expr.Special(Expr.Form.AND, List.of(a, b), SqlType.BOOLEAN));
  }

  /**
   * The positions in their row group of the rows that pass.
   *
   * @param pages the scan's channels of one row group, and then {@link Channel.Hidden#ROW_NUMBER}
   */
  static RoaringBitmap find(Scan scan, Expr condition, PageSource pages, BlockMetadata rowGroup) {
    Expr number = new Expr.ColumnRef(scan.columns().size(), SqlType.BIGINT);
    PageProcessor drawing = new PageProcessor(condition, List.of(number), CONTEXT);
    RoaringBitmap drawn = new RoaringBitmap();
    for (SourcePage page = pages.next(); page != null; page = pages.next()) {
      Block numbers = drawing.process(page).getBlock(0);
      for (int i = 0; i < numbers.getPositionCount(); i++) {
        drawn.add(Math.toIntExact(BIGINT.getLong(numbers, i) - rowGroup.fileRowCountOffset()));
      }
    }
    return drawn;
  }

  private static Stream<Expr> conjuncts(Expr filter) {
    return filter instanceof Expr.Special and && and.form() == Expr.Form.AND
        ? and.arguments().stream().flatMap(DrawnRows::conjuncts)
        : Stream.of(filter);
  }

  private static boolean draws(Expr expr) {
    return (expr instanceof Expr.Call call && call.function().equals(DRAW))
        || expr.arguments().stream().anyMatch(DrawnRows::draws);
  }

  private static boolean readsOnlyIdentity(Expr expr, Scan scan) {
    boolean allowed =
        switch (expr) {
          case Expr.Constant _ -> true;
          case Expr.ColumnRef column -> scan.columns().get(column.index()) < 0;
          case Expr.Call call -> FUNCTIONS.contains(call.function());
          case Expr.Special special -> FORMS.contains(special.form());
        };
    return allowed && expr.arguments().stream().allMatch(each -> readsOnlyIdentity(each, scan));
  }
}
