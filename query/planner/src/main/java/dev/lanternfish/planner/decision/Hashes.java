package dev.lanternfish.planner.decision;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Makes one short text of values of any types, which tells NULL from every other value. */
final class Hashes {
  private static final long LENGTH = 32;

  /** It takes the room of a hash, and equals none. */
  static final Term NONE = new Term.Literal(SqlType.TEXT, "-".repeat((int) LENGTH));

  private Hashes() {}

  static Term of(Collection<? extends Term> values) {
    List<Term> parts = new ArrayList<>(List.of(new Term.Literal(SqlType.TEXT, "")));
    values.forEach(value -> parts.add(call("md5", call("quote_nullable", value))));
    return call("md5", new Term.Call("concat", List.copyOf(parts), SqlType.TEXT));
  }

  /** One of several hashes that were concatenated. */
  static Term at(int index, Term hashes) {
    Term start = new Term.Literal(SqlType.INTEGER, index * LENGTH + 1);
    Term length = new Term.Literal(SqlType.INTEGER, LENGTH);
    return new Term.Call("substr", List.of(hashes, start, length), SqlType.TEXT);
  }

  private static Term call(String function, Term argument) {
    return new Term.Call(function, List.of(argument), SqlType.TEXT);
  }
}
