package dev.lanternfish.sql.bind;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.parse.StatementParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Calls of the functions that the catalog defines, which are computed or inlined here. */
final class CatalogCallBinder {
  private final Scope scope;
  private final Typing typing;

  CatalogCallBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
  }

  Optional<Term> bind(String name, List<Term> arguments) {
    BinderCatalog catalog = scope.environment().catalog();
    return catalog
        .shortcut(name, arguments)
        .or(() -> catalog.function(name, arguments.size()))
        .map(function -> call(name, function, arguments));
  }

  private Term call(String name, CatalogFunction function, List<Term> written) {
    List<Term> arguments = new ArrayList<>();
    for (int i = 0; i < written.size(); i++) {
      SqlType type = function.parameterTypes().get(i);
      if (!Casts.allowed(written.get(i).type(), type, CastContext.ASSIGNMENT)) {
        throw CallBinder.undefined(name, written);
      }
      arguments.add(typing.cast(written.get(i), type, CastContext.ASSIGNMENT));
    }
    return switch (function) {
      case CatalogFunction.Computed computed when typing.isDescribing() ->
          Terms.nullOf(computed.resultType());
      case CatalogFunction.Computed computed -> {
        List<@Nullable Object> values = new ArrayList<>();
        arguments.forEach(
            argument -> values.add(typing.constant(argument, "an argument of " + name)));
        Term value =
            scope
                .findings()
                .newFiles()
                .showingSession(
                    new Term.Literal(computed.resultType(), computed.body().apply(values)));
        // A grouping set may lack this call, which must then be told from an equal constant.
        yield scope.level().hasSeveralSets()
                && (scope.clause() == Clause.GROUP_BY || scope.clause().followsGrouping())
            ? Draws.numbered(value, Objects.hash(name, values))
            : value;
      }
      case CatalogFunction.Inlined inlined -> inline(name, inlined, arguments);
    };
  }

  private Term inline(String name, CatalogFunction.Inlined function, List<Term> arguments) {
    Scope body =
        scope.insideFunction(
            scope.environment().catalog().insideCatalogFunction(name), name, List.of(), arguments);
    Term value = body.bind(StatementParser.parseExpression(function.expression()));
    return typing.cast(value, function.resultType(), CastContext.EXPLICIT);
  }
}
