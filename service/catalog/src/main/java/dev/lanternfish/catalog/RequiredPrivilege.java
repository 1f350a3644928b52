package dev.lanternfish.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Something that a statement needs its user to be allowed. It names its object and not the grant
 * that met it, so it can be checked again on each newer catalog.
 */
public sealed interface RequiredPrivilege {
  /** Fails with 42501 unless the user meets the need in this catalog. */
  void check(CatalogView catalog, Principal user);

  default boolean isMet(CatalogView catalog, Principal user) {
    try {
      check(catalog, user);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /**
   * @param action completes "only an administrator may"
   */
  record Administrator(String action) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      user.requireAdministrator(action);
    }
  }

  /** Privileges on objects that the statement does not use, so its record does not name them. */
  record AllOf(List<RequiredPrivilege> needs) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      needs.forEach(need -> need.check(catalog, user));
    }
  }

  /** To let others at what one owns. */
  record Sharing() implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      if (!mayShare(catalog, user)) {
        user.requireAdministrator("share data, while users_may_share is off");
      }
    }
  }

  /**
   * To fill a table from others. One who may not share must not widen who can read the rows.
   *
   * @param own what is read of the target, which matters to the readers of only some columns
   */
  record Copy(RelationEntry target, List<RequiredPrivilege> reads, List<RequiredPrivilege> own)
      implements RequiredPrivilege {
    /**
     * Empty if the statement, which has these needs, reads no location or relation.
     *
     * @param underRole whether it runs after SET ROLE. A policy may then choose rows by {@code
     *     session_user}, and show the role's other members different ones.
     */
    public static Optional<RequiredPrivilege> into(
        RelationEntry target, Collection<RequiredPrivilege> needs, boolean underRole) {
      boolean amongRows =
          needs.stream()
              .anyMatch(
                  need -> need instanceof AsSource from && from.table().oid() == target.oid());
      List<RequiredPrivilege> reads =
          needs.stream()
              .filter(
                  need ->
                      need instanceof InView
                          || need instanceof OnLocation
                          || (need instanceof OnRelation on
                              && on.privilege() == Privilege.SELECT
                              && (amongRows || on.relation().oid() != target.oid())))
              .flatMap(need -> Stream.concat(Stream.of(need), schemaOf(need).stream()))
              .map(need -> underRole ? forAllRows(need) : need)
              .toList();
      List<RequiredPrivilege> own =
          needs.stream()
              .filter(
                  need ->
                      need instanceof OnRelation on
                          && on.privilege() == Privilege.SELECT
                          && on.relation().oid() == target.oid())
              .toList();
      return reads.isEmpty() && own.isEmpty()
          ? Optional.empty()
          : Optional.of(new Copy(target, reads, own));
    }

    @Override
    public void check(CatalogView catalog, Principal user) {
      if (mayShare(catalog, user)) {
        return;
      }
      Access access = DroppedRelation.lastAccess(catalog, target);
      Stream.concat(
              Stream.concat(Stream.of(access), lendingViews(catalog))
                  .flatMap(Access::readers)
                  .filter(role -> !meets(catalog, role, reads, user)),
              access
                  .columns()
                  .holders(Privilege.SELECT)
                  .filter(role -> !meets(catalog, role, own, user)))
          .forEach(
              role ->
                  user.requireAdministrator(
                      "fill %s with rows that its reader %s may not read, while users_may_share is off"
                          .formatted(target.name(), role)));
    }

    private static Optional<RequiredPrivilege> schemaOf(RequiredPrivilege read) {
      return switch (read) {
        case OnRelation on -> Optional.of(new OnSchema(on.relation().schema(), Privilege.USAGE));
        case InView in -> schemaOf(in.need()).map(schema -> new InView(in.view(), schema));
        default -> Optional.empty();
      };
    }

    /** The views of the target whose readers need no privilege on it. */
    private Stream<Access> lendingViews(CatalogView catalog) {
      return catalog.dependents(target).stream()
          .filter(view -> view.body() instanceof RelationEntry.View)
          .map(RelationEntry::access)
          .filter(access -> mayShare(catalog, Principal.of(catalog, access.owner())));
    }

    /** The same policy can show two users different rows. */
    private static RequiredPrivilege forAllRows(RequiredPrivilege read) {
      return switch (read) {
        case OnRelation on ->
            new OnRelation(on.relation(), on.privilege(), AllowedRows.ALL, on.column());
        case InView in -> new InView(in.view(), forAllRows(in.need()));
        default -> read;
      };
    }

    private static boolean meets(
        CatalogView catalog, String role, List<RequiredPrivilege> reads, Principal writer) {
      Principal reader = Principal.evenIfDropped(catalog, role);
      return reads.stream()
          .map(read -> role.equals(writer.name()) ? read : forAllRows(read))
          .allMatch(read -> read.isMet(catalog, reader));
    }
  }

  /**
   * Marks a table with row-level security as read in FROM, which needs nothing more by itself. A
   * {@link Copy} into that table can then move values into rows that other readers see.
   */
  record AsSource(RelationEntry table) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {}
  }

  private static boolean mayShare(CatalogView catalog, Principal user) {
    return user.administrator() || !ClusterSetting.USERS_MAY_SHARE.get(catalog).equals("off");
  }

  /** To act as a role. An administrator may act as any. */
  record Membership(String role, String action) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      if (!user.roles().contains(role)) {
        user.requireAdministrator(action);
      }
    }
  }

  /**
   * What SET ROLE needs of the user who logged in. Belonging to an administrator's role makes
   * nobody an administrator, so it does not let them act as one either.
   */
  record ActsAs(String role) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      if (catalog
          .get(Keyspace.ROLES, role)
          .filter(to -> user.administrator() || (user.roles().contains(role) && !to.superuser()))
          .isEmpty()) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + role + "\"");
      }
    }
  }

  /**
   * @param privilege null for ownership, as in the other records
   * @param rows those that the statement reaches. Only code that applies the policies may ask for
   *     less than all.
   * @param column as in {@link ColumnGrants}, if a grant on that column is enough
   */
  record OnRelation(
      RelationEntry relation,
      @Nullable Privilege privilege,
      AllowedRows rows,
      @Nullable String column)
      implements RequiredPrivilege {
    public OnRelation(RelationEntry relation, @Nullable Privilege privilege, AllowedRows rows) {
      this(relation, privilege, rows, null);
    }

    /** For all rows, so that a user under a policy does not meet it. */
    public OnRelation(RelationEntry relation, @Nullable Privilege privilege) {
      this(relation, privilege, AllowedRows.ALL);
    }

    /** For a statement that reaches none of the rows. */
    public static OnRelation grantAlone(RelationEntry relation, Privilege privilege) {
      return new OnRelation(relation, privilege, AllowedRows.NONE);
    }

    /** The same need, for just one column. */
    public OnRelation onColumn(String key) {
      return new OnRelation(relation, privilege, rows, key);
    }

    /** Whether the relation's rows pass through the statement. */
    public boolean readsRows() {
      return privilege == Privilege.SELECT
          || privilege == Privilege.UPDATE
          || privilege == Privilege.DELETE;
    }

    @Override
    public void check(CatalogView catalog, Principal user) {
      Access access = DroppedRelation.lastAccess(catalog, relation);
      if (column == null || privilege == null || !user.may(privilege, access, column)) {
        user.require(privilege, access, relation.kind(), relation.name());
      }
      if (privilege != null && !user.allowedRows(privilege, access).include(rows)) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied for table %s: its row-level security no longer allows all rows that this statement reaches"
                .formatted(relation.name()));
      }
    }
  }

  /**
   * To own every function of a name. An overload that fits better would take over the calls of
   * another's function, with their callers' privileges.
   */
  record OnOverloads(QualifiedName name) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      catalog.overloads(name).forEach(other -> new OnRelation(other, null).check(catalog, user));
    }
  }

  /**
   * To go on applying a policy that uses this view or function, which may be replaced by a narrower
   * one.
   */
  record SameDefinition(Definition definition) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      RelationEntry used = definition.entry();
      // A policy that was created again with the same text uses whatever has that name now.
      Optional<RelationEntry> namesake = catalog.get(Keyspace.RELATIONS, used.key());
      Stream<RelationEntry> renamed =
          namesake.filter(found -> found.oid() == used.oid()).isPresent()
              ? Stream.empty()
              : catalog.list(Keyspace.RELATIONS, used.schema()).stream()
                  .filter(found -> found.oid() == used.oid());
      if (Stream.concat(namesake.stream(), renamed)
          .anyMatch(now -> !definition.isKeptBy(now, catalog))) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied: a policy uses %s %s, which was replaced after this statement's snapshot"
                .formatted(used.kind(), used.name()));
      }
    }
  }

  /** A schema that does not exist needs nothing: naming it fails by itself. */
  record OnSchema(String name, @Nullable Privilege privilege) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      catalog
          .get(Keyspace.SCHEMAS, name)
          .ifPresent(schema -> user.require(privilege, schema.access(), "schema", name));
    }
  }

  /** To create a table in a catalog's namespace, which has no entry until it has a grant. */
  record CreateOutside(String schema) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      Access access =
          catalog
              .get(Keyspace.SCHEMAS, schema)
              .orElseGet(() -> SchemaEntry.outside(schema))
              .access();
      user.require(Privilege.CREATE, access, "schema", schema);
    }
  }

  record OnModel(String name, @Nullable Privilege privilege) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      catalog
          .get(Keyspace.MODELS, name)
          .ifPresent(model -> user.require(privilege, model.access(), "model", name));
    }
  }

  /** To read a location's files. It fails with 42704 once no location of that name has the URL. */
  record OnLocation(String name, String url) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      LocationEntry location =
          catalog
              .get(LocationEntry.KEYSPACE, name)
              .filter(found -> found.url().equals(url))
              .orElseThrow(() -> LocationEntry.KEYSPACE.missing(name));
      user.require(Privilege.USAGE, location.access(), "location", name);
    }
  }

  /** Fails with 42704, since the answers of a dropped model would be paid for and not kept. */
  record ModelExists(String name) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      if (!catalog.contains(Keyspace.MODELS, name)) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "model \"" + name + "\" was dropped while in use");
      }
    }
  }

  /** To go on using a role's stored answers. Being an administrator does not meet it. */
  record SharesAnswers(String role) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      if (!user.roles().contains(role)) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied: %s has left role %s, whose stored answers this was using. Run it again, or RESUME a job, to go on without them"
                .formatted(user.name(), role));
      }
    }
  }

  /** A text whose answer has been erased would be asked about again, and could get another. */
  record AnswersKept(String model, long firstGeneration, long generation)
      implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      if (catalog.get(Keyspace.MODELS, model).orElse(null) instanceof ModelEntry now
          && now.cacheGeneration() != generation) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            now.origin().generation() == firstGeneration
                ? "the stored answers of model \"" + model + "\" were cleared while in use"
                : "model \"" + model + "\" was dropped and created again while in use");
      }
    }
  }

  /** To send a column's values to a model. */
  record SendColumn(String columnId, String model) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      if (catalog.get(ColumnRule.KEYSPACE, columnId).orElse(null) instanceof ColumnRule rule
          && !rule.models().contains(model)) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "column %s may not be sent to model \"%s\": it permits %s"
                .formatted(
                    rule.origin(),
                    model,
                    rule.models().isEmpty() ? "none" : String.join(", ", rule.models())));
      }
    }
  }

  /** To use a function's result as free of a column's rule. */
  record Released(String columnId, int function) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      if (catalog.get(ColumnRule.KEYSPACE, columnId).orElse(null) instanceof ColumnRule rule
          && !rule.releaser(catalog).equals(Optional.of(function))) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "column %s is no longer released by the function that this statement calls"
                .formatted(rule.origin()));
      }
    }
  }

  /** To send a function's result to a model, which needs either of these. */
  record SendReleased(SendColumn raw, Released released) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      if (!released.isMet(catalog, user)) {
        raw.check(catalog, user);
      }
    }
  }

  /**
   * What the query of a view needs, and so its owner. Only one who may share lends it to the
   * reader.
   */
  record InView(RelationEntry view, RequiredPrivilege need) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      new Lent(ownerIn(catalog), need).check(catalog, user);
    }

    /** The need of the view's new owner, if the catalog's uncommitted changes give it one. */
    public Optional<RequiredPrivilege> forStagedOwner(CatalogView catalog) {
      String owner = ownerIn(catalog);
      return owner.equals(ownerIn(catalog.committed()))
          ? Optional.empty()
          : Optional.of(new Lent(owner, need));
    }

    private String ownerIn(CatalogView catalog) {
      return DroppedRelation.lastAccess(catalog, view).owner();
    }
  }

  /** What a role needs on the user's behalf. */
  record Lent(String role, RequiredPrivilege need) implements RequiredPrivilege {
    @Override
    public void check(CatalogView catalog, Principal user) {
      Principal owner = Principal.evenIfDropped(catalog, role);
      need.check(catalog, owner);
      if (!mayShare(catalog, owner)) {
        need.check(catalog, user);
      }
    }
  }
}
