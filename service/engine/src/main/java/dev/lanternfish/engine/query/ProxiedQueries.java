package dev.lanternfish.engine.query;

import dev.lanternfish.engine.proxy.Passes;
import dev.lanternfish.engine.proxy.ProxyStore;
import dev.lanternfish.engine.proxy.StatementProxies;
import dev.lanternfish.planner.PlannedQuery;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a plan whose calls may have learned proxies, between the passes that those need. */
record ProxiedQueries(Scope scope, Passes passes) {
  RowStream start(PlannedQuery plan, Function<PlannedQuery, RowStream> start) {
    if (plan.proxySites().isEmpty()) {
      return start.apply(plan);
    }
    StatementProxies proxies = proxies(scope::remark);
    RowStream rows = start.apply(proxies.prepare(plan));
    return new RowStream() {
      @Override
      public @Nullable Page next() {
        Page page = rows.next();
        if (page == null) {
          proxies.audit();
        }
        return page;
      }

      @Override
      public void want(long totalRows) {
        rows.want(totalRows);
      }
    };
  }

  List<String> explain(PlannedQuery plan) {
    List<String> lines = new ArrayList<>(plan.explain());
    proxies(lines::add).explain(plan);
    return lines;
  }

  private StatementProxies proxies(Consumer<String> remarks) {
    return new StatementProxies(
        new ProxyStore(scope.services().storage().store()),
        passes,
        scope.user() + "/" + scope.principal().id(),
        scope.activity()::checkNotCancelled,
        remarks);
  }
}
