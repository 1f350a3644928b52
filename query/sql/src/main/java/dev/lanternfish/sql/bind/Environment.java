package dev.lanternfish.sql.bind;

import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.sql.BinderCatalog;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What names other than columns mean at some place in a statement.
 *
 * @param stored whether this is the text of a view, a default or a function
 */
record Environment(
    BinderCatalog catalog,
    Typing typing,
    Findings findings,
    Parameters parameters,
    Map<String, Supplier<Output>> commonTables,
    boolean stored) {

  static Environment start(BinderCatalog catalog, StatementContext context, Parameters parameters) {
    Findings findings = new Findings();
    Typing typing = new Typing(context, parameters, findings, catalog::noteEvaluated);
    return new Environment(catalog, typing, findings, parameters, Map.of(), false);
  }

  Environment with(String name, Supplier<Output> table) {
    Map<String, Supplier<Output>> tables = new HashMap<>(commonTables);
    tables.put(name, table);
    return new Environment(catalog, typing, findings, parameters, tables, stored);
  }

  Environment with(Parameters others) {
    return new Environment(catalog, typing, findings, others, commonTables, stored);
  }

  /** Stored text sees nothing of the statement that uses it. */
  Environment forStoredText(BinderCatalog itsCatalog, Parameters itsParameters) {
    return new Environment(itsCatalog, typing, findings, itsParameters, Map.of(), true);
  }
}
