package dev.lanternfish.engine.system;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.Provenance;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.core.model.Agreement;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.StatementScope;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The tables of the system schema that list gateways, models and users, and the models behind each
 * table.
 */
final class DefinitionTables {
  private DefinitionTables() {}

  static List<BuiltInTable<?>> all() {
    return List.of(gateways(), models(), modelGateways(), users(), provenance());
  }

  /** Everyone may see the quotas. Where a gateway is, only an administrator. */
  private static BuiltInTable<GatewayRow> gateways() {
    return BuiltInTable.inSystem(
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
        .text("timeout", row -> Quantities.print(row.gateway().timeout()))
        .text("token_counting", row -> row.gateway().quota().tokenCounting())
        .text("min_round_trip", row -> Quantities.print(row.gateway().quota().minRoundTrip()))
        .text("api", row -> row.gateway().api())
        .bigint(
            "output_tokens_per_minute", row -> limit(row.gateway().quota().outputTokensPerMinute()))
        .number("batch_discount", row -> row.gateway().batching().discount());
  }

  private record GatewayRow(Gateway gateway, boolean inFull) {}

  /** Some gateways take a key as a query parameter. */
  private static String withoutQuery(URI url) {
    return url.getScheme() + "://" + url.getRawAuthority() + url.getRawPath();
  }

  private static @Nullable Long limit(long limit) {
    return limit == Quota.NONE ? null : limit;
  }

  private static BuiltInTable<ModelRow> models() {
    return BuiltInTable.inSystem(
            "models",
            scope ->
                scope.catalog().list(Keyspace.MODELS).stream()
                    .map(entry -> new ModelRow(entry, entry.resolve(scope.catalog())))
                    .toList())
        .text("name", row -> row.model().name())
        .text("gateway", row -> row.model().gateway().name())
        .text("kind", row -> row.model().kind())
        .text("remote_name", row -> row.model().pool().baseName())
        .number("input_price", row -> row.model().inputPrice())
        .number("output_price", row -> row.model().outputPrice())
        .number("temperature", row -> row.model().temperature())
        .integer(
            "max_output_tokens",
            row -> row.model().maxOutputTokens() == 0 ? null : row.model().maxOutputTokens())
        .integer("pack_rows", row -> row.model().packRows())
        .text("cache_ttl", row -> Quantities.print(row.model().cacheTtl()))
        .bool("is_default", row -> row.entry().defaultOfKind())
        .text("fallback_gateway", row -> row.entry().options().get("fallback_gateway"))
        .number("cached_input_price", row -> row.model().prices().cachedInput())
        .bool("reuse_answers", row -> row.model().reuseAnswers())
        .text(
            "share_answers",
            row ->
                row.entry()
                    .sharingRole()
                    .orElse(row.model().sharing().name().toLowerCase(Locale.ROOT)))
        .number("cache_write_price", row -> row.model().prices().cacheWrite())
        .bool("fuse_questions", row -> row.model().fuseQuestions())
        .bool("logprobs", row -> row.model().logprobs());
  }

  private record ModelRow(ModelEntry entry, Model model) {}

  private static BuiltInTable<Model> modelGateways() {
    return BuiltInTable.inSystem(
            "model_gateways",
            scope ->
                scope.catalog().list(Keyspace.MODELS).stream()
                    .map(entry -> entry.resolve(scope.catalog()))
                    .flatMap(model -> model.pool().routes().stream().map(model::via))
                    .toList())
        .text("model", Model::name)
        .text("gateway", model -> model.gateway().name())
        .text("remote_name", Model::remoteName)
        .number("input_price", Model::inputPrice)
        .number("cached_input_price", model -> model.prices().cachedInput())
        .number("cache_write_price", model -> model.prices().cacheWrite())
        .number("output_price", Model::outputPrice)
        .bool("fallback", model -> model.route().fallback());
  }

  private static BuiltInTable<RoleEntry> users() {
    return BuiltInTable.inSystem(
            "users",
            scope -> {
              Principal viewer = scope.principal();
              return scope.catalog().list(Keyspace.ROLES).stream()
                  .filter(
                      role ->
                          viewer.oversees(role.name()) || scope.sessionUser().oversees(role.name()))
                  .toList();
            })
        .text("name", RoleEntry::name)
        .bool("can_login", RoleEntry::login)
        .bool("administrator", RoleEntry::superuser)
        .column("member_of", SqlType.arrayOf(SqlType.TEXT), role -> List.copyOf(role.memberOf()))
        .number("daily_model_cost", RoleEntry::dailyModelCost)
        .text("resource_group", RoleEntry::resourceGroup);
  }

  private record Made(RelationInfo table, Provenance.Commit commit, Provenance.Call call) {}

  /** A prompt can quote data, so only the table's owner and the writer see it. */
  private static List<Made> made(StatementScope scope) {
    Principal viewer = scope.principal();
    List<Made> all = new ArrayList<>();
    for (RelationInfo table : RelationInfo.where(scope, RelationInfo::isStored)) {
      for (Provenance each : Provenance.of(scope.catalog(), requireNonNull(table.entry()))) {
        each.commits().stream()
            .filter(
                commit ->
                    viewer.owns(table.access())
                        || scope.sessionUser().oversees(commit.user(), commit.userId()))
            .forEach(
                commit -> each.calls().forEach(call -> all.add(new Made(table, commit, call))));
      }
    }
    return all;
  }

  private static BuiltInTable<Made> provenance() {
    return BuiltInTable.inSystem("provenance", DefinitionTables::made)
        .text("schema_name", made -> made.table().schema())
        .text("table_name", made -> made.table().simpleName())
        .instant("written_at", made -> made.commit().at())
        .text("query_id", made -> made.commit().queryId())
        .text("user_name", made -> made.commit().user())
        .text("job", made -> made.commit().job())
        .bigint("rows", made -> made.commit().rows())
        .text("model", made -> made.call().model())
        .text("remote_name", made -> made.call().remoteName())
        .number("temperature", made -> made.call().temperature())
        .text("parameters", made -> made.call().parameters())
        .text("prompt", made -> made.call().prompt())
        .number(
            "agreement",
            made -> made.call().agreement() instanceof Agreement asked ? asked.allRows() : null)
        .column("notes", SqlType.arrayOf(SqlType.TEXT), made -> made.commit().notes());
  }
}
