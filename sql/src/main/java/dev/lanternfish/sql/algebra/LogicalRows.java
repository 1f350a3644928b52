package dev.lanternfish.sql.algebra;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import org.apache.calcite.plan.Convention;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.metadata.RelMetadataQuery;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;

/** Rows of constants. LogicalValues cannot hold values of opaque types. */
public final class LogicalRows extends AbstractRelNode {
  private final List<SqlType> types;
  private final List<List<Expr.Constant>> rows;

  public LogicalRows(RelOptCluster cluster, List<SqlType> types, List<List<Expr.Constant>> rows) {
    super(cluster, cluster.traitSetOf(Convention.NONE));
    this.types = types;
    this.rows = rows;
  }

  public List<List<Expr.Constant>> rows() {
    return rows;
  }

  @Override
  public double estimateRowCount(RelMetadataQuery metadata) {
    return rows.size();
  }

  @Override
  protected RelDataType deriveRowType() {
    RelDataTypeFactory.Builder row = RelTypes.FACTORY.builder();
    types.forEach(type -> row.add("c" + row.getFieldCount(), RelTypes.toRel(type)));
    return row.build();
  }

  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return super.explainTerms(writer).item("types", types).item("rows", rows);
  }
}
