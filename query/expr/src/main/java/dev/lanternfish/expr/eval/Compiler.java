package dev.lanternfish.expr.eval;

import com.google.common.base.Suppliers;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Resolved;
import dev.lanternfish.expr.function.Signature;
import dev.lanternfish.expr.library.ArrayFunctions;
import dev.lanternfish.expr.library.Builtins;
import dev.lanternfish.expr.library.CastKernels;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.expr.vector.ConstantVector;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Turns expressions into nodes. Equal expressions share a node, and so are computed once for a
 * batch.
 */
public final class Compiler {
  /** Bounds the nodes that keep a vector, and so the memory of an expression of any size. */
  private static final int MAX_REMEMBERING = 128;

  private final StatementContext context;
  private final boolean usesDictionaries;
  private final Map<Expr, Shared> shared = new HashMap<>();
  private int remembered;

  /** A node that keeps its result for the batch, once it is known to have a second user. */
  private static final class Shared implements Node {
    final Node node;
    boolean remembered;

    Shared(Node node) {
      this.node = node;
    }

    @Override
    public Vector evaluate(Rows rows) {
      return remembered ? rows.once(node) : node.evaluate(rows);
    }

    @Override
    public Selection filter(Rows rows) {
      return remembered ? Node.super.filter(rows) : node.filter(rows);
    }
  }

  public Compiler(StatementContext context) {
    this(context, true);
  }

  private Compiler(StatementContext context, boolean usesDictionaries) {
    this.context = context;
    this.usesDictionaries = usesDictionaries;
  }

  public Node compile(Expr expr) {
    Shared known = shared.get(expr);
    if (known != null) {
      if (!known.remembered && remembered < MAX_REMEMBERING) {
        known.remembered = true;
        remembered++;
      }
      return known;
    }
    Node node = build(expr);
    if (expr instanceof Expr.Constant || Functions.isVolatile(expr)) {
      return node;
    }
    Shared first = new Shared(expr instanceof Expr.ColumnRef ? node : overDictionary(expr, node));
    shared.put(expr, first);
    return first;
  }

  private Node overDictionary(Expr expr, Node node) {
    Set<Expr.ColumnRef> columns = new HashSet<>();
    collectColumns(expr, columns);
    if (!usesDictionaries || columns.size() != 1 || remembered >= MAX_REMEMBERING) {
      return node;
    }
    remembered++;
    return new DictionaryNode(
        columns.iterator().next().index(),
        node,
        Suppliers.memoize(() -> new Compiler(context, false).compile(expr)));
  }

  private static void collectColumns(Expr expr, Set<Expr.ColumnRef> columns) {
    if (expr instanceof Expr.ColumnRef column) {
      columns.add(column);
    }
    expr.arguments().forEach(argument -> collectColumns(argument, columns));
  }

  private Node build(Expr expr) {
    return switch (expr) {
      case Expr.ColumnRef column -> rows -> Vector.of(column.type(), rows.column(column.index()));
      case Expr.Constant constant -> {
        ConstantVector vector = new ConstantVector(constant.type(), constant.value(), 1);
        yield rows -> vector.resize(rows.size());
      }
      case Expr.Call call -> call(call);
      case Expr.Special special -> special(special);
    };
  }

  private Node call(Expr.Call call) {
    Resolved resolved =
        Builtins.LIBRARY.resolve(call.function(), Functions.types(call.arguments()));
    Signature signature = resolved.signature();
    List<Node> arguments = new ArrayList<>();
    for (Expr argument : call.arguments()) {
      arguments.add(
          compile(
              Casts.coerce(
                  argument, signature.parameters().get(arguments.size()), CastContext.IMPLICIT)));
    }
    return new CallNode(
        resolved.as(Kernel.class), signature.strict(), arguments, call.type(), context);
  }

  private Node special(Expr.Special special) {
    List<Expr> operands = special.arguments();
    SqlType type = special.type();
    return switch (special.form()) {
      case AND -> new LogicNode(0, compileAll(operands));
      case OR -> new LogicNode(1, compileAll(operands));
      case NOT -> kernel(Predicates::not, false, special);
      case IS_NULL -> kernel(Predicates::isNull, false, special);
      case IS_DISTINCT_FROM -> kernel(Predicates::isDistinct, false, special);
      case CASE -> new CaseNode(type, compileAll(operands));
      case COALESCE -> new CoalesceNode(type, compileAll(operands));
      case IN -> in(operands.getFirst(), operands.subList(1, operands.size()));
      case CAST, ASSIGN -> cast(special);
      case TRY -> new TryNode(type, compile(operands.getFirst()));
      case ARRAY -> kernel(Kernel.byRow(ArrayFunctions::construct), false, special);
    };
  }

  private Node cast(Expr.Special cast) {
    SqlType from = cast.arguments().getFirst().type();
    if (CastKernels.keepsBytes(from, cast.type())) {
      return kernel(batch -> Vector.of(cast.type(), batch.argument(0).toBlock()), false, cast);
    }
    return kernel(CastKernels.of(from, cast.type(), cast.form() == Expr.Form.CAST), true, cast);
  }

  private Node in(Expr value, List<Expr> candidates) {
    if (candidates.stream().allMatch(Expr.Constant.class::isInstance)) {
      Kernel member =
          new Membership(
              value.type(),
              candidates.stream()
                  .map(Expr.Constant.class::cast)
                  .map(Expr.Constant::value)
                  .toList());
      return new CallNode(member, true, List.of(compile(value)), SqlType.BOOLEAN, context);
    }
    if (Functions.isVolatile(value)) {
      return compile(
          Functions.call(
              "= any",
              List.of(
                  value,
                  new Expr.Special(
                      Expr.Form.ARRAY, candidates, SqlType.arrayOf(value.type().unbounded())))));
    }
    return new LogicNode(
        1,
        candidates.stream()
            .map(candidate -> compile(Functions.call("=", List.of(value, candidate))))
            .toList());
  }

  private Node kernel(Kernel kernel, boolean strict, Expr expr) {
    return new CallNode(kernel, strict, compileAll(expr.arguments()), expr.type(), context);
  }

  private List<Node> compileAll(List<Expr> expressions) {
    return expressions.stream().map(this::compile).toList();
  }
}
