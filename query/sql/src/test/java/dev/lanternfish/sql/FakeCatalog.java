package dev.lanternfish.sql;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.bind.Binder;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** A catalog built from CREATE statements. Models are "small", "warm" and "vectors". */
public final class FakeCatalog implements BinderCatalog {
  private static final Gateway GATEWAY =
      new Gateway(
          "main",
          URI.create("http://127.0.0.1:1/v1"),
          new Quota(1, 0, 0, 0),
          null,
          Duration.ofSeconds(1),
          Gateway.Http.AUTO);

  public final Set<String> privilegesChecked = new TreeSet<>();
  private final Map<String, Relation> relations = new HashMap<>();

  public FakeCatalog(String definitions) {
    for (Statement statement : SqlParser.parse(definitions)) {
      Relation relation =
          statement instanceof SchemaStatement.CreateView view
              ? new Relation.View(inPublic(view.name()), view.columnNames(), view.query().sql())
              : table((SchemaStatement.CreateTable) statement);
      relations.put(relation.name().name(), relation);
    }
  }

  public Binder binder() {
    return new Binder(
        this,
        new StatementContext(
            "q", "c", "ana", false, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT),
        () -> CancellationCheck.begin(new CompletableFuture<>()));
  }

  private static Relation table(SchemaStatement.CreateTable table) {
    List<ColumnDefinition> definitions =
        table.columns().stream().map(ColumnDefinition.class::cast).toList();
    List<Column> columns = definitions.stream().map(ColumnDefinition::column).toList();
    return new Relation.Table(
        inPublic(table.name()),
        definitions,
        new ScanSource.Table(table.name().name(), columns, "metadata"));
  }

  private static QualifiedName inPublic(QualifiedName name) {
    return new QualifiedName("public", name.name());
  }

  @Override
  public Optional<Relation> relation(QualifiedName name) {
    return Optional.ofNullable(relations.get(name.name()));
  }

  @Override
  public void checkPrivilege(Relation relation, Privilege privilege) {
    privilegesChecked.add(privilege + " " + relation.name().name());
  }

  @Override
  public boolean isOpenToUser(Relation relation) {
    return true;
  }

  @Override
  public BinderCatalog insideView(Relation.View view) {
    return this;
  }

  @Override
  public Model model(String name, Model.Kind kind) {
    String chosen = name != null ? name : kind == Model.Kind.CHAT ? "small" : "vectors";
    Model.Kind actual = chosen.equals("vectors") ? Model.Kind.EMBEDDING : Model.Kind.CHAT;
    return new Model(
        chosen,
        GATEWAY,
        actual,
        chosen,
        0,
        0,
        chosen.equals("warm") ? 1 : 0,
        0,
        1,
        Duration.ofDays(1),
        0);
  }

  @Override
  public ScanSource files(String format, String path, Map<String, String> options) {
    return new ScanSource.Coordinator(path, List.of(new Column(format + options, SqlType.TEXT)));
  }

  @Override
  public Optional<CatalogFunction> function(String name, int argumentCount) {
    return Optional.ofNullable(
        switch (name) {
          case "regclassin" ->
              new CatalogFunction.Computed(List.of(SqlType.TEXT), SqlType.OID, _ -> 7L);
          case "regclassout" ->
              new CatalogFunction.Inlined(
                  List.of(SqlType.OID),
                  SqlType.TEXT,
                  "(SELECT body FROM tickets WHERE id = $1::bigint)");
          default -> null;
        });
  }
}
