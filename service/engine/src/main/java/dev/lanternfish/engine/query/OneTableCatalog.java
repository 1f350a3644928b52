package dev.lanternfish.engine.query;

import dev.lanternfish.core.model.Model;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The catalog for a query of the engine's own, such as a built-in view's. */
public record OneTableCatalog(BinderCatalog outer, Relation.Table only) implements BinderCatalog {
  @Override
  public Optional<Relation> relation(QualifiedName name) {
    return Optional.of(only);
  }

  @Override
  public void checkPrivilege(Relation relation, Privilege privilege) {}

  @Override
  public boolean isOpenToUser(Relation relation) {
    return false;
  }

  @Override
  public BinderCatalog insideView(Relation.View view) {
    return outer.insideView(view);
  }

  @Override
  public Model model(@Nullable String name, Model.Kind kind) {
    return outer.model(name, kind);
  }

  @Override
  public ScanSource files(String format, String path, Map<String, String> options) {
    return outer.files(format, path, options);
  }

  @Override
  public Optional<CatalogFunction> function(String name, int argumentCount) {
    return outer.function(name, argumentCount);
  }
}
