package dev.lanternfish.bench.faults;

import dev.lanternfish.fakemodel.Answers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a statement asks about each row of the table {@code source}, and so what each must get back.
 *
 * @param tag is part of every input, so that the gateway counts this statement's requests apart
 * @param poisoned whether the gateway is made to refuse some of the rows
 */
record Prompt(String tag, Function function, boolean poisoned) {
  static final int POISON_EVERY = 29;

  /** A model predicate accepts the ids that are multiples of this. */
  static final int ACCEPT_EVERY = 3;

  enum Function {
    COMPLETE("ai_complete(%s)"),
    PACKED("ai_complete(%s, model => 'packed')"),
    CLASSIFY("ai_classify(%s, ARRAY['a', 'b', 'c', 'd', 'e'])"),
    EMBED("round((ai_embed(%s))[1] * 127.5 + 127.5)::int::text");

    private final String sql;

    Function(String sql) {
      this.sql = sql;
    }
  }

  static Prompt plain(String tag) {
    return new Prompt(tag, Function.COMPLETE, false);
  }

  /** Also in the inputs of the rows that a model predicate rejects. */
  String rejectedTag() {
    return tag + "-rejected";
  }

  String call() {
    return function.sql.formatted(
        "'[tag:%s] ' || id || CASE WHEN id %% %d = 0 THEN '' ELSE ' [tag:%s]' END%s"
            .formatted(
                tag,
                ACCEPT_EVERY,
                rejectedTag(),
                poisoned
                    ? " || CASE WHEN id %% %d = 0 THEN ' POISON' ELSE '' END"
                        .formatted(POISON_EVERY)
                    : ""));
  }

  /**
   * A condition that needs the answer, but whose result is known beforehand, so that the gateway
   * can count the rejected rows. Every text answer lies between 'A' and 'B'.
   */
  String predicate() {
    return "%s < CASE WHEN id %% %d = 0 THEN 'B' ELSE 'A' END".formatted(call(), ACCEPT_EVERY);
  }

  boolean fails(long id) {
    return poisoned && id % POISON_EVERY == 0;
  }

  @Nullable String answer(long id) {
    if (fails(id)) {
      return null;
    }
    String rejected = id % ACCEPT_EVERY == 0 ? "" : " [tag:" + rejectedTag() + "]";
    Answers answers = Answers.to("[tag:" + tag + "] " + id + rejected);
    return switch (function) {
      case COMPLETE, PACKED -> answers.text();
      case CLASSIFY -> answers.choice(List.of("a", "b", "c", "d", "e"));
      case EMBED -> Long.toString(Math.round(answers.embedding()[0] * 127.5 + 127.5));
    };
  }
}
