package dev.lanternfish.engine.system;

import com.google.common.base.Strings;
import dev.lanternfish.cluster.Load;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.activity.Failure;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.activity.UsageEntry;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.Principal;
import dev.lanternfish.engine.catalog.RoleEntry;
import dev.lanternfish.engine.job.JobEntry;
import dev.lanternfish.engine.job.Jobs;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.engine.settings.Quantities;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The tables of the system schema. A user sees their own rows, and an administrator everyone's. */
final class SystemTables {
  private record Site(QueryInfo query, QueryInfo.SiteUsage usage) {}

  private record Job(JobEntry entry, String sql) {}

  private record Node(Member member, boolean keeper, Load load) {}

  private record Usage(UsageEntry entry, String model, CallStats stats) {}

  private SystemTables() {}

  static List<BuiltInTable<?>> all() {
    return List.of(
        queries(), plans(), callSites(), jobs(), nodes(), usage(), gateways(), models(), users());
  }

  private static <T> BuiltInTable<T> table(String name, Function<Scope, List<T>> items) {
    return new BuiltInTable<>(BuiltInTables.SYSTEM, name, items);
  }

  private static List<QueryInfo> queries(Scope scope, boolean withPlans) {
    return scope.services().activities().list(scope.principal(), withPlans);
  }

  private static BuiltInTable<QueryInfo> queries() {
    BuiltInTable<QueryInfo> table =
        table("queries", scope -> queries(scope, false))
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
        .instant("ended_at", QueryInfo::ended);
  }

  private static BuiltInTable<Job> jobs() {
    BuiltInTable<Job> table =
        table(
                "jobs",
                scope ->
                    Jobs.list(scope).stream()
                        .map(job -> new Job(job, Jobs.sql(scope, job)))
                        .toList())
            .text("name", job -> job.entry().name())
            .text("state", job -> job.entry().state())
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
        .instant("ended_at", job -> job.entry().ended());
  }

  /** The columns that statements and jobs share. */
  private static <T> BuiltInTable<T> outcome(
      BuiltInTable<T> table,
      Function<T, Progress> progress,
      Function<T, @Nullable Failure> failure) {
    return table
        .bigint("rows_done", item -> progress.apply(item).rowsDone())
        .number("progress", item -> progress.apply(item).fraction())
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
    return table("query_plans", scope -> queries(scope, true))
        .text("query_id", QueryInfo::id)
        .text("plan", QueryInfo::plan);
  }

  private static BuiltInTable<Site> callSites() {
    return table(
            "call_sites",
            scope ->
                queries(scope, false).stream()
                    .flatMap(query -> query.sites().stream().map(site -> new Site(query, site)))
                    .toList())
        .text("query_id", site -> site.query().id())
        .integer("site", site -> site.usage().site())
        .text("function", site -> site.usage().function())
        .text("model", site -> site.usage().model())
        .calls(site -> site.usage().stats());
  }

  private static BuiltInTable<Node> nodes() {
    return table("nodes", SystemTables::nodes)
        .text("name", node -> node.member().name())
        .text("role", node -> node.member().role())
        .text("state", node -> node.member().state())
        .bigint("calls_in_flight", node -> node.load().callsInFlight())
        .bigint("buffered_bytes", node -> node.load().bufferedBytes())
        .bigint("heap_used_bytes", node -> node.load().heapUsedBytes())
        .bool("keeper", Node::keeper)
        .text("host", node -> node.member().peer().host())
        .integer("sql_port", node -> node.member().sqlPort() == 0 ? null : node.member().sqlPort())
        .integer("http_port", node -> node.member().httpPort());
  }

  private static List<Node> nodes(Scope scope) {
    Membership membership = scope.services().cluster().membership();
    Map<String, Load> loads = membership.loads().join();
    return membership.members().stream()
        .map(
            member ->
                new Node(
                    member,
                    membership.keeper().equals(Optional.of(member.name())),
                    loads.getOrDefault(member.name(), Load.NONE)))
        .toList();
  }

  private static BuiltInTable<Usage> usage() {
    return table("usage", SystemTables::usage)
        .column("day", SqlType.DATE, usage -> usage.entry().day())
        .text("user_name", usage -> usage.entry().user())
        .text("model", Usage::model)
        .calls(Usage::stats);
  }

  private static List<Usage> usage(Scope scope) {
    Principal viewer = scope.principal();
    List<Usage> rows = new ArrayList<>();
    for (UsageEntry entry : scope.services().usage().list()) {
      if (viewer.oversees(entry.user())) {
        entry.byModel().forEach((model, stats) -> rows.add(new Usage(entry, model, stats)));
      }
    }
    return rows;
  }

  /** Everyone may see the quotas. Where a gateway is, only an administrator. */
  private static BuiltInTable<GatewayRow> gateways() {
    return table(
            "gateways",
            scope ->
                scope.catalog().list(Keyspace.GATEWAYS).stream()
                    .map(gateway -> new GatewayRow(gateway, scope.principal().administrator()))
                    .toList())
        .text("name", row -> row.gateway().name())
        .text("url", row -> row.inFull() ? withoutQuery(row.gateway().url()) : null)
        .bigint("requests_per_second", row -> limit(row.gateway().quota().requestsPerSecond()))
        .bigint("requests_per_minute", row -> limit(row.gateway().quota().requestsPerMinute()))
        .bigint("tokens_per_minute", row -> limit(row.gateway().quota().tokensPerMinute()))
        .bigint("max_in_flight", row -> limit(row.gateway().quota().maxInFlight()))
        .text("timeout", row -> Quantities.print(row.gateway().timeout()));
  }

  private record GatewayRow(Gateway gateway, boolean inFull) {}

  /** Some gateways take a key as a query parameter. */
  private static String withoutQuery(URI url) {
    return url.getScheme() + "://" + url.getRawAuthority() + url.getRawPath();
  }

  private static @Nullable Long limit(long limit) {
    return limit == Quota.NONE ? null : limit;
  }

  private static BuiltInTable<Model> models() {
    return table(
            "models",
            scope ->
                scope.catalog().list(Keyspace.MODELS).stream()
                    .map(model -> model.resolve(scope.catalog()))
                    .toList())
        .text("name", Model::name)
        .text("gateway", model -> model.gateway().name())
        .text("kind", Model::kind)
        .text("remote_name", Model::remoteName)
        .number("input_price", Model::inputPrice)
        .number("output_price", Model::outputPrice)
        .number("temperature", Model::temperature)
        .integer(
            "max_output_tokens",
            model -> model.maxOutputTokens() == 0 ? null : model.maxOutputTokens())
        .integer("pack_rows", Model::packRows)
        .text("cache_ttl", model -> Quantities.print(model.cacheTtl()));
  }

  private static BuiltInTable<RoleEntry> users() {
    return table(
            "users",
            scope -> {
              Principal viewer = scope.principal();
              return scope.catalog().list(Keyspace.ROLES).stream()
                  .filter(role -> viewer.oversees(role.name()))
                  .toList();
            })
        .text("name", RoleEntry::name)
        .bool("can_login", RoleEntry::login)
        .bool("administrator", RoleEntry::superuser)
        .column("member_of", SqlType.arrayOf(SqlType.TEXT), role -> List.copyOf(role.memberOf()))
        .number("daily_model_cost", RoleEntry::dailyModelCost);
  }
}
