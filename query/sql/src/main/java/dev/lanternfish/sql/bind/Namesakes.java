package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.UserFunction;
import dev.lanternfish.sql.statement.FunctionDefinition;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;

/**
 * Decides between a built-in function and a user's of the same name, as a release that adds a
 * built-in can leave them. See journal/bugs/fixed/Z2561-built-in-replaces-a-function.md.
 */
final class Namesakes {
  private Namesakes() {}

  /** Fails unless a user's function may be given this name. */
  static void requireFree(String name, FunctionDefinition function, BinderCatalog catalog) {
    if (!Functions.isOfThePlanner(name)
        && CallBinder.isBuiltIn(
            new QualifiedName(null, name), function.parameters().size(), catalog)) {
      throw new SqlException(
          SqlState.DUPLICATE_FUNCTION, "there is a built-in function named " + name);
    }
  }

  /** The users' functions among which a call chooses. Empty if it means a built-in. */
  static List<UserFunction> meantBy(Expression.Call call, BinderCatalog catalog) {
    QualifiedName name = call.function();
    if (!CallBinder.isBuiltIn(name, call.arguments().size(), catalog)) {
      return catalog.userFunctions(name);
    }
    BinderCatalog.CallMeaning meaning = catalog.recordedMeaning(name);
    if (meaning == BinderCatalog.CallMeaning.BUILT_IN) {
      return List.of();
    }
    List<UserFunction> namesakes =
        catalog.userFunctions(name).stream()
            .filter(function -> takes(function.definition(), call))
            .filter(
                function ->
                    CallBinder.isBuiltIn(name, function.definition().parameters().size(), catalog))
            .toList();
    if (!namesakes.isEmpty()
        && meaning == BinderCatalog.CallMeaning.UNDECIDED
        && name.schema() == null
        && !Functions.isOfThePlanner(name.name())) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION,
          "%1$s is both built in and a user's function: write pg_catalog.%1$s or %2$s.%1$s, or rename the latter"
              .formatted(name.name(), namesakes.getFirst().signature().schema()));
    }
    return namesakes;
  }

  /** By the number and the names of the arguments. Their types are not known yet. */
  private static boolean takes(FunctionDefinition function, Expression.Call call) {
    int given = call.arguments().size() + call.named().size();
    return given <= function.parameters().size()
        && given >= function.parameters().stream().filter(each -> each.defaultSql() == null).count()
        && UserCallBinder.names(function).containsAll(call.named().keySet());
  }
}
