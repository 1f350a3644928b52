package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.List;

/** Where the calls of a query stand in its text. Inner ones come before those around them. */
public final class CallPlaces {
  public record Span(int start, int end) {
    public boolean contains(Span other) {
      return start <= other.start && other.end <= end;
    }
  }

  /**
   * @param function the very object that the call's syntax has, which tells equal calls apart
   */
  public record Place(QualifiedName function, Span name, List<Span> arguments) {}

  /** An item of a select list, or a function in FROM, that has no alias. */
  public record Unnamed(Expression value, Span span) {}

  private final List<Place> calls = new ArrayList<>();
  private final List<Unnamed> unnamed = new ArrayList<>();

  void add(Place call) {
    calls.add(call);
  }

  void addUnnamed(Expression value, int start, int end) {
    unnamed.add(new Unnamed(value, new Span(start, end)));
  }

  public List<Place> calls() {
    return calls;
  }

  public List<Unnamed> unnamed() {
    return unnamed;
  }
}
