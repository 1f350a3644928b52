package dev.lanternfish.engine.activity;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.core.statement.Workload;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;

/**
 * The totals that a statement's spending counts towards: those of its user, of every role that they
 * belong to, and of its resource group.
 *
 * @param limited those that have a limit
 */
record Payers(List<RoleSpending.Key> all, List<RoleSpending.Key> limited) {
  static Payers of(CatalogView catalog, Workload workload, LocalDate day) {
    List<RoleSpending.Key> all =
        Stream.concat(
                Principal.evenIfDropped(catalog, workload.user()).roles().stream()
                    .flatMap(role -> catalog.get(Keyspace.ROLES, role).stream())
                    .map(role -> RoleSpending.Key.of(role, day)),
                ResourceGroup.find(catalog, ResourceGroup.inForce(catalog, workload).group())
                    .stream()
                    .map(group -> RoleSpending.Key.of(group, day)))
            .toList();
    return new Payers(all, all.stream().filter(key -> key.limit(catalog).isPresent()).toList());
  }
}
