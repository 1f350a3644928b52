package dev.lanternfish.sql.bind;

import dev.lanternfish.expr.library.SearchFunctions;
import dev.lanternfish.expr.search.Language;
import dev.lanternfish.expr.search.TextQuery;
import dev.lanternfish.plan.logical.Term;
import java.util.List;

/** Calls that search by words. A bad constant fails them before any row is read. */
record SearchBinder(Typing typing) {
  static boolean isSearch(String name) {
    return name.equals(SearchFunctions.SEARCH) || name.equals(SearchFunctions.SCORE);
  }

  Term bind(String name, List<Term> given) {
    List<Term> arguments =
        given.size() == 2
            ? Terms.concat(given, List.of(Terms.text(Language.SIMPLE.sqlName())))
            : given;
    Term call = typing.call(name, arguments.toArray(Term[]::new));
    if (arguments.get(2) instanceof Term.Literal(_, String language)) {
      var _ =
          TextQuery.parse(
              arguments.get(1) instanceof Term.Literal(_, String query) ? query : "", language);
    }
    return call;
  }
}
