package dev.lanternfish.engine.job;

import com.google.common.base.Ascii;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.proxy.ProxyStore;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.ViewFiles;
import dev.lanternfish.engine.query.ViewGenerations;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Collects what views and proxies leave in the store. Their age counts only up to the start of any
 * work that still runs, and so may need them.
 */
public final class Leftovers {
  private static final Principal SEES_ALL = new Principal("", -1, true, Set.of());

  private Leftovers() {}

  /** Fails, and deletes nothing, if a coordinator does not say what it runs. */
  public static void collect(Services services, Instant now) {
    List<QueryInfo> statements =
        services.tracker().list(SEES_ALL, false).stream()
            .filter(query -> query.ended() == null && query.job() == null)
            .toList();
    Stream<Instant> refreshes =
        statements.stream()
            .filter(query -> Ascii.toLowerCase(query.sql()).contains("materialized"))
            .map(QueryInfo::started);
    Instant begun = first(now, refreshes);
    new ViewGenerations(services.catalog()).collect(begun, Leftovers::unfinishedJobs);
    new ViewFiles(services).collect(begun);

    Stream<Instant> jobs =
        new CatalogView(services.catalog().cached())
            .list(JobEntry.KEYSPACE).stream().filter(JobEntry::isRunning).map(JobEntry::submitted);
    new ProxyStore(services.storage().store())
        .collect(
            services.catalog(),
            ViewGenerations::keptByViews,
            first(now, Stream.concat(jobs, statements.stream().map(QueryInfo::started))));
  }

  private static Set<String> unfinishedJobs(CatalogView catalog) {
    return catalog.list(JobEntry.KEYSPACE).stream()
        .filter(job -> job.state() != JobEntry.State.COMMITTED)
        .map(JobEntry::queryId)
        .collect(Collectors.toSet());
  }

  private static Instant first(Instant now, Stream<Instant> starts) {
    return starts.reduce(now, BinaryOperator.minBy(Comparator.naturalOrder()));
  }
}
