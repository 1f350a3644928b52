package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.bind.Binder;
import dev.lanternfish.sql.statement.DataStatement;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a query needs, going by the catalog as it was last read. It is found by a trial binding,
 * which changes nothing in the session. It may be out of date, so it allows nothing.
 *
 * @param usesCatalog false only if no commit could change the query's meaning or its right to run
 */
public record QueryPreview(boolean usesCatalog, Set<RequiredPrivilege> needs) {
  /** A longer query could take more time to bind twice than the store takes to answer. */
  private static final int MAX_LENGTH = 4000;

  private static final QueryPreview UNKNOWN = new QueryPreview(true, Set.of());

  public static QueryPreview of(
      StatementScope statement,
      DataStatement.Query query,
      BiConsumer<Binder, DataStatement.Query> bind) {
    if (query.sql().length() > MAX_LENGTH) {
      return UNKNOWN;
    }
    Services services = statement.services();
    try (SqlTransaction work = services.begin(services.catalog()::cached)) {
      var caller = new TrialCaller(statement.caller(), work);
      var trial = new TrackedStatement(statement.login(), "");
      var scope = new StatementScope(services, caller, trial, statement.parameters());
      var effects = new BindingEffects();
      var binder =
          new Binder(
              new StatementCatalog(scope, effects),
              scope.context(),
              statement.tracked()::cancellation);
      // The context has looked up the user's resource group, which does not affect the result.
      caller.usedCatalog = false;
      bind.accept(binder, query);
      return new QueryPreview(
          caller.usedCatalog || effects.hasActions(), Set.copyOf(trial.needs()));
    } catch (SqlException _) {
      // If the error is real, the statement's own binding gives it.
      return UNKNOWN;
    }
  }

  public boolean callsModels() {
    return needs.stream().anyMatch(RequiredPrivilege.OnModel.class::isInstance);
  }

  private static final class TrialCaller implements Caller {
    private final Caller session;
    private final SqlTransaction work;
    private final ResolvedNameLog meanings = new ResolvedNameLog();
    boolean usedCatalog;

    TrialCaller(Caller session, SqlTransaction work) {
      this.session = session;
      this.work = work;
    }

    @Override
    public SqlTransaction work() {
      usedCatalog = true;
      return work;
    }

    @Override
    public CatalogView definitions() {
      return work().catalog();
    }

    /** Files and other systems must not be reached on privileges that may have been revoked. */
    @Override
    public Map<String, ScanSource> pinnedFiles() {
      throw SqlException.unsupported("reading files in a trial binding");
    }

    @Override
    public String loginName() {
      return session.loginName();
    }

    @Override
    public String role() {
      return session.role();
    }

    @Override
    public int processId() {
      return session.processId();
    }

    @Override
    public Settings settings() {
      return session.settings();
    }

    @Override
    public void set(Setting setting, @Nullable String value, boolean local) {}

    @Override
    public Instant now() {
      return Instant.now();
    }

    @Override
    public ResolvedNameLog meanings() {
      return meanings;
    }

    @Override
    public void requireCommitted(String action) {}

    @Override
    public void notice(Notice notice) {}

    @Override
    public boolean isFresh() {
      return true;
    }
  }
}
