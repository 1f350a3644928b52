package dev.lanternfish.exec.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long MB = 1 << 20;
  private final MemoryPool pool = new MemoryPool(100 * MB);

  @Test
  void aUserWhoHoldsLittleIsAdmittedPastOneWhoHasFilledThePool() {
    assertThat(queriesAdmitted("ana")).isEqualTo(20);
    assertThat(queriesAdmitted("bo")).isEqualTo(2);
    IntStream.range(0, 50).forEach(user -> queriesAdmitted("user " + user));
    assertThat(pool.usedBytes()).isLessThanOrEqualTo(115 * MB);
  }

  @Test
  void oneUsersCrowdOfScansLeavesRoomForManySmallQueries() {
    pool.account("job", "nightly", true, Reserve.JOB).tryAdmit(20 * MB);
    assertThat(queriesAdmitted("ana")).isEqualTo(8);
    assertThat(pool.account("look-up", "ana", false, Reserve.SMALL).tryAdmit(MB)).isTrue();
    assertThat(IntStream.range(0, 35))
        .allMatch(i -> pool.account("small" + i, "user" + i, true, Reserve.SMALL).tryAdmit(MB));
  }

  private int queriesAdmitted(String user) {
    int admitted = 0;
    while (pool.account(user + admitted, user, false, Reserve.NONE).tryAdmit(5 * MB)) {
      admitted++;
    }
    return admitted;
  }

  @Test
  void oneUsersCursorsLeaveRoomForOthers() {
    for (boolean calling : new boolean[] {false, true}) {
      MemoryPool shared = new MemoryPool(1000);
      int admitted = 0;
      while (shared.account("c" + admitted, "ana", calling, Reserve.CURSOR).tryAdmit(50)) {
        admitted++;
      }
      assertThat(admitted).isEqualTo(calling ? 9 : 15);
      assertThat(shared.account("query", "ana", calling, Reserve.NONE).tryAdmit(50)).isTrue();
      assertThat(shared.account("cursor", "bo", calling, Reserve.CURSOR).tryAdmit(50)).isTrue();
    }
  }

  @Test
  void anAdmittedMinimumIsThereWhenThePoolIsFull() {
    TaskMemory small = pool.account("small", false);
    assertThat(small.tryAdmit(MB)).isTrue();
    assertThat(pool.account("large", false).tryAdmit(99 * MB)).isTrue();
    Reservation reservation = small.reserve(MB);
    assertThat(reservation.tryResize(MB)).isTrue();
    assertThat(reservation.tryResize(2 * MB)).isFalse();
    assertThat(pool.account("late", false).tryAdmit(MB)).isFalse();
  }

  @Test
  void growthLeavesRoomToAdmitOthers() {
    assertThat(pool.account("a", false).reserve().tryResize(61 * MB)).isFalse();
    assertThat(pool.account("a", false).reserve().tryResize(60 * MB)).isTrue();
    assertThat(pool.account("b", false).reserve().tryResize(21 * MB)).isFalse();
    assertThat(pool.account("b", false).reserve().tryResize(20 * MB)).isTrue();
    assertThat(pool.account("c", false).tryAdmit(20 * MB)).isTrue();
  }

  @Test
  void waitingCallsLeaveRoomForPlainSql() {
    int admitted = 0;
    while (pool.account("call" + admitted, true).tryAdmit(MB)) {
      admitted++;
    }
    assertThat(admitted).isEqualTo(60);
    assertThat(pool.account("plain", false).tryAdmit(40 * MB)).isTrue();
  }

  @Test
  void aStatementAloneIsAdmittedWhateverItsSizeButCannotAddTasksWithoutEnd() {
    assertThat(pool.account("q", true).tryAdmit(90 * MB)).isTrue();
    assertThat(pool.account("q", true).tryAdmit(90 * MB)).isFalse();
  }

  @Test
  void deferredMinimumsCountAsTheyAreUsedAndFailOnlyPastThePool() {
    TaskMemory task = pool.account("q", false);
    task.deferMinimums();
    List<Reservation> all = Stream.generate(() -> task.reserve(MB)).limit(200).toList();
    assertThat(pool.usedBytes()).isZero();
    assertThat(all.subList(0, 110)).allMatch(each -> each.tryResize(MB));
    task.checkOverdraft();
    assertThat(all).allMatch(each -> each.tryResize(MB));
    assertThatThrownBy(task::checkOverdraft).hasMessageContaining("out of memory");
  }

  @Test
  void twoStatementsCannotEachOverdrawThePool() {
    List<TaskMemory> tasks = List.of(pool.account("q", false), pool.account("r", false));
    for (TaskMemory task : tasks) {
      task.deferMinimums();
      assertThat(task.reserve(80 * MB).tryResize(80 * MB)).isTrue();
    }
    assertThatThrownBy(tasks.getLast()::checkOverdraft).hasMessageContaining("out of memory");
  }

  @Test
  void closingATaskFreesAllEvenIfItsOperatorsCloseLater() {
    TaskMemory task = pool.account("q", false);
    task.tryAdmit(MB);
    Reservation reservation = task.reserve(MB);
    reservation.forceResize(5 * MB);
    task.close();
    assertThat(pool.usedBytes()).isZero();
    reservation.forceResize(9 * MB);
    reservation.close();
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void parkedScansOverdrawAFullPoolOneAtATime() {
    pool.account("idle", false).tryAdmit(100 * MB);
    Reservation first = pool.account("a", false).tryReclaim(16 * MB).orElseThrow();
    TaskMemory second = pool.account("b", false);
    assertThat(second.tryReclaim(16 * MB)).isEmpty();
    assertThat(second.isWantedByOthers()).isTrue();
    first.close();
    assertThat(second.tryReclaim(16 * MB)).isPresent();
    assertThat(pool.usedBytes()).isEqualTo(116 * MB);
  }

  @Test
  void whatCannotSpillFailsWithItsName() {
    assertThatThrownBy(() -> pool.account("q", false).reserve().resize(70 * MB, "a sort"))
        .hasMessageContaining("a sort needs 70 MB");
  }

  @Test
  void spillTakesOnlyAShareOfTheDiskAndTheStatementThatPassesItFails() {
    TaskMemory hog = pool.account("hog", false);
    hog.spill(250 * MB, 1000 * MB);
    assertThatThrownBy(() -> hog.spill(MB, 750 * MB)).hasMessageContaining("one statement");
    pool.account("b", false).spill(200 * MB, 750 * MB);
    TaskMemory late = pool.account("late", false);
    assertThatThrownBy(() -> late.spill(51 * MB, 550 * MB)).hasMessageContaining("together");
    hog.unspill(250 * MB);
    late.spill(51 * MB, 800 * MB);
  }

  private boolean admits(String user, Reserve reserve, boolean fewRows, boolean idle) {
    TaskMemory task = pool.account("q" + pool.usedBytes(), user, false, reserve);
    task.watchClient(() -> idle, fewRows);
    return task.tryAdmit(5 * MB);
  }

  @Test
  void idleStatementsKeepOutOnlyTheirOwnUsersLargeResults() {
    while (admits("ana", Reserve.SMALL, false, true)) {}
    assertThat(pool.usedBytes()).isEqualTo(100 * MB);

    assertThat(admits("bo", Reserve.NONE, false, false)).isTrue();
    assertThat(admits("cy", Reserve.CURSOR, false, false)).as("beside a busy one").isFalse();
    assertThat(admits("ana", Reserve.SMALL, true, false)).isTrue();
    assertThat(admits("cy", Reserve.SMALL, false, false)).isTrue();
    assertThat(admits("cy", Reserve.SMALL, false, false)).as("past the reserve").isFalse();
  }

  @Test
  void idleStatementsOfEverMoreUsersOverdrawThePoolOnlySoFar() {
    for (int user = 0; user < 100; user++) {
      admits("user" + user, Reserve.NONE, false, true);
    }
    assertThat(pool.usedBytes()).isEqualTo(130 * MB);
  }
}
