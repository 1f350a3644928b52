package dev.lanternfish.operators.join;

import com.google.common.base.Suppliers;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.pipeline.ScanFilter;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.Scan;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells the scan on a join's left side which keys the right side has. */
final class KeyFilter implements ScanFilter {
  /** More keys than this are given as a range, since each is compared with each file's bounds. */
  private static final int MOST_LISTED_KEYS = 256;

  private static final long MOST_LISTED_BYTES = 32 << 10;

  /** Joins that put out the same for a left row, whichever others there are. */
  private static final Set<JoinKind> ROW_BY_ROW =
      Set.of(
          JoinKind.INNER,
          JoinKind.LEFT,
          JoinKind.SEMI,
          JoinKind.ANTI,
          JoinKind.MARK,
          JoinKind.IN_MARK);

  /** From and to: the casts that leave a block as it is. */
  private static final Set<List<Kind>> RELABELS =
      Set.of(
          List.of(Kind.SMALLINT, Kind.INTEGER),
          List.of(Kind.SMALLINT, Kind.BIGINT),
          List.of(Kind.INTEGER, Kind.BIGINT),
          List.of(Kind.VARCHAR, Kind.TEXT));

  private final JoinSpec spec;
  private final CompletableFuture<RightSide> built;

  /** For each key, the scan's column that it is, if any. */
  private final List<Optional<Expr.ColumnRef>> columns;

  private final boolean hasAllKeys;
  private final Supplier<List<Expr>> bounds = Suppliers.memoize(this::findBounds);

  private KeyFilter(
      JoinSpec spec, CompletableFuture<RightSide> built, List<Optional<Expr.ColumnRef>> columns) {
    this.spec = spec;
    this.built = built;
    this.columns = columns;
    hasAllKeys = columns.stream().allMatch(Optional::isPresent);
  }

  static Optional<ScanFilter> of(JoinSpec spec, CompletableFuture<RightSide> built) {
    List<Optional<Expr.ColumnRef>> columns =
        spec.node().keys().stream()
            .map(key -> scanned(spec.node().left(), key.left()).filter(_ -> !key.nullsEqual()))
            .toList();
    return spec.keepsUnmatchedLeft() || columns.stream().noneMatch(Optional::isPresent)
        ? Optional.empty()
        : Optional.of(new KeyFilter(spec, built, columns));
  }

  /** The column of the scan below that a node passes on, if dropping rows there is the same. */
  private static Optional<Expr.ColumnRef> scanned(PlanNode node, int column) {
    return switch (node) {
      case Scan scan -> Optional.of(new Expr.ColumnRef(column, scan.types().get(column)));
      case Filter filter when !filter.isBarrier() -> scanned(filter.input(), column);
      case Project project
          when unlabelled(project.expressions().get(column)) instanceof Expr.ColumnRef below ->
          scanned(project.input(), below.index());
      case Join join when ROW_BY_ROW.contains(join.kind()) && column < join.left().types().size() ->
          scanned(join.left(), column);
      default -> Optional.empty();
    };
  }

  private static Expr unlabelled(Expr value) {
    return value instanceof Expr.Special(Expr.Form form, List<Expr> arguments, SqlType type)
            && form == Expr.Form.CAST
            && RELABELS.contains(List.of(arguments.getFirst().type().kind(), type.kind()))
        ? arguments.getFirst()
        : value;
  }

  @Override
  public CompletableFuture<?> ready() {
    return built;
  }

  @Override
  public List<Expr> bounds() {
    return bounds.get();
  }

  private List<Expr> findBounds() {
    List<Expr> found = new ArrayList<>();
    JoinTable table = built.resultNow().table();
    for (int key = 0; table != null && key < columns.size(); key++) {
      if (columns.get(key).orElse(null) instanceof Expr.ColumnRef column) {
        int right = spec.rightKeys().get(key);
        found.addAll(bounds(column, spec.rightTypes().get(right), table.wholeColumn(right)));
      }
    }
    return found;
  }

  private static List<Expr> bounds(Expr.ColumnRef column, SqlType type, Block keys) {
    if (type.layout() != Layout.LONG && type.kind() != Kind.TEXT && type.kind() != Kind.VARCHAR) {
      return List.of();
    }
    Expr key =
        column.type().kind() == type.kind()
            ? column
            : new Expr.Special(Expr.Form.CAST, List.of(column), SqlType.of(type.kind()));
    if (keys.getPositionCount() <= MOST_LISTED_KEYS && keys.getSizeInBytes() <= MOST_LISTED_BYTES) {
      List<Expr> list = new ArrayList<>(List.of(key));
      for (int row = 0; row < keys.getPositionCount(); row++) {
        list.add(new Expr.Constant(key.type(), Values.read(type, keys, row)));
      }
      return list.size() == 1
          ? List.of()
          : List.of(new Expr.Special(Expr.Form.IN, list, SqlType.BOOLEAN));
    }
    return type.layout() == Layout.LONG ? range(key, Vector.of(type, keys)) : List.of();
  }

  private static List<Expr> range(Expr key, Vector keys) {
    long[] values = keys.longs();
    boolean[] nulls = keys.nulls();
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int row = 0; row < keys.size(); row++) {
      if (nulls == null || !nulls[row]) {
        least = Math.min(least, values[row]);
        most = Math.max(most, values[row]);
      }
    }
    return least > most
        ? List.of(compare("=", key, null))
        : List.of(compare(">=", key, least), compare("<=", key, most));
  }

  private static Expr compare(String operator, Expr key, @Nullable Long value) {
    return new Expr.Call(
        operator, List.of(key, new Expr.Constant(key.type(), value)), SqlType.BOOLEAN);
  }

  @Override
  public Selection test(SourcePage page) {
    JoinTable table = built.resultNow().table();
    if (table == null || !hasAllKeys) {
      return Selection.all(page.getPositionCount());
    }
    Block[] keys =
        columns.stream()
            .map(column -> page.getBlock(column.orElseThrow().index()))
            .toArray(Block[]::new);
    return table.withKnownKeys(new Page(keys));
  }
}
