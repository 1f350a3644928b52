package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * One transaction commits between two statements of another, on the same table and key. Chance
 * alone seldom brings the pair and the moment that need a given check, so every one is tried, and
 * chance picks their order, and thus the table that each finds. After each, every acknowledged
 * value and column must be there, once.
 */
final class Meetings {
  /**
   * In a script, {@code #} is the meeting's key, and {@code @} a number of the transaction's own.
   */
  enum Kind {
    INSERT("INSERT INTO t (k, v) VALUES (@, 1)"),
    INSERT_AND_UNDO("INSERT INTO t (k, v) SELECT @, 1; SAVEPOINT a; DELETE FROM t; ROLLBACK TO a"),
    INCREMENT("UPDATE t SET v = v + 1 WHERE k = 0"),
    UPSERT(
        "MERGE INTO t USING (VALUES (#)) n (k) ON t.k = n.k WHEN MATCHED THEN UPDATE SET v = v + 1"
            + " WHEN NOT MATCHED THEN INSERT (k, v) VALUES (n.k, 1)"),
    INSERT_IF_MISSING("INSERT INTO t (k, v) SELECT #, 0 WHERE # NOT IN (SELECT k FROM t)"),
    DRAIN("INSERT INTO archive SELECT k, v FROM t; TRUNCATE t; INSERT INTO t (k, v) SELECT 0, 0"),
    COPY_AND_SWAP("CREATE TABLE t@ AS TABLE t; DROP TABLE t; ALTER TABLE t@ RENAME TO t"),
    RENAME_AND_COPY("ALTER TABLE t RENAME TO t@; CREATE TABLE t AS TABLE t@; DROP TABLE t@"),
    SWAP_COLUMN(
        "ALTER TABLE t ADD w@ int; UPDATE t SET w@ = v; ALTER TABLE t DROP v; ALTER TABLE t RENAME w@ TO v"),
    DRAIN_COLUMN(
        "INSERT INTO archive SELECT k, v FROM t; ALTER TABLE t DROP v; ALTER TABLE t ADD v int; UPDATE t SET v = 0"),
    RETYPE("ALTER TABLE t ALTER v TYPE numeric"),
    ADD_COLUMN("ALTER TABLE t ADD c@ int"),
    ADD_FILLED_COLUMN("ALTER TABLE t ADD c@ int NOT NULL DEFAULT 1"),
    CREATE("CREATE TABLE made AS SELECT @ AS k, 1 AS v"),
    OPTIMIZE("OPTIMIZE t");

    final List<String> script;

    Kind(String script) {
      this.script = Splitter.on(';').splitToList(script);
    }
  }

  /** Each of the others looks like one of these to a transaction that it overtakes. */
  private static final Set<Kind> QUICK =
      EnumSet.of(
          Kind.INSERT,
          Kind.INCREMENT,
          Kind.UPSERT,
          Kind.DRAIN,
          Kind.COPY_AND_SWAP,
          Kind.SWAP_COLUMN,
          Kind.ADD_COLUMN,
          Kind.ADD_FILLED_COLUMN);

  /** These commit beside a plain insert, whichever comes first. */
  private static final Set<Kind> TOLERANT =
      EnumSet.of(Kind.INSERT, Kind.INCREMENT, Kind.UPSERT, Kind.ADD_COLUMN, Kind.OPTIMIZE);

  /**
   * @param after how many of the slow one's statements have run when the quick one commits
   */
  record Meeting(Kind slow, Kind quick, int after, boolean repeatableRead) {}

  private final Sql slow;
  private final Sql quick;
  private final Map<Integer, Integer> sums = new TreeMap<>();
  private final Map<String, Kind> newColumns = new TreeMap<>();
  private int key;

  Meetings(Sql slow, Sql quick, String schema) throws SQLException {
    this.slow = slow;
    this.quick = quick;
    slow.run("CREATE SCHEMA %1$s; SET search_path = %1$s".formatted(schema));
    quick.run("SET search_path = " + schema);
    slow.run("CREATE TABLE t AS SELECT 0 AS k, 0 AS v; CREATE TABLE archive (k int, v int)");
  }

  static List<Meeting> all(Random random) {
    List<Meeting> meetings = new ArrayList<>();
    meetings.add(new Meeting(Kind.CREATE, Kind.CREATE, 1, random.nextBoolean()));
    for (Kind slow : EnumSet.complementOf(EnumSet.of(Kind.CREATE))) {
      int last = slow.script.size();
      for (int after = slow == Kind.INSERT_AND_UNDO ? last - 1 : 1; after <= last; after++) {
        for (Kind quick : QUICK) {
          // With one snapshot, it makes no difference when the other commits.
          meetings.add(new Meeting(slow, quick, after, after == last && random.nextBoolean()));
        }
      }
    }
    Collections.shuffle(meetings, random);
    return meetings;
  }

  void hold(List<Meeting> meetings) throws SQLException {
    for (Meeting meeting : meetings) {
      key += 3;
      boolean replaced = meeting.slow == Kind.INSERT && meeting.quick == Kind.COPY_AND_SWAP;
      if (replaced) {
        // A copy of a copy differs in nothing but its id.
        run(quick, meeting.quick.script, key);
      }
      boolean committed = hold(meeting);
      boolean tolerated =
          (meeting.slow == Kind.INSERT && TOLERANT.contains(meeting.quick))
              || (meeting.quick == Kind.INSERT && TOLERANT.contains(meeting.slow));
      assertThat(committed || !tolerated).as("%s commits", meeting).isTrue();
      // Its files would lie in the folder of a dropped table, and be collected with that.
      assertThat(committed && replaced).as("%s commits", meeting).isFalse();
      check(meeting);
    }
  }

  /** Returns whether the slow one committed. Nothing waits for a lock, so the quick one does. */
  private boolean hold(Meeting meeting) throws SQLException {
    List<String> script = meeting.slow.script;
    slow.run(meeting.repeatableRead ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN");
    run(slow, script.subList(0, meeting.after), key + 1);
    run(quick, meeting.quick.script, key + 2);
    acknowledged(meeting.quick, key + 2);
    try {
      run(slow, script.subList(meeting.after, script.size()), key + 1);
      slow.run("COMMIT");
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("%s: %s", meeting, e).isIn("40001", "42P07");
      slow.run("ROLLBACK");
      return false;
    }
    acknowledged(meeting.slow, key + 1);
    return true;
  }

  private void run(Sql session, List<String> statements, int own) throws SQLException {
    session.run(String.join(";", statements).replace("#", "" + key).replace("@", "" + own));
  }

  private void acknowledged(Kind kind, int own) {
    switch (kind) {
      case INSERT, INSERT_AND_UNDO, CREATE -> sums.merge(own, 1, Integer::sum);
      case INCREMENT -> sums.merge(0, 1, Integer::sum);
      case UPSERT -> sums.merge(key, 1, Integer::sum);
      case ADD_COLUMN, ADD_FILLED_COLUMN -> newColumns.put("c" + own, kind);
      default -> {}
    }
  }

  private void check(Meeting meeting) throws SQLException {
    if (meeting.slow == Kind.CREATE) {
      slow.run("INSERT INTO archive TABLE made");
    }
    for (Map.Entry<String, Kind> column : newColumns.entrySet()) {
      assertThat(slow.rows("SELECT DISTINCT " + column.getKey() + " IS NULL FROM t"))
          .as("%s", meeting)
          .containsExactly(List.of(column.getValue() == Kind.ADD_COLUMN ? "t" : "f"));
      slow.run("ALTER TABLE t DROP " + column.getKey());
    }
    newColumns.clear();

    Map<Integer, Integer> found = new TreeMap<>();
    List<String> keysOfT = new ArrayList<>();
    for (List<String> row :
        slow.rows("SELECT k, v::int, 't' FROM t UNION ALL SELECT k, v, 'archive' FROM archive")) {
      assertThat(row).as("%s", meeting).doesNotContainNull();
      found.merge(Integer.valueOf(row.get(0)), Integer.valueOf(row.get(1)), Integer::sum);
      if (row.get(2).equals("t")) {
        keysOfT.add(row.get(0));
      }
    }
    found.values().removeIf(sum -> sum == 0);
    assertThat(found).as("%s", meeting).isEqualTo(sums);
    assertThat(keysOfT).as("%s", meeting).doesNotHaveDuplicates().contains("0");
  }
}
