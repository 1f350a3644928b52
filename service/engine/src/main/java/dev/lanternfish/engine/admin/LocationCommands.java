package dev.lanternfish.engine.admin;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.LocationEntry;
import dev.lanternfish.catalog.settings.Options;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.statement.AccessStatement;

/** Creates and drops locations. */
record LocationCommands(StatementScope scope) {
  void create(AccessStatement.CreateLocation create) {
    if (scope.skipsExisting(create.ifNotExists(), LocationEntry.KEYSPACE, create.name())) {
      return;
    }
    var given = new Options("location", create.options());
    String url = given.required("url", LocationCommands::url);
    given.rejectUnknown();
    scope.services().storage().locationFiles().checkUrl(url);
    var entry = new LocationEntry(create.name(), url, Access.ownedBy(CatalogEntry.OWNER));
    scope.change(catalog -> catalog.create(LocationEntry.KEYSPACE, entry.name(), entry));
  }

  private static String url(String value) {
    checkArgument(
        value.matches("s3://[\\w.-]+(/.*)?|(file:)?/.*"),
        "expected s3://bucket/prefix or an absolute path");
    return value;
  }

  void drop(AccessStatement.DropLocation drop) {
    if (!scope.skipsMissing(drop.ifExists(), LocationEntry.KEYSPACE, drop.name())) {
      scope.noteChangedLocation(drop.name());
      scope.change(catalog -> catalog.remove(LocationEntry.KEYSPACE, drop.name()));
    }
  }
}
