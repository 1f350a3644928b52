package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.LocationEntry;
import dev.lanternfish.core.Json;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Brings models and locations to format 4, in which they belong to the administrators. An owner
 * through whom anyone else uses one gets a grant, so that their jobs go on.
 */
final class OwnersUpgrade {
  private OwnersUpgrade() {}

  static Change changeOf(CatalogSnapshot old) {
    Set<String> needGrants = new HashSet<>();
    for (ObjectNode role : old.list(Keyspace.ROLES.key(""), ObjectNode.class).values()) {
      if (!role.path("superuser").asBoolean()) {
        needGrants.add(role.path("name").asText());
      }
      role.path("memberOf").forEach(group -> needGrants.add(group.asText()));
    }
    Change change = Change.NONE;
    for (String prefix : List.of(Keyspace.MODELS.key(""), LocationEntry.KEYSPACE.key(""))) {
      for (var entry : old.list(prefix, ObjectNode.class).entrySet()) {
        Access before = Json.MAPPER.convertValue(entry.getValue().get("access"), Access.class);
        Access after = before.withOwner(CatalogEntry.OWNER);
        if (needGrants.contains(before.owner())) {
          after = after.grant(before.owner(), Set.of(Privilege.USAGE));
        }
        change =
            change.put(
                prefix + entry.getKey(), entry.getValue().deepCopy().putPOJO("access", after));
      }
    }
    return change;
  }
}
