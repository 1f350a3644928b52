package dev.lanternfish.engine.query;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.engine.catalog.Work;
import dev.lanternfish.engine.settings.Setting;
import dev.lanternfish.engine.settings.Settings;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.scheduler.piece.CarryOver;
import dev.lanternfish.scheduler.piece.PieceLog;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session or job while it runs the query of a materialized view.
 *
 * @param log a job's own, or one that lasts only as long as the statement
 */
record RefreshCaller(Caller outer, RelationEntry view, Supplier<PieceLog> log, CarryOver kept)
    implements Caller {
  @Override
  public Optional<RelationEntry> refreshing() {
    return Optional.of(view);
  }

  @Override
  public Optional<PieceLog> pieces() {
    return Optional.of(log.get());
  }

  @Override
  public Optional<CarryOver> carryOver() {
    return Optional.of(kept);
  }

  @Override
  public String user() {
    return outer.user();
  }

  @Override
  public int processId() {
    return outer.processId();
  }

  @Override
  public Settings settings() {
    return outer.settings();
  }

  @Override
  public void set(Setting setting, @Nullable String value, boolean local) {
    throw SqlException.unsupported("changing a setting in a materialized view");
  }

  @Override
  public Instant now() {
    return outer.now();
  }

  @Override
  public Work work() {
    return outer.work();
  }

  @Override
  public Draft definitions() {
    return outer.definitions();
  }

  @Override
  public Map<String, ScanSource> pinnedFiles() {
    return outer.pinnedFiles();
  }

  @Override
  public boolean isFresh() {
    return outer.isFresh();
  }

  @Override
  public byte[] once(String name, Supplier<byte[]> make) {
    return outer.once(name, make);
  }

  @Override
  public void commitBefore(String action) {
    throw new SqlException(
        SqlState.ACTIVE_SQL_TRANSACTION, "commit before " + action + " in a materialized view");
  }

  @Override
  public void notice(Notice notice) {
    outer.notice(notice);
  }
}
