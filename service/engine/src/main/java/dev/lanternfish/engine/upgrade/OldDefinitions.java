package dev.lanternfish.engine.upgrade;

import com.google.common.base.Utf8;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.query.Caller;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.ResolvedNameLog;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.bind.Binder;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.FunctionName;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records what an earlier release did not of its views and functions: the columns and
 * interpretation of the files that a view reads, as they are now, and the overload that each call
 * means.
 */
final class OldDefinitions {
  private static final Logger LOG = LoggerFactory.getLogger(OldDefinitions.class);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** In bytes. A name is cut to 63, or before a character that would pass them. */
  private static final int SHORTEST_CUT_NAME = 60;

  private OldDefinitions() {}

  /** Returns false if one cannot be bound now, such as a view of a missing file. */
  static boolean complete(Services services) {
    boolean done = true;
    for (RelationEntry entry :
        new CatalogView(services.catalog().cached()).list(Keyspace.RELATIONS)) {
      if (entry.query().orElse(null) instanceof RelationEntry.View old
          && (old.lacksCalls() || lacksFiles(entry, old) || lacksInterpretation(entry, old))) {
        try {
          RelationEntry.View view = completed(services, entry, old);
          replace(services, entry, old, view);
          done &= entry.materialized().isEmpty() || !lacksFiles(entry, view);
        } catch (SqlException e) {
          LOG.warn("What {} uses is not yet recorded: {}", entry.qualifiedName(), e.getMessage());
          done = false;
        }
      }
    }
    return done;
  }

  private static boolean lacksFiles(RelationEntry entry, RelationEntry.View view) {
    return entry.routine().isEmpty()
        && view.recordsNoFiles()
        && SqlParser.words(view.sql()).stream().anyMatch(Binder.FILE_FUNCTIONS::contains);
  }

  /** Only JSON, and names that may have been cut, can be read in more than one way. */
  private static boolean lacksInterpretation(RelationEntry entry, RelationEntry.View view) {
    return entry.routine().isEmpty()
        && view.dependencies().stream()
            .filter(on -> on.isFiles() && on.interpretation() == null)
            .anyMatch(
                on ->
                    on.target().name().startsWith("read_json")
                        || on.columns().stream()
                            .anyMatch(name -> Utf8.encodedLength(name) >= SHORTEST_CUT_NAME));
  }

  private static Dependency interpreted(Dependency old, List<Dependency> today) {
    return today.stream()
        .filter(on -> old.interpretation() == null && on.target().equals(old.target()))
        .findFirst()
        .map(old::withInterpretationOf)
        .orElse(old);
  }

  private static RelationEntry.View completed(
      Services services, RelationEntry entry, RelationEntry.View old) {
    String owner = entry.access().owner();
    var tracked = new TrackedStatement(owner, old.sql());
    Future<?> timeout = tracked.cancelAfter(PATIENCE);
    try (SqlTransaction work = services.begin();
        var _ = tracked.cancellation()) {
      var caller = new Owner(owner, work, new ResolvedNameLog(), new HashMap<>(), Instant.now());
      var scope = new StatementScope(services, caller, tracked, List.of());
      StatementCatalog inside = new StatementCatalog(scope).enter(entry);
      Binder binder = new Queries(scope).binder(inside);
      if (entry.body() instanceof RelationEntry.Routine function) {
        String name = FunctionName.plain(entry.qualifiedName()).name();
        return old.withCalls(binder.callsInFunction(name, function.definition()));
      }
      RelationEntry.View view = old.withCalls(binder.callsInView(old.sql()));
      if (!lacksFiles(entry, old) && !lacksInterpretation(entry, old)) {
        return view;
      }
      var query = (DataStatement) SqlParser.parse(old.sql()).getFirst();
      var bound = (BoundStatement.Rows) binder.bind(query, List.of());
      List<Dependency> today = inside.dependencies(bound.columnsUsed());
      if (!lacksFiles(entry, old)) {
        return view.withDependencies(
            view.dependencies().stream().map(on -> interpreted(on, today)).toList());
      }
      // A refresh refuses files that have changed so, and must work again once they are put right.
      if (entry.materialized().isPresent() && !old.hasColumns(bound.columns())) {
        return view;
      }
      return view.withDependencies(
          Stream.concat(view.dependencies().stream(), today.stream()).toList());
    } finally {
      timeout.cancel(false);
    }
  }

  private static void replace(
      Services services, RelationEntry entry, RelationEntry.View old, RelationEntry.View view) {
    Edit unlessChanged =
        catalog ->
            catalog
                .get(Keyspace.RELATIONS, entry.key())
                .filter(latest -> old.equals(latest.query().orElse(null)) && !old.equals(view))
                .ifPresent(
                    latest -> catalog.put(Keyspace.RELATIONS, entry.key(), latest.withQuery(view)));
    services.catalog().commit(unlessChanged::changeOf);
  }

  /** Stands in for a session of the definition's owner, which only binds. */
  private record Owner(
      String loginName,
      SqlTransaction work,
      ResolvedNameLog meanings,
      Map<String, ScanSource> pinnedFiles,
      Instant now)
      implements Caller {
    @Override
    public int processId() {
      return 0;
    }

    @Override
    public Settings settings() {
      return Settings.DEFAULT;
    }

    @Override
    public CatalogView definitions() {
      return work.catalog();
    }

    @Override
    public boolean isFresh() {
      return true;
    }

    @Override
    public void set(Setting setting, @Nullable String value, boolean local) {
      throw SqlException.unsupported("changing a setting outside a session");
    }

    @Override
    public void requireCommitted(String action) {}

    @Override
    public void notice(Notice notice) {}
  }
}
