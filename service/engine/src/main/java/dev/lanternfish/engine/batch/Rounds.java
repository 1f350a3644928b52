package dev.lanternfish.engine.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.Cutoff;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.FirstMatch;
import dev.lanternfish.plan.FirstRows;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Generate;
import dev.lanternfish.plan.GroupGate;
import dev.lanternfish.plan.GroupingSets;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.Recursion;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.RowIds;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.TopK;
import dev.lanternfish.plan.ValueRows;
import dev.lanternfish.plan.Window;
import dev.lanternfish.scheduler.piece.PieceLineage;
import dev.lanternfish.scheduler.piece.StageKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sorts a plan's calls into rounds of batches. A step of a {@link ModelCall} is one round later
 * than any step that its rows have passed, since their answers decide what it is asked.
 */
public final class Rounds {
  /**
   * @param key is the same in each run of a job that has the same plan
   * @param surveys plans that end at the round's steps, and give rows without columns
   * @param routes by the ids of the call sites that go in its batches
   * @param calls the node that each survey ends in
   */
  public record Round(
      String key,
      List<DistributedPlan> surveys,
      List<ModelCall> calls,
      Map<Integer, Route> routes) {
    /** By call site, as seen by those routes. */
    public Map<Integer, Model> models() {
      Map<Integer, Model> models = new TreeMap<>();
      routes.forEach(
          (site, route) ->
              models.put(site, surveys.getFirst().callSites().get(site).model().via(route)));
      return models;
    }
  }

  /** The first so many steps of a node. */
  private record Cut(Fragment fragment, ModelCall node, int steps) {}

  private final DistributedPlan plan;
  private final Map<Integer, Route> routes = new HashMap<>();
  private final List<List<Cut>> cutsByRound = new ArrayList<>();

  /** By fragment, how many rounds its rows take. */
  private final List<Integer> roundsOf = new ArrayList<>();

  private Rounds(DistributedPlan plan) {
    this.plan = plan;
    plan.callSites()
        .forEach(
            site ->
                BatchRoutes.of(site.model()).stream()
                    .findFirst()
                    .ifPresent(route -> routes.put(site.id(), route)));
    plan.fragments().forEach(fragment -> roundsOf.add(visit(fragment, fragment.root())));
  }

  /** They hold only if the plan has no {@link #obstacle}. */
  public static List<Round> of(DistributedPlan plan) {
    var rounds = new Rounds(plan);
    return rounds.cutsByRound.stream().map(rounds::round).toList();
  }

  /** Why the plan's calls cannot be known in advance, if they cannot. */
  public static Optional<String> obstacle(DistributedPlan plan) {
    if (mayStopEarly(plan)) {
      return Optional.of("a LIMIT or an EXISTS may stop them");
    } else if (plan.callSites().stream().anyMatch(site -> !site.model().reuseAnswers())) {
      return Optional.of("a model gives each row an answer of its own");
    } else if (plan.callSites().stream()
        .anyMatch(site -> site.function() == ModelFunction.AGGREGATE)) {
      return Optional.of("ai_agg asks about its own answers");
    } else if (plan.callSites().stream().anyMatch(CallSite::attachments)) {
      return Optional.of("batches take no attachments");
    } else if (nodes(plan)
        .anyMatch(
            node ->
                node instanceof Recursion || (node instanceof ModelCall && !repeats(plan, node)))) {
      return Optional.of("their rows may differ each time that they are read");
    }
    return Optional.empty();
  }

  public static boolean mayStopEarly(DistributedPlan plan) {
    return !plan.limitedSites().isEmpty()
        || nodes(plan)
            .anyMatch(
                node ->
                    node.isPaced()
                        || (isEarlyStop(node)
                            && below(plan, node).anyMatch(ModelCall.class::isInstance)));
  }

  private static boolean isEarlyStop(PlanNode node) {
    return switch (node) {
      case Limit _, Cutoff _, FirstMatch _, FirstRows _, GroupGate _ -> true;
      default -> false;
    };
  }

  private static boolean repeats(DistributedPlan plan, PlanNode top) {
    return below(plan, top)
        .allMatch(
            node ->
                switch (node) {
                  case Scan scan -> !(scan.source() instanceof ScanSource.Coordinator);
                  case Filter _, Project _, Join _, ValueRows _, ModelCall _ ->
                      PieceLineage.repeats(node);
                  case RemoteSource _,
                      Aggregate _,
                      GroupingSets _,
                      Generate _,
                      RowIds _,
                      Sort _,
                      TopK _,
                      Window _ ->
                      true;
                  default -> false;
                });
  }

  private static Stream<PlanNode> nodes(DistributedPlan plan) {
    return plan.fragments().stream().flatMap(fragment -> fragment.root().descendants());
  }

  /** The node and all that feeds it, in any fragment. */
  static Stream<PlanNode> below(DistributedPlan plan, PlanNode top) {
    return Stream.concat(
            Stream.of(top),
            feeding(plan, top).stream().mapToObj(id -> plan.fragments().get(id).root()))
        .flatMap(PlanNode::descendants);
  }

  private static BitSet feeding(DistributedPlan plan, PlanNode top) {
    BitSet fragments = new BitSet();
    Consumer<PlanNode> addSources =
        root ->
            root.descendants()
                .forEach(
                    node -> {
                      if (node instanceof RemoteSource source) {
                        source.fragments().forEach(fragments::set);
                      }
                    });
    addSources.accept(top);
    for (int id = fragments.length() - 1; id >= 0; id = fragments.previousSetBit(id - 1)) {
      addSources.accept(plan.fragments().get(id).root());
    }
    return fragments;
  }

  /** Returns how many rounds the node's rows take. */
  private int visit(Fragment fragment, PlanNode node) {
    int rounds =
        node instanceof RemoteSource source
            ? source.fragments().stream().mapToInt(roundsOf::get).max().orElse(0)
            : 0;
    for (PlanNode input : node.inputs()) {
      rounds = Math.max(rounds, visit(fragment, input));
    }
    if (node instanceof ModelCall call) {
      for (int steps = 1; steps <= call.steps().size(); steps++) {
        var cut = new Cut(fragment, call, steps);
        if (sites(cut).anyMatch(routes::containsKey)) {
          if (cutsByRound.size() == rounds) {
            cutsByRound.add(new ArrayList<>());
          }
          cutsByRound.get(rounds++).add(cut);
        }
      }
    }
    return rounds;
  }

  private static Stream<Integer> sites(Cut cut) {
    return cut.node.steps().get(cut.steps - 1).asks().stream().map(ask -> ask.site().id());
  }

  private Round round(List<Cut> cuts) {
    List<DistributedPlan> surveys = cuts.stream().map(this::survey).toList();
    Hasher key = Hashing.murmur3_128().newHasher();
    surveys.forEach(
        survey ->
            survey
                .fragments()
                .forEach(fragment -> key.putString(StageKey.of(fragment, List.of(), 0), UTF_8)));
    Set<Integer> sites = cuts.stream().flatMap(Rounds::sites).collect(Collectors.toSet());
    return new Round(
        key.hash().toString(),
        surveys,
        cuts.stream().map(Cut::node).toList(),
        Map.copyOf(Maps.filterKeys(routes, sites::contains)));
  }

  private DistributedPlan survey(Cut cut) {
    // The last step's condition would see NULL for each call that is set aside.
    List<ModelCall.Step> steps = new ArrayList<>(cut.node.steps().subList(0, cut.steps));
    steps.add(new ModelCall.Step(steps.removeLast().asks(), null));
    var calls = new ModelCall(cut.node.input(), steps, List.of(), false, Limit.ALL, Pace.NONE);
    return endingAt(
        plan, cut.fragment, calls, cut.fragment.placement() == Fragment.Placement.WORKERS);
  }

  /**
   * The plan up to a new root of one fragment, which has no columns. A fragment's id is its
   * position, so those that are not needed stay, without rows.
   */
  static DistributedPlan endingAt(
      DistributedPlan plan, Fragment fragment, PlanNode root, boolean parallel) {
    BitSet needed = feeding(plan, root);
    int last = fragment.id();
    List<Fragment> fragments = new ArrayList<>();
    for (int id = 0; id < last; id++) {
      fragments.add(
          needed.get(id)
              ? plan.fragments().get(id)
              : new Fragment(
                  id,
                  new ValueRows(List.of(), List.of()),
                  Fragment.Placement.SINGLE,
                  Partitioning.GATHER));
    }

    fragments.add(
        new Fragment(
            last,
            root,
            parallel ? Fragment.Placement.WORKERS : Fragment.Placement.SINGLE,
            Partitioning.GATHER));
    List<Integer> unread =
        IntStream.rangeClosed(0, last).filter(id -> !needed.get(id)).boxed().toList();
    fragments.add(
        new Fragment(
            last + 1,
            new RemoteSource(unread, List.of(), List.of()),
            Fragment.Placement.COORDINATOR,
            Partitioning.GATHER));
    return new DistributedPlan(
        fragments,
        plan.callSites(),
        Set.of(),
        plan.estimatedCalls(),
        plan.estimatedCallsBySite(),
        plan.estimatedInputs());
  }
}
