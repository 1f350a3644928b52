package dev.lanternfish.plan.logical;

import java.util.List;

/**
 * Rows that are computed once, however many {@link Rel.Shared} nodes read them. It is known by
 * identity, and its variables are its own.
 */
public final class SharedQuery {
  private final Rel rel;
  private final List<Variable> columns;
  private final List<Variable> parameters;

  /**
   * @param parameters the outer variables that it uses. The binder leaves them out.
   */
  public SharedQuery(Rel rel, List<Variable> columns, List<Variable> parameters) {
    this.rel = rel;
    this.columns = columns;
    this.parameters = parameters;
  }

  public Rel rel() {
    return rel;
  }

  public List<Variable> columns() {
    return columns;
  }

  public List<Variable> parameters() {
    return parameters;
  }

  public SharedQuery with(Rel other) {
    return new SharedQuery(other, columns, parameters);
  }
}
