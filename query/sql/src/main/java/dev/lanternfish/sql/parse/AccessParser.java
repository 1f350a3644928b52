package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.AccessStatement.Securable;
import dev.lanternfish.sql.statement.Statement;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Statements about users, roles, privileges, locations, notifiers and resource groups. */
final class AccessParser {
  private static final Set<String> PRIVILEGE_WORDS =
      Keywords.words("all select insert update delete truncate usage create execute");
  private static final Set<String> UNSUPPORTED_ATTRIBUTES =
      Keywords.words(
          "createdb createrole noinherit replication bypassrls connection valid in role admin rename");

  private final Tokens tokens;

  AccessParser(Tokens tokens) {
    this.tokens = tokens;
  }

  Optional<Statement> statement() {
    if (tokens.at("grant") || tokens.at("revoke")) {
      return Optional.of(grantOrRevoke(tokens.next().is("grant")));
    }
    if (tokens.accept("alter", "default", "privileges")) {
      return Optional.of(defaultPrivileges());
    }
    if (tokens.accept("reassign", "owned", "by")) {
      List<String> roles = tokens.list(this::grantee);
      tokens.expect("to");
      return Optional.of(new AccessStatement.ReassignOwned(roles, grantee()));
    }
    if (tokens.accept("drop", "owned", "by")) {
      List<String> roles = tokens.list(this::grantee);
      boolean cascade = !tokens.accept("restrict") && tokens.accept("cascade");
      return Optional.of(new AccessStatement.DropOwned(roles, cascade));
    }
    if (tokens.accept("alter", "system", "set")) {
      String setting = OptionParser.settingName(tokens);
      return Optional.of(
          new AccessStatement.AlterSystem(setting, OptionParser.settingValue(tokens, setting)));
    }
    if (tokens.accept("alter", "system", "reset")) {
      return Optional.of(new AccessStatement.AlterSystem(OptionParser.settingName(tokens), null));
    }
    if (tokens.accept("create", "location")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      return Optional.of(
          new AccessStatement.CreateLocation(
              tokens.name(), ifNotExists, OptionParser.optionalWith(tokens)));
    }
    if (tokens.accept("drop", "location")) {
      boolean ifExists = tokens.accept("if", "exists");
      return Optional.of(new AccessStatement.DropLocation(tokens.name(), ifExists));
    }
    if (tokens.accept("create", "notifier")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      return Optional.of(
          new AccessStatement.CreateNotifier(
              tokens.name(), ifNotExists, OptionParser.optionalWith(tokens)));
    }
    if (tokens.accept("alter", "notifier")) {
      String name = tokens.name();
      tokens.expect("set");
      return Optional.of(new AccessStatement.AlterNotifier(name, OptionParser.options(tokens)));
    }
    if (tokens.accept("drop", "notifier")) {
      boolean ifExists = tokens.accept("if", "exists");
      return Optional.of(new AccessStatement.DropNotifier(tokens.name(), ifExists));
    }
    if (tokens.accept("create", "resource", "group")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      return Optional.of(
          new AccessStatement.CreateResourceGroup(
              groupName(), ifNotExists, OptionParser.optionalWith(tokens)));
    }
    if (tokens.accept("alter", "resource", "group")) {
      return Optional.of(alterGroup(groupName()));
    }
    if (tokens.accept("drop", "resource", "group")) {
      boolean ifExists = tokens.accept("if", "exists");
      return Optional.of(new AccessStatement.DropResourceGroup(groupName(), ifExists));
    }
    String object = tokens.peek(1).is("user") ? "user" : "role";
    if (tokens.accept("create", object)) {
      String name = tokens.name();
      Map<String, String> attributes = attributes();
      if (object.equals("user")) {
        attributes.putIfAbsent("login", "true");
      }
      return Optional.of(new AccessStatement.CreateRole(name, attributes));
    }
    if (tokens.accept("alter", object)) {
      return Optional.of(alter(tokens.name()));
    }
    if (tokens.accept("drop", object)) {
      boolean ifExists = tokens.accept("if", "exists");
      return Optional.of(new AccessStatement.DropRoles(tokens.list(tokens::name), ifExists));
    }
    return Optional.empty();
  }

  private String groupName() {
    return tokens.accept("default") ? Workload.DEFAULT_GROUP : tokens.name();
  }

  private Statement alterGroup(String name) {
    if (tokens.accept("reset")) {
      return new AccessStatement.AlterResourceGroup(
          name, Map.of(), tokens.parenthesizedList(tokens::label));
    }
    tokens.expect("set");
    return new AccessStatement.AlterResourceGroup(name, OptionParser.options(tokens), List.of());
  }

  private Statement alter(String name) {
    if (tokens.accept("set")) {
      String setting = OptionParser.settingName(tokens);
      return new AccessStatement.AlterRoleSetting(
          name, setting, OptionParser.settingValue(tokens, setting));
    }
    if (tokens.accept("reset")) {
      if (tokens.at("all")) {
        throw SqlException.unsupported("RESET ALL for a role");
      }
      return new AccessStatement.AlterRoleSetting(name, OptionParser.settingName(tokens), null);
    }
    return new AccessStatement.AlterRole(name, attributes());
  }

  private Map<String, String> attributes() {
    Map<String, String> attributes = new LinkedHashMap<>();
    tokens.accept("with");
    while (!tokens.atStatementEnd()) {
      tokens.refuseAny(UNSUPPORTED_ATTRIBUTES, "role option");
      if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
        OptionParser.put(attributes, "password", tokens.accept("null") ? "" : tokens.string());
      } else if (tokens.at("login") || tokens.at("superuser")) {
        OptionParser.put(attributes, tokens.next().text(), "true");
      } else if (tokens.at("nologin") || tokens.at("nosuperuser")) {
        OptionParser.put(attributes, tokens.next().text().substring("no".length()), "false");
      } else if (!tokens.acceptAny("inherit", "nocreatedb", "nocreaterole")) {
        throw tokens.syntaxError();
      }
    }
    return attributes;
  }

  private Statement grantOrRevoke(boolean grant) {
    tokens.refuseAny(Set.of("references", "trigger", "connect", "grant"), "privilege");
    if (!tokens.peek().isIn(PRIVILEGE_WORDS)) {
      List<String> roles = tokens.list(tokens::name);
      List<String> members = grantees(grant);
      return grant
          ? new AccessStatement.GrantRoles(roles, members)
          : new AccessStatement.RevokeRoles(roles, members);
    }
    List<Named> named = privilegesOn();
    Securable on = securable();
    Set<Privilege> privileges = checked(named, on);
    Map<String, Set<Privilege>> columns = byColumn(named, on);
    return grant
        ? new AccessStatement.Grant(privileges, columns, on, grantees(true))
        : new AccessStatement.Revoke(privileges, columns, on, grantees(false));
  }

  private Statement defaultPrivileges() {
    List<String> creators = List.of();
    List<String> schemas = List.of();
    while (!tokens.at("grant") && !tokens.at("revoke")) {
      if (tokens.accept("for", "role") || tokens.accept("for", "user")) {
        creators = tokens.list(this::grantee);
      } else if (tokens.accept("in", "schema")) {
        schemas = tokens.list(tokens::ownSchema);
      } else {
        throw tokens.syntaxError();
      }
    }
    boolean grant = tokens.next().is("grant");
    List<Named> named = privilegesOn();
    if (named.stream().anyMatch(each -> !each.columns().isEmpty())) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION, "default privileges cannot be set for columns");
    }
    tokens.refuseAny(
        Set.of("sequences", "functions", "routines", "types", "schemas"), "a default privilege on");
    tokens.expect("tables");
    Set<Privilege> privileges = checked(named, new Securable.AllTablesInSchemas(schemas));
    return new AccessStatement.AlterDefaultPrivileges(
        creators, schemas, grant, privileges, grantees(grant));
  }

  /**
   * @param columns empty for the whole object
   */
  private record Named(Privilege privilege, List<String> columns) {}

  /** Empty for ALL on the whole object. */
  private List<Named> privilegesOn() {
    boolean all = tokens.accept("all", "privileges") || tokens.accept("all");
    List<String> columns = all ? tokens.optionalNames() : List.of();
    List<Named> named =
        all
            ? Privilege.ON_COLUMNS.stream()
                .filter(_ -> !columns.isEmpty())
                .map(privilege -> new Named(privilege, columns))
                .toList()
            : tokens.list(this::privilege);
    tokens.expect("on");
    return named;
  }

  private static Map<String, Set<Privilege>> byColumn(List<Named> named, Securable on) {
    Map<String, Set<Privilege>> columns = new LinkedHashMap<>();
    for (Named each : named) {
      for (String column : each.columns()) {
        if (!Privilege.ON_COLUMNS.contains(each.privilege())) {
          throw new SqlException(
              SqlState.INVALID_GRANT_OPERATION,
              "invalid privilege type " + each.privilege() + " for column");
        }
        columns.computeIfAbsent(column, _ -> EnumSet.noneOf(Privilege.class)).add(each.privilege());
      }
    }
    if (!columns.isEmpty() && !(on instanceof Securable.Tables)) {
      throw SqlException.unsupported("a privilege on single columns of ALL TABLES");
    }
    return columns;
  }

  private static Set<Privilege> checked(List<Named> named, Securable on) {
    Set<Privilege> valid =
        switch (on) {
          case Securable.Tables _, Securable.AllTablesInSchemas _ ->
              EnumSet.range(Privilege.SELECT, Privilege.TRUNCATE);
          case Securable.Functions _, Securable.AllFunctionsInSchemas _ ->
              EnumSet.of(Privilege.EXECUTE);
          case Securable.Models _, Securable.Locations _, Securable.Notifiers _ ->
              EnumSet.of(Privilege.USAGE);
          case Securable.Schemas _ -> EnumSet.of(Privilege.USAGE, Privilege.CREATE);
        };
    Set<Privilege> whole = EnumSet.noneOf(Privilege.class);
    for (Named each : named) {
      Privilege privilege = each.privilege();
      if (each.columns().isEmpty()) {
        whole.add(privilege);
      }
      if (!valid.contains(privilege)) {
        throw new SqlException(
            SqlState.INVALID_GRANT_OPERATION,
            "invalid privilege type " + privilege + " for this kind of object");
      }
    }
    return named.isEmpty() ? valid : whole;
  }

  private Named privilege() {
    if (!tokens.peek().isIn(PRIVILEGE_WORDS) || tokens.at("all")) {
      throw tokens.syntaxError();
    }
    Privilege privilege = Privilege.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
    return new Named(privilege, tokens.optionalNames());
  }

  private Securable securable() {
    if (tokens.accept("all", "tables", "in", "schema")) {
      return new Securable.AllTablesInSchemas(tokens.list(tokens::ownSchema));
    }
    if (tokens.accept("all", "functions", "in", "schema")) {
      return new Securable.AllFunctionsInSchemas(tokens.list(tokens::ownSchema));
    }
    // A table may itself be named "model" or "schema".
    boolean keyword = tokens.peek(1).isWordOrName() && !tokens.peek(1).isIn(Set.of("to", "from"));
    if (keyword && tokens.accept("function")) {
      return new Securable.Functions(tokens.list(() -> FunctionParser.signature(tokens)));
    }
    if (keyword && tokens.accept("model")) {
      return new Securable.Models(tokens.list(tokens::name));
    }
    if (keyword && tokens.accept("location")) {
      return new Securable.Locations(tokens.list(tokens::name));
    }
    if (keyword && tokens.accept("notifier")) {
      return new Securable.Notifiers(tokens.list(tokens::name));
    }
    if (keyword && tokens.accept("schema")) {
      return new Securable.Schemas(tokens.list(() -> String.join(".", tokens.dottedName())));
    }
    if (keyword && !tokens.accept("table")) {
      throw SqlException.unsupported(
          "a privilege on " + tokens.peek().text().toUpperCase(Locale.ROOT));
    }
    return new Securable.Tables(tokens.list(tokens::qualifiedName));
  }

  private List<String> grantees(boolean grant) {
    tokens.expect(grant ? "to" : "from");
    List<String> grantees = tokens.list(this::grantee);
    tokens.refuse("with", "grant", "option");
    tokens.refuse("with", "admin", "option");
    if (!grant) {
      tokens.acceptAny("cascade", "restrict");
    }
    return grantees;
  }

  private String grantee() {
    tokens.refuseAny(Set.of("current_user", "current_role", "session_user"), "the grantee");
    return tokens.name();
  }
}
