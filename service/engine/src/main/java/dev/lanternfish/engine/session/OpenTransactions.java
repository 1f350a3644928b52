package dev.lanternfish.engine.session;

import dev.lanternfish.engine.Coordinators;
import dev.lanternfish.net.Method;
import dev.lanternfish.tables.Tables;

/** Lets a collection know the oldest catalog version that any coordinator is reading. */
final class OpenTransactions {
  private static final Method<Boolean, Long> OLDEST =
      new Method<>("transactions.oldest", Boolean.class, Long.class, Coordinators.TIMEOUT);

  private OpenTransactions() {}

  /** One that does not answer may be reading anything, so nothing more is collected then. */
  static void share(Tables tables, Coordinators coordinators) {
    coordinators.answer(OLDEST, _ -> tables.oldestOpenVersion().orElse(Long.MAX_VALUE));
    tables.learnOldestInUseFrom(
        () ->
            coordinators.peers().stream()
                .map(peer -> coordinators.ask(peer, OLDEST, true))
                .toList()
                .stream()
                .mapToLong(answer -> answer.join().orElse(0L))
                .min());
  }
}
