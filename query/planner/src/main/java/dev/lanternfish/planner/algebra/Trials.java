package dev.lanternfish.planner.algebra;

import com.google.common.collect.Iterables;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the nodes of a chain of {@link Rel.OfTrials trials} that belong together. */
public final class Trials {
  private Trials() {}

  /** The id of the innermost trial that these rows are in, if they are in one. */
  public static Optional<Variable> around(Rel rows) {
    Set<Term> closed = new HashSet<>();
    for (Rel node : stream(rows)) {
      switch (node) {
        case Rel.KeepCandidates _ -> {
          return Optional.empty();
        }
        case Rel.SumUpPartners sums -> closed.add(sums.trial());
        case Rel.TryPartners tried when !closed.contains(tried.trial()) -> {
          return Optional.of(tried.trial());
        }
        case Rel.TryCandidates tried -> {
          return Optional.of(tried.trial());
        }
        default -> {}
      }
    }
    return Optional.empty();
  }

  /** From this node down to the one that opens its trials. */
  public static List<Rel> chain(Rel.KeepCandidates kept) {
    List<Rel> nodes = stream(kept);
    return nodes.subList(0, Iterables.indexOf(nodes, Rel.TryCandidates.class::isInstance) + 1);
  }

  /** The rows whose partners it sums up. */
  public static Rel owners(Rel.SumUpPartners sums) {
    Rel node = sums;
    while (!(node instanceof Rel.TryPartners tried && tried.trial().equals(sums.trial()))) {
      node = Rels.inputs(node).getFirst();
    }
    return tried.input();
  }

  public static Rel candidates(Rel.KeepCandidates kept) {
    return Rels.inputs(chain(kept).getLast()).getFirst();
  }

  /** The same trials, of other candidates and paced by a LIMIT. */
  public static Rel paced(Rel.KeepCandidates kept, Rel candidates) {
    List<Rel> chain = chain(kept);
    Rel rows = candidates;
    for (Rel node : chain.subList(1, chain.size()).reversed()) {
      rows =
          node instanceof Rel.Join join
              ? Rels.rejoin(join, rows, join.right())
              : Rels.withInput(node, rows);
    }
    return new Rel.KeepCandidates(rows, kept.trial(), kept.test(), Pace.AHEAD);
  }

  private static List<Rel> stream(Rel top) {
    List<Rel> nodes = new ArrayList<>(List.of(top));
    while (nodes.getLast() instanceof Rel.Unary || nodes.getLast() instanceof Rel.Join) {
      nodes.add(Rels.inputs(nodes.getLast()).getFirst());
    }
    return nodes;
  }
}
