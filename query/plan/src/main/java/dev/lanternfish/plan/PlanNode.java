package dev.lanternfish.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One step of a {@link Fragment}. Columns are positions: an expression or a column number in a node
 * refers to its input's row, unless the node says otherwise. A row may have no columns at all.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface PlanNode
    permits Concatenation,
        Join,
        Recursion,
        RemoteSource,
        RoundSource,
        Scan,
        ValueRows,
        PlanNode.Unary {
  /** A node with one input. */
  sealed interface Unary extends PlanNode
      permits Aggregate,
          FirstMatch,
          Generate,
          GroupGate,
          GroupingSets,
          ModelCall,
          Project,
          RowIds,
          TableWrite,
          TrialNode,
          Window,
          SameColumns {
    PlanNode input();

    @Override
    default List<PlanNode> inputs() {
      return List.of(input());
    }
  }

  /** A node that only drops or reorders rows. */
  sealed interface SameColumns extends Unary permits Cutoff, Filter, FirstRows, Limit, Sort, TopK {
    @Override
    default List<SqlType> types() {
      return input().types();
    }
  }

  /** The types of the columns that this node puts out. */
  List<SqlType> types();

  List<PlanNode> inputs();

  /** Whether its rows come, in one driver, from a node that a LIMIT above paces. */
  default boolean isPaced() {
    return switch (this) {
      case FirstMatch match -> match.pace() != Pace.NONE;
      case FirstRows first -> first.pace() != Pace.NONE;
      case KeepCandidates kept -> kept.pace() != Pace.NONE;
      case TrialNode _ -> true;
      case Limit limit -> limit.passesDemand();
      case ModelCall call -> call.pace() != Pace.NONE || call.input().isPaced();
      case Filter _, Project _, RowIds _, Generate _, Join _, Sort _, Aggregate _, Window _ ->
          inputs().getFirst().isPaced();
      default -> false;
    };
  }

  /** The first calls that its rows have passed, leaving out the build sides of joins. */
  default Optional<ModelCall> firstCall() {
    return inputs().stream()
        .findFirst()
        .flatMap(PlanNode::firstCall)
        .or(() -> this instanceof ModelCall call ? Optional.of(call) : Optional.empty());
  }

  /** This node and all below it in the same fragment, parents first. */
  default Stream<PlanNode> descendants() {
    return Stream.concat(Stream.of(this), inputs().stream().flatMap(PlanNode::descendants));
  }
}
