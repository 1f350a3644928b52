package dev.lanternfish.engine.query;

import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.engine.proxy.Passes;
import dev.lanternfish.engine.proxy.ProxyStore;
import dev.lanternfish.engine.proxy.StatementProxies;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.PlannedQuery;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a plan whose calls may have learned proxies, between the passes that those need. */
record ProxiedQueries(StatementScope scope, Executions executions) implements Passes {
  /** The stream fails at its end if an audit refutes a proxy. */
  RowStream stream(PlannedQuery plan, Map<String, Iterator<Page>> inputs) {
    return stream(plan, inputs, proxies(scope::remark));
  }

  /** All the pages. If an audit refutes a proxy, it runs the plan again without any. */
  List<Page> collect(PlannedQuery plan, Map<String, Iterator<Page>> inputs) {
    StatementProxies proxies = proxies(scope::remark);
    List<Page> pages = new ArrayList<>();
    try {
      stream(plan, inputs, proxies).forEach(pages::add);
    } catch (StatementProxies.Refuted refuted) {
      scope.remark(refuted.getMessage() + "; starting again without it");
      pages.clear();
      executions.start(plan, inputs, proxies.purpose()).forEach(pages::add);
    }
    return pages;
  }

  List<String> explain(PlannedQuery plan) {
    List<String> lines = new ArrayList<>();
    proxies(lines::add).explain(plan);
    return lines;
  }

  private RowStream stream(
      PlannedQuery plan, Map<String, Iterator<Page>> inputs, StatementProxies proxies) {
    PlannedQuery prepared = proxies.prepare(plan);
    RowStream rows = executions.start(prepared, inputs, proxies.purpose());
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

  @Override
  public PlannedQuery plan(Query query) {
    return executions.plan(query, null, Long.MAX_VALUE);
  }

  @Override
  public void run(
      PlannedQuery plan, Map<String, Iterator<Page>> inputs, Purpose purpose, Consumer<Page> rows) {
    executions.start(plan, inputs, purpose).forEach(rows);
  }

  @Override
  public void checkNotCancelled() {
    scope.tracked().checkNotCancelled();
  }

  @Override
  public ModelSettings.Cache cache() {
    return scope.caller().settings().models().cache();
  }

  @Override
  public byte[] once(String name, Supplier<byte[]> make) {
    return scope.caller().once(name, make);
  }

  private StatementProxies proxies(Consumer<String> remarks) {
    return new StatementProxies(
        new ProxyStore(scope.services().storage().store()),
        this,
        () -> scope.user() + "/" + scope.caller().principal().id(),
        scope.caller().now(),
        scope.caller().settings().timeZone(),
        remarks);
  }
}
