package dev.lanternfish.engine.activity;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.scheduler.Demand;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.ExecutionStats;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import java.util.function.Function;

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

  StartRecord(TrackedStatement tracked, Function<Set<RequiredPrivilege>, CompletableFuture<?>> writer) {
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
