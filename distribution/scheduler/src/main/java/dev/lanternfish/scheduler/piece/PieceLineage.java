package dev.lanternfish.scheduler.piece;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.expr.library.FileFunctions;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.plan.ValueRows;
import dev.lanternfish.tables.spi.Split;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells when the pieces of one statement's write hold for a later statement's. That needs a write
 * that gives the same rows for the same split: a scan, with filters, calls and joins to inputs that
 * depend on their own splits alone.
 */
public final class PieceLineage {
  private PieceLineage() {}

  /** Equal for two plans if their pieces are interchangeable, and empty if none can be kept. */
  public static Optional<String> of(
      DistributedPlan plan, Function<Scan, List<Split>> splits, ZoneId zone) {
    List<Fragment> fragments = plan.fragments();
    if (fragments.size() < 2 || !(plan.root().root() instanceof RemoteSource)) {
      return Optional.empty();
    }
    Fragment write = fragments.get(fragments.size() - 2);
    if (!(write.root() instanceof TableWrite)
        || write.placement() != Fragment.Placement.WORKERS
        || write.scan().isEmpty()
        // The writing pieces say for themselves whether a cast has read the time.
        || TimeReads.occurIn(write)
        || fragments.stream()
            .anyMatch(each -> each.id() != write.id() && TimeReads.mayOccurIn(each))
        // A joined input's answers can differ next time, though its splits are the same.
        || fragments.stream().anyMatch(each -> each.id() != write.id() && each.has(ModelCall.class))
        || !fragments.stream()
            .flatMap(each -> each.root().descendants())
            .allMatch(PieceLineage::repeats)) {
      return Optional.empty();
    }
    return Optional.of(hash(plan, fragment -> fragment.id() == write.id(), splits, zone));
  }

  /**
   * Equal for two plans that differ in nothing but the rows of one table. Empty if the plan reads
   * the time.
   */
  public static Optional<String> apartFrom(
      ScanSource table, DistributedPlan plan, Function<Scan, List<Split>> splits, ZoneId zone) {
    return plan.fragments().stream().anyMatch(TimeReads::occurIn)
        ? Optional.empty()
        : Optional.of(
            hash(
                plan,
                fragment -> fragment.scan().filter(scan -> scan.source().equals(table)).isPresent(),
                splits,
                zone));
  }

  private static String hash(
      DistributedPlan plan,
      Predicate<Fragment> splitsMayDiffer,
      Function<Scan, List<Split>> splits,
      ZoneId zone) {
    Hasher hash = Hashing.sha256().newHasher().putString(zone.getId(), UTF_8);
    for (Fragment fragment : plan.fragments()) {
      List<List<Split>> read =
          splitsMayDiffer.test(fragment)
              ? List.of()
              : fragment.scan().stream().map(splits).toList();
      hash.putString(StageKey.of(fragment, read, 0), UTF_8);
    }
    return hash.hash().toString();
  }

  /** Whether the node surely makes the same rows of the same input. */
  public static boolean repeats(PlanNode node) {
    return switch (node) {
      case Scan scan -> scan.source() instanceof ScanSource.Table;
      case Filter filter -> repeats(filter.condition());
      case Project project -> project.expressions().stream().allMatch(PieceLineage::repeats);
      case Join join -> repeats(join.residual());
      case ValueRows values ->
          values.rows().stream().flatMap(List::stream).allMatch(PieceLineage::repeats);
      case ModelCall call ->
          call.limit() == Limit.ALL
              && call.steps().stream().allMatch(step -> repeats(step.keep()))
              && call.asks().stream()
                  .allMatch(
                      ask ->
                          repeats(ask.guard())
                              && ask.arguments().stream().allMatch(PieceLineage::repeats));
      case RemoteSource _, TableWrite _ -> true;
      default -> false;
    };
  }

  private static boolean repeats(@Nullable Expr expr) {
    return expr == null || !(Functions.draws(expr) || FileFunctions.attachesFile(expr));
  }
}
