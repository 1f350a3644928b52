package dev.lanternfish.engine.system;

import com.google.common.base.Strings;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.activity.Failure;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.activity.UsageEntry;
import dev.lanternfish.engine.job.Deadline;
import dev.lanternfish.engine.job.JobEntry;
import dev.lanternfish.engine.job.JobHistory;
import dev.lanternfish.engine.job.Jobs;
import dev.lanternfish.engine.query.Erasures;
import dev.lanternfish.engine.query.StatementScope;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The tables of the system schema about what runs. A user sees their own rows, and an administrator
 * everyone's.
 */
final class SystemTables {
  private record Site(QueryInfo query, QueryInfo.SiteUsage usage) {}

  private record Job(JobEntry entry, String sql) {
    boolean isQueued() {
      return running().filter(Progress::awaitsPlace).isPresent();
    }

    Optional<Progress> running() {
      return Optional.of(entry.progress()).filter(_ -> entry.state() == JobEntry.State.RUNNING);
    }
  }

  private record JobTime(JobEntry job, String cause, double seconds) {}

  private record Node(Member member, boolean leader, NodeLoad load) {}

  private record Usage(UsageEntry entry, String model, CallStats stats) {}

  private SystemTables() {}

  static List<BuiltInTable<?>> all() {
    return List.of(
        queries(),
        plans(),
        callSites(),
        jobs(),
        jobHistory(),
        jobTime(),
        PipelineTables.schedules(),
        PipelineTables.dependencies(),
        PipelineTables.notifiers(),
        PipelineTables.loadedFiles(),
        nodes(),
        usage(),
        erasures(),
        ResourceGroupTable.table(),
        IndexTable.table(),
        BatchTable.table());
  }

  private static List<QueryInfo> queries(StatementScope scope, boolean withPlans) {
    return scope.services().tracker().list(scope.sessionUser(), withPlans);
  }

  private static BuiltInTable<QueryInfo> queries() {
    BuiltInTable<QueryInfo> table =
        BuiltInTable.inSystem("queries", scope -> queries(scope, false))
            .text("query_id", QueryInfo::id)
            .text("user_name", QueryInfo::user)
            .text("state", QueryInfo::state)
            .text("sql", QueryInfo::sql)
            .bigint("rows", QueryInfo::rows);
    return outcome(table, QueryInfo::progress, QueryInfo::failure)
        .bigint("buffered_bytes", QueryInfo::bufferedBytes)
        .text("job", QueryInfo::job)
        .text("coordinator", QueryInfo::coordinator)
        .instant("started_at", QueryInfo::started)
        .instant("ended_at", QueryInfo::ended)
        .text("resource_group", query -> query.progress().group())
        .bool("cached", QueryInfo::cached);
  }

  private static BuiltInTable<Job> jobs() {
    return withJobColumns(
        BuiltInTable.ofJobs(
            "jobs",
            (scope, jobs) ->
                jobs.stream().map(job -> new Job(job, Jobs.sql(scope, job))).toList()));
  }

  private static BuiltInTable<Job> jobHistory() {
    return withJobColumns(
        BuiltInTable.inSystem(
            "job_history",
            scope -> {
              Principal viewer = scope.sessionUser();
              return new JobHistory(scope.services())
                  .all()
                  .filter(job -> viewer.oversees(job.entry().user()))
                  .map(job -> new Job(job.entry(), job.definition().sql()))
                  .toList();
            }));
  }

  private static BuiltInTable<Job> withJobColumns(BuiltInTable<Job> jobs) {
    BuiltInTable<Job> table =
        jobs.text("name", job -> job.entry().name())
            .text("state", job -> job.isQueued() ? QueryInfo.State.QUEUED : job.entry().state())
            .bigint(
                "rows",
                job ->
                    job.entry().state() == JobEntry.State.COMMITTED
                        ? job.entry().progress().rowsDone()
                        : 0L);
    return outcome(table, job -> job.entry().progress(), job -> job.entry().failure())
        .text("user_name", job -> job.entry().user())
        .text("sql", Job::sql)
        .text("query_id", job -> job.entry().queryId())
        .text("coordinator", job -> job.entry().holder().name())
        .instant("submitted_at", job -> job.entry().submitted())
        .instant("ended_at", job -> job.entry().ended())
        .text("waiting_for", job -> job.running().map(Progress::shownWaitingFor).orElse(null))
        .number("active_seconds", job -> job.entry().progress().activeSeconds())
        .number("seconds_left", job -> job.running().map(Progress::secondsLeft).orElse(null))
        .text("resource_group", job -> job.entry().progress().group())
        .instant(
            "deadline", job -> job.entry().deadline() instanceof Deadline due ? due.at() : null)
        .bigint("batched_calls", job -> job.entry().batched().calls())
        .bool("late", job -> job.entry().isLate(Instant.now()));
  }

  private static BuiltInTable<JobTime> jobTime() {
    return BuiltInTable.ofJobs("job_time", (_, jobs) -> jobTime(jobs))
        .text("name", time -> time.job().name())
        .text("query_id", time -> time.job().queryId())
        .text("cause", JobTime::cause)
        .number("seconds", JobTime::seconds)
        .number("share", time -> time.seconds() / time.job().progress().totalSeconds());
  }

  private static List<JobTime> jobTime(List<JobEntry> jobs) {
    List<JobTime> rows = new ArrayList<>();
    for (JobEntry job : jobs) {
      job.progress()
          .timeSpent()
          .forEach((cause, seconds) -> rows.add(new JobTime(job, cause, seconds)));
    }
    return rows;
  }

  /** Everyone sees every row, since an empty table says that all is erased. */
  private static BuiltInTable<CacheNamespace> erasures() {
    return BuiltInTable.inSystem("erasures", scope -> Erasures.pending(scope.catalog()))
        .text("folder", namespace -> CacheNamespace.hex(namespace.id()));
  }

  /** The columns that statements and jobs share. */
  private static <T> BuiltInTable<T> outcome(
      BuiltInTable<T> table,
      Function<T, Progress> progress,
      Function<T, @Nullable Failure> failure) {
    return table
        .bigint("rows_done", item -> progress.apply(item).rowsDone())
        .number("progress", item -> progress.apply(item).shownFraction())
        .bigint("estimated_calls", item -> progress.apply(item).estimatedCalls())
        .calls(item -> progress.apply(item).calls())
        .bigint("failed_rows", item -> progress.apply(item).failedRowCount())
        .text("failure_reasons", item -> Strings.emptyToNull(progress.apply(item).failureReasons()))
        .text(
            "error_code",
            item -> failure.apply(item) instanceof Failure error ? error.state().code() : null)
        .text(
            "error", item -> failure.apply(item) instanceof Failure error ? error.message() : null);
  }

  private static BuiltInTable<QueryInfo> plans() {
    return BuiltInTable.inSystem("query_plans", scope -> queries(scope, true))
        .text("query_id", QueryInfo::id)
        .text("plan", QueryInfo::plan);
  }

  private static BuiltInTable<Site> callSites() {
    return BuiltInTable.inSystem(
            "call_sites",
            scope ->
                queries(scope, false).stream()
                    .flatMap(query -> query.sites().stream().map(site -> new Site(query, site)))
                    .toList())
        .text("query_id", site -> site.query().id())
        .integer("site", site -> site.usage().site())
        .text("function", site -> site.usage().function())
        .text("model", site -> site.usage().model())
        .calls(site -> site.usage().stats())
        .text("proxy_id", site -> site.usage().proxy().id())
        .integer("audited_rows", site -> site.usage().proxy().auditedRows())
        .integer("audit_errors", site -> site.usage().proxy().auditErrors())
        .text("proxy_fallback", site -> site.usage().proxy().fallback())
        .text(
            "unpromised_labels",
            site ->
                Strings.emptyToNull(String.join(", ", site.usage().proxy().unpromisedLabels())));
  }

  private static BuiltInTable<Node> nodes() {
    return BuiltInTable.inSystem("nodes", SystemTables::nodes)
        .text("name", node -> node.member().name())
        .text("role", node -> node.member().role())
        .text("state", node -> node.member().state())
        .bigint("calls_in_flight", node -> node.load().callsInFlight())
        .bigint("buffered_bytes", node -> node.load().bufferedBytes())
        .bigint("heap_used_bytes", node -> node.load().heapUsedBytes())
        .bool("keeper", Node::leader)
        .text("host", node -> node.member().peer().host())
        .integer("sql_port", node -> node.member().sqlPort() == 0 ? null : node.member().sqlPort())
        .integer("http_port", node -> node.member().httpPort())
        .text("slowed_by", node -> node.member().slowedBy());
  }

  private static List<Node> nodes(StatementScope scope) {
    Membership membership = scope.services().cluster().membership();
    Map<String, NodeLoad> loads = membership.loads().join();
    return membership.members().stream()
        .map(
            member ->
                new Node(
                    member,
                    membership.leader().equals(Optional.of(member.name())),
                    loads.getOrDefault(member.name(), NodeLoad.NONE)))
        .toList();
  }

  private static BuiltInTable<Usage> usage() {
    return BuiltInTable.inSystem("usage", SystemTables::usage)
        .column("day", SqlType.DATE, usage -> usage.entry().day())
        .text("user_name", usage -> usage.entry().user())
        .text("model", Usage::model)
        .calls(Usage::stats)
        .bigint("cached_tokens", usage -> usage.stats().cachedTokens())
        .text("resource_group", usage -> usage.entry().group());
  }

  private static List<Usage> usage(StatementScope scope) {
    Principal viewer = scope.sessionUser();
    long salt = RoleEntry.saltOf(scope.caller().definitions(), viewer.name());
    List<Usage> rows = new ArrayList<>();
    for (UsageEntry entry : scope.services().usage().list()) {
      if (viewer.oversees(entry.user()) && (viewer.administrator() || entry.salt() == salt)) {
        entry.byModel().forEach((model, stats) -> rows.add(new Usage(entry, model, stats)));
      }
    }
    return rows;
  }
}
