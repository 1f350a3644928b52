package dev.lanternfish.engine.coordination;

import dev.lanternfish.net.Method;
import dev.lanternfish.store.catalog.WritePriority;
import dev.lanternfish.store.catalog.WritePriority.Notice;

/** Tells the other coordinators when this one writes the catalog, so that their reads make way. */
public final class CommitNotices {
  private static final Method<Notice, Boolean> WRITING =
      new Method<>("commits.writing", Notice.class, Boolean.class, Coordinators.TIMEOUT);

  private CommitNotices() {}

  public static void exchange(WritePriority priority, Coordinators coordinators) {
    coordinators.answer(
        WRITING,
        notice -> {
          priority.hear(notice);
          return true;
        });
    priority.announceTo(
        notice ->
            coordinators.peers().stream()
                .filter(peer -> !peer.equals(coordinators.self()))
                .forEach(peer -> coordinators.ask(peer, WRITING, notice)));
  }
}
