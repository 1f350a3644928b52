package dev.lanternfish.catalog;

import dev.lanternfish.core.statement.Workload;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Users who share one part of the quotas and the cores.
 *
 * @param id tells this group's spending from that of any earlier one of its name
 * @param maxRunning the most large statements and jobs that it runs at once, or null for no limit
 * @param monthlyModelCost what it may spend in a UTC month, or null for no limit
 */
public record ResourceGroup(
    String name,
    long id,
    int weight,
    @Nullable Integer maxRunning,
    @Nullable Double monthlyModelCost) {
  public static final Keyspace<ResourceGroup> KEYSPACE =
      Keyspace.of("resource group", ResourceGroup.class);

  /** The option of {@code ALTER ROLE ... SET} that puts a role in a group. */
  public static final String ROLE_OPTION = "resource_group";

  /** It is in the catalog only once it has been altered. */
  private static final ResourceGroup DEFAULT =
      new ResourceGroup(Workload.DEFAULT_GROUP, 0, Workload.DEFAULT_WEIGHT, null, null);

  public static Optional<ResourceGroup> find(CatalogView catalog, String name) {
    return catalog
        .get(KEYSPACE, name)
        .or(() -> Optional.of(DEFAULT).filter(group -> group.name.equals(name)));
  }

  /** The work of a user, in the group that they are in now. */
  public static Workload workloadOf(CatalogView catalog, String user, boolean job) {
    ResourceGroup group = of(catalog, user);
    return new Workload(group.name, group.weight, user, job);
  }

  /** The same work, in its user's present group if its own has been dropped. */
  public static Workload inForce(CatalogView catalog, Workload begun) {
    return find(catalog, begun.group()).isPresent()
        ? begun
        : workloadOf(catalog, begun.user(), begun.job());
  }

  public static ResourceGroup require(CatalogView catalog, String name) {
    return find(catalog, name).orElseThrow(() -> KEYSPACE.missing(name));
  }

  public static List<ResourceGroup> all(CatalogView catalog) {
    return Stream.concat(Stream.of(require(catalog, DEFAULT.name)), catalog.list(KEYSPACE).stream())
        .distinct()
        .toList();
  }

  /**
   * The user's own group, or else that of the nearest of their roles to have one. Among roles that
   * are equally near, the first by name counts.
   */
  public static ResourceGroup of(CatalogView catalog, String user) {
    Set<String> seen = new HashSet<>();
    for (List<String> names = List.of(user); !names.isEmpty(); ) {
      List<RoleEntry> roles =
          names.stream().flatMap(name -> catalog.get(Keyspace.ROLES, name).stream()).toList();
      for (RoleEntry role : roles) {
        if (role.resourceGroup() instanceof String group) {
          return require(catalog, group);
        }
      }
      names =
          roles.stream()
              .flatMap(role -> role.memberOf().stream())
              .filter(seen::add)
              .sorted()
              .toList();
    }
    return require(catalog, DEFAULT.name);
  }
}
