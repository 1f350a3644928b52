package dev.lanternfish.catalog;

import dev.lanternfish.sql.statement.AccessStatement.Privilege;

/**
 * A webhook that the jobs of those with USAGE on it may notify.
 *
 * @param urlEnv the coordinators' environment variable that holds its address, which is a secret
 */
public record NotifierEntry(String name, String urlEnv, Access access) {
  public static final Keyspace<NotifierEntry> KEYSPACE =
      Keyspace.of("notifier", NotifierEntry.class);

  public NotifierEntry withAccess(Access changed) {
    return new NotifierEntry(name, urlEnv, changed);
  }

  public boolean isUsableBy(Principal user) {
    return user.may(Privilege.USAGE, access);
  }

  public void requireUsableBy(Principal user) {
    user.require(Privilege.USAGE, access, "notifier", name);
  }
}
