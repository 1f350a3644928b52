package dev.lanternfish.planner;

import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.explain.CallReport;
import dev.lanternfish.planner.explain.PlanText;
import dev.lanternfish.planner.explain.SiteEstimate;
import dev.lanternfish.planner.explain.StoredShares;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A plan, and what there is to say about it. */
public final class PlannedQuery {
  private final DistributedPlan plan;
  private final PlanText text;

  /** The tree that is printed, which is that of {@link #text} unless rows are hidden. */
  private Supplier<PlanText> shown;

  private final List<SiteEstimate> sites;

  /**
   * Better than {@link #sites}, since it reads samples, but too slow to make for every statement.
   */
  private final Function<StoredShares, CallReport> report;

  private final Function<ProxySite.LookUp, List<ProxySite>> proxySites;
  private final List<Query> logical;
  private final BiFunction<Phase, Query, PlannedQuery> parts;
  private final Estimator estimator;
  private final Supplier<Estimator> sampling;
  private final BiFunction<Phase, UnaryOperator<Rel>, PlannedQuery> resume;

  /** Whether {@link #report} may be shown, though rows are hidden. */
  private boolean pricesVisibleRows;

  /** Whether a cancel stopped {@link #prepareText}, which the record must then not finish. */
  private volatile boolean textWasGivenUp;

  PlannedQuery(
      DistributedPlan plan,
      PlanText text,
      List<SiteEstimate> sites,
      Function<StoredShares, CallReport> report,
      Function<ProxySite.LookUp, List<ProxySite>> proxySites,
      List<Query> logical,
      BiFunction<Phase, Query, PlannedQuery> parts,
      Estimator estimator,
      Supplier<Estimator> sampling,
      BiFunction<Phase, UnaryOperator<Rel>, PlannedQuery> resume) {
    this.logical = logical;
    this.parts = parts;
    this.estimator = estimator;
    this.sampling = sampling;
    this.proxySites = proxySites;
    this.resume = resume;
    this.plan = plan;
    this.text = text;
    this.shown = () -> text;
    this.sites = sites;
    this.report = report;
  }

  public DistributedPlan plan() {
    return plan;
  }

  public List<ProxySite> proxySites(ProxySite.LookUp lookUp) {
    boolean any = plan.callSites().stream().anyMatch(site -> site.agreement() != null);
    return any ? proxySites.apply(lookUp) : List.of();
  }

  /** The plan as it stood after a phase. */
  public Query after(Phase phase) {
    return logical.get(phase.ordinal());
  }

  /** Plans a query of its own, made of parts of the plan as it stood after a phase. */
  public PlannedQuery part(Phase after, Query query) {
    return parts.apply(after, query);
  }

  /** The one that the plan was made with. */
  Estimator estimator() {
    return estimator;
  }

  /** For a part of the plan. It reads samples of the tables. */
  Estimate sizeOf(Rel part) {
    return sampling.get().of(part);
  }

  /** Changes the plan as it stood after a phase, and runs the later phases on the result. */
  public PlannedQuery resume(Phase after, UnaryOperator<Rel> decision) {
    return resume.apply(after, decision);
  }

  /**
   * The same plan, which prints the tree of another, whatever is decided about it later. Its counts
   * do not fit that tree, so it shows none, even if its barriers were planned away.
   */
  PlannedQuery shownAs(Supplier<PlannedQuery> other) {
    var same =
        new PlannedQuery(
            plan,
            text.withoutRows(),
            sites,
            report,
            proxySites,
            logical,
            parts,
            estimator,
            sampling,
            resume.andThen(decided -> decided.shownAs(other)));
    same.shown = () -> other.get().text.withoutRows();
    return same;
  }

  /** Makes the tree that is printed, so that this can be done while the plan runs. */
  public void prepareText() {
    try {
      var _ = shown.get();
    } catch (RuntimeException e) {
      textWasGivenUp = true;
      throw e;
    }
  }

  /** False if a view hides rows from the user. */
  public boolean showsRows() {
    return text.showsRows();
  }

  /** The requests expected if no answer is stored, or 0 if that would tell of hidden rows. */
  public long estimatedCalls() {
    return text.showsRows() ? plan.estimatedCalls() : 0;
  }

  /** For each call site, if no answer is stored. It reads samples of the tables. */
  public List<SiteEstimate> estimates() {
    return report.apply(StoredShares.UNKNOWN).sites();
  }

  /**
   * @param storedShare says how much of a sample has its answers stored, if it can
   */
  public List<String> explain(StoredShares storedShare) {
    List<String> calls =
        text.showsRows() || sites.isEmpty() || pricesVisibleRows
            ? report.apply(storedShare).estimated()
            : List.of("Model calls are not estimated, for the same reason.");
    return Stream.concat(shown.get().lines(List.of()).stream(), calls.stream()).toList();
  }

  /** The same plan, with the estimates of another that makes some of its calls. */
  public PlannedQuery pricedAs(PlannedQuery part) {
    return withReport(part.report);
  }

  /**
   * As {@link #pricedAs}, for a plan that hides rows and another that reads only the visible ones.
   */
  PlannedQuery pricedAsVisible(PlannedQuery visible) {
    PlannedQuery priced = pricedAs(visible);
    priced.pricesVisibleRows = true;
    return priced;
  }

  /** The same plan, estimated for a share of its rows that has all those without stored answers. */
  public PlannedQuery pricedForShare(double share) {
    return withReport(report.andThen(whole -> whole.forShare(Math.min(1, share))));
  }

  /**
   * @param missing by a site's id, how many of its calls have no stored answer
   */
  public PlannedQuery withUnstoredCalls(Map<Integer, Double> missing) {
    return missing.isEmpty()
        ? this
        : withReport(_ -> report.apply(new StoredShares.Counted(missing)));
  }

  /** As {@link #pricedForShare}, for so many groups of its last aggregate. */
  public PlannedQuery pricedForGroups(long groups) {
    Rel aggregate =
        SharedQueries.nodes(logical.getLast().rel()).stream()
            .filter(Rel.Aggregate.class::isInstance)
            .max(Comparator.comparingInt(node -> SharedQueries.nodes(node).size()))
            .orElse(null);
    return aggregate == null
        ? this
        : pricedForShare(groups / Math.max(1, sampling.get().of(aggregate).rows()));
  }

  private PlannedQuery withReport(Function<StoredShares, CallReport> other) {
    var same =
        new PlannedQuery(
            plan, text, sites, other, proxySites, logical, parts, estimator, sampling, resume);
    same.shown = shown;
    return same;
  }

  /**
   * Takes the rows that each node has put out by fragment, and then by position among its root's
   * descendants. It reads no sample, since every statement's record holds these lines.
   */
  public List<String> explainAnalyze(
      List<List<Long>> rowsByNode, Map<Integer, CallStats> callsBySite, CallStats samples) {
    List<String> tree = textWasGivenUp ? List.of() : shown.get().lines(rowsByNode);
    return Stream.concat(
            tree.stream(),
            new CallReport(sites, Map.of(), List.of())
                .measured(callsBySite, samples, text.showsRows()).stream())
        .toList();
  }
}
