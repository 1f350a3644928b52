package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RelationEntry.AnswerReuse;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.matching.RecallPlacement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Says whether materialized views would pay again if a table's rows moved to other files. */
public final class ViewReuse {
  private ViewReuse() {}

  /**
   * @param byRows whether the view has had a {@link RowRefresh}, which computes nothing again after
   *     a merge
   */
  static AnswerReuse of(Query query, List<CallSite> sites, boolean byRows) {
    if (sites.isEmpty()) {
      return AnswerReuse.ALWAYS;
    }
    List<Rel> nodes = nodes(query.rel());
    boolean asksTheSame =
        nodes.stream().noneMatch(Rel.Limit.class::isInstance)
            && (query.outputs().stream().noneMatch(Terms::hasCalls)
                || nodes.stream().allMatch(ViewReuse::ignoresOrder))
            && nodes.stream()
                .filter(node -> Rels.terms(node).stream().anyMatch(Terms::hasCalls))
                .allMatch(ViewReuse::asksTheSame);
    if (!asksTheSame) {
      return byRows ? AnswerReuse.SAME_IDENTITIES : AnswerReuse.NOT_PROVED;
    }
    return sites.stream().anyMatch(site -> site.isRandom() || site.agreement() != null)
            || RecallPlacement.find(query.rel()).isPresent()
            || nodes.stream()
                .anyMatch(
                    node ->
                        node instanceof Rel.Scan scan && scan.positions().contains(Scan.FIRST_FILE))
        ? AnswerReuse.SAME_IDENTITIES
        : AnswerReuse.ALWAYS;
  }

  /** Whether a node's calls get the same arguments in whatever order the rows come. */
  private static boolean asksTheSame(Rel asking) {
    return nodes(asking).stream().allMatch(node -> node == asking || ignoresOrder(node));
  }

  static List<Rel> nodes(Rel rel) {
    return SharedQueries.relations(rel).stream()
        .flatMap(each -> Rels.allNodes(each).stream())
        .toList();
  }

  private static boolean ignoresOrder(Rel node) {
    return switch (node) {
      case Rel.Scan _,
          Rel.Rows _,
          Rel.Filter _,
          Rel.Compute _,
          Rel.Join _,
          Rel.Generate _,
          Rel.Barrier _,
          Rel.Sort _,
          Rel.Shared _ ->
          true;
      case Rel.SetOperation set -> set.kind() == Rel.SetKind.UNION_ALL;
      default -> false;
    };
  }

  /**
   * Whether no view that reads a table, directly or through others, pays for a merge of its files.
   */
  public static boolean allowsMerging(CatalogView catalog, RelationEntry table) {
    return allows(catalog, table, new HashSet<>());
  }

  private static boolean allows(CatalogView catalog, RelationEntry source, Set<String> visited) {
    return !visited.add(source.key())
        || catalog.list(Keyspace.RELATIONS).stream()
            .filter(reader -> reader.dependsOn(source.qualifiedName()))
            .allMatch(
                reader ->
                    reader.materialized().stream()
                            .allMatch(
                                view ->
                                    view.reuse() != null && view.reuse() != AnswerReuse.NOT_PROVED)
                        && allows(catalog, reader, visited));
  }
}
