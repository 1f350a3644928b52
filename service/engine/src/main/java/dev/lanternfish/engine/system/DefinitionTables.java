package dev.lanternfish.engine.system;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.Principal;
import dev.lanternfish.engine.catalog.RoleEntry;
import dev.lanternfish.engine.settings.Quantities;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables of the system schema that list gateways, models and users. */
final class DefinitionTables {
  private DefinitionTables() {}

  static List<BuiltInTable<?>> all() {
    return List.of(gateways(), models(), users());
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
    return BuiltInTable.inSystem(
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
    return BuiltInTable.inSystem(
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
