/**
 * Our types, values and functions in Calcite's relational algebra. The binder builds these nodes,
 * unsimplified, and field names in them mean nothing:
 *
 * <ul>
 *   <li>LogicalTableScan of a {@link dev.lanternfish.sql.algebra.SourceTable}.
 *   <li>{@link dev.lanternfish.sql.algebra.LogicalRows} for VALUES, and with one row for a query
 *       without FROM.
 *   <li>LogicalProject, LogicalFilter and LogicalJoin (inner, left, right, full).
 *   <li>LogicalCorrelate (inner, left) for a LATERAL subquery.
 *   <li>LogicalAggregate, whose keys are its input's first columns. It may have grouping sets, all
 *       different, and calls of Calcite's GROUPING. An ordered-set call has the arguments that
 *       {@link dev.lanternfish.plan.AggregateCall} describes.
 *   <li>LogicalSort, with explicit null directions, and bigint literals for offset and fetch.
 *   <li>LogicalUnion, LogicalIntersect and LogicalMinus, over inputs of equal types.
 *   <li>{@link dev.lanternfish.sql.algebra.LogicalGenerate}.
 * </ul>
 *
 * <p>Expressions use Calcite's AND, OR, NOT, CASE, IS NULL, IS DISTINCT FROM and comparisons, and
 * otherwise {@link dev.lanternfish.sql.algebra.ScalarOperator}s. A comparison is Calcite's only if
 * both sides are of one kind, so such an equality can be a join key.
 *
 * <p>A RexSubQuery is SCALAR_QUERY, EXISTS, IN or SOME, the last two with operands of the query's
 * column types. ALL is NOT SOME, and ARRAY(query) is a scalar query over {@code array_agg}. An
 * outer column is a RexFieldAccess of a RexCorrelVariable, whose row is the input of the Project,
 * Filter, Join or Correlate that lists its id in {@code getVariablesSet()}.
 *
 * <p>A RexOver is always a whole expression of a Project. Its frame offsets are expressions with
 * the meaning that {@link dev.lanternfish.plan.Window.Bound} gives them, and GROUPS frames are
 * marked by {@link dev.lanternfish.sql.algebra.AggregateOperator#groups()}. DISTINCT ON is a filter
 * on {@code row_number}. {@code ai_agg} is a model call over {@code array_agg}, and {@code
 * ai_similarity} is {@code cosine_similarity} of two embeddings.
 */
package dev.lanternfish.sql.algebra;
