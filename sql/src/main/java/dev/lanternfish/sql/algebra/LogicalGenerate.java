package dev.lanternfish.sql.algebra;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Generate;
import java.util.List;
import org.apache.calcite.plan.Convention;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.SingleRel;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;

/**
 * Joins each row with the rows of set-returning functions, as {@link Generate} does. A function in
 * FROM is this node over the relations to its left, or over one empty row, so it needs no
 * correlation. Arguments are columns of the input, where a Project has computed them.
 */
public final class LogicalGenerate extends SingleRel {
  public record Call(String function, List<Integer> arguments, List<SqlType> types) {}

  private final List<Call> calls;
  private final boolean ordinality;
  private final boolean outer;

  public LogicalGenerate(RelNode input, List<Call> calls, boolean ordinality, boolean outer) {
    super(input.getCluster(), input.getCluster().traitSetOf(Convention.NONE), input);
    this.calls = calls;
    this.ordinality = ordinality;
    this.outer = outer;
  }

  public List<Call> calls() {
    return calls;
  }

  public boolean ordinality() {
    return ordinality;
  }

  public boolean outer() {
    return outer;
  }

  @Override
  public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
    return new LogicalGenerate(sole(inputs), calls, ordinality, outer);
  }

  @Override
  protected RelDataType deriveRowType() {
    RelDataTypeFactory.Builder row = RelTypes.FACTORY.builder();
    row.addAll(input.getRowType().getFieldList());
    for (Call call : calls) {
      call.types().forEach(type -> row.add(call.function(), RelTypes.toRel(type)));
    }
    if (ordinality) {
      row.add("ordinality", RelTypes.toRel(SqlType.BIGINT));
    }
    return row.uniquify().build();
  }

  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return super.explainTerms(writer)
        .item("calls", calls)
        .item("ordinality", ordinality)
        .item("outer", outer);
  }
}
