package dev.lanternfish.engine.activity;

import dev.lanternfish.catalog.RequiredPrivilege;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The record that must be in the store before a statement's first row. Its write can begin early,
 * on a guess of what the statement reads, and is repeated if the guess was wrong. For the
 * statement's own thread.
 */
final class StartRecord {
  private final TrackedStatement tracked;
  private final Function<Set<RequiredPrivilege>, CompletableFuture<?>> writer;
  private List<String> relations = List.of();
  private @Nullable CompletableFuture<?> write;

  StartRecord(
      TrackedStatement tracked, Function<Set<RequiredPrivilege>, CompletableFuture<?>> writer) {
    this.tracked = tracked;
    this.writer = writer;
  }

  /** Completes once a statement with these needs may use what it reads. */
  CompletableFuture<?> store(Set<RequiredPrivilege> needs) {
    List<String> read = StatementRecords.relations(needs);
    // A guess is made before there is a plan, so it names no models.
    if (write == null || !read.equals(relations) || tracked.isCalling()) {
      relations = read;
      write = writer.apply(needs);
    }
    return write;
  }
}
