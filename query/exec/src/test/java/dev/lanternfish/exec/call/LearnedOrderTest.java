package dev.lanternfish.exec.call;

import static dev.lanternfish.core.type.SqlType.BIGINT;
import static dev.lanternfish.core.type.SqlType.BOOLEAN;
import static dev.lanternfish.core.type.SqlType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.expr.Expr.ColumnRef;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.TestTask;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.ModelCall.Step;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.proxy.ProxyCache;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A search in the call operator. Each row is an id and a text of made-up words that begins with it.
 */
class LearnedOrderTest {
  private static final int SLACK = 16;
  private static final Expr BODY = new ColumnRef(1, TEXT);
  private static final Expr ANSWER = new ColumnRef(2, BOOLEAN);
  private static final CallSite SITE =
      new CallSite(0, ModelFunction.FILTER, CallOperatorTest.MODEL);
  private static final Ask ASK =
      new Ask(SITE, null, List.of(BODY, new Expr.Constant(TEXT, "Is a parcel lost?")));

  private final AtomicLong scanned = new AtomicLong();
  private final AtomicLong mostHeld = new AtomicLong();
  private LongPredicate passes = id -> id % 100 == 99;
  private LongPredicate looksLikely = id -> passes.test(id);
  private LongPredicate isNull = _ -> false;
  private LongPredicate straggles = _ -> false;
  private Ask ask = ASK;
  private String padding = "";
  private FirstInput first = new FirstInput();
  private ClientDemand demand = ClientDemand.all();
  private int pageRows = 500;
  private SearchOrder order;
  private FakeCaller caller;
  private TestTask task;

  private String text(long id) {
    String words =
        new SplittableRandom(id)
            .ints(6, 0, 300)
            .mapToObj(word -> "" + (char) ('a' + word % 26) + (char) ('a' + word / 26) + "x")
            .collect(Collectors.joining(" "));
    return id + " " + words + (looksLikely.test(id) ? " lost parcel" : "") + padding;
  }

  private static long idOf(String text) {
    return Long.parseLong(text.substring(0, text.indexOf(' ')));
  }

  private static ModelCall search(List<Step> steps, boolean ordered, long limit) {
    return new ModelCall(TestTask.scan(BIGINT, TEXT), steps, List.of(0), ordered, limit, Pace.NONE);
  }

  private void start(int rows, long limit) {
    ModelCall search = search(List.of(new Step(List.of(ask), ANSWER)), false, limit);
    order = new SearchOrder();
    order.allowLearning();
    caller = new FakeCaller((_, text) -> new Answer.Value(passes.test(idOf(text))));
    caller.hold(text -> straggles.test(idOf(text)));
    var pages =
        Lists.partition(LongStream.range(0, rows).boxed().toList(), pageRows).stream()
            .peek(ids -> scanned.addAndGet(ids.size()))
            .peek(_ -> mostHeld.accumulateAndGet(task.memory.usedBytes(), Math::max))
            .map(
                ids ->
                    Lists.transform(
                        ids, id -> Arrays.<Object>asList(id, isNull.test(id) ? null : text(id))))
            .map(values -> Values.page(List.of(BIGINT, TEXT), List.copyOf(values)))
            .iterator();
    task = new TestTask(ModelSettings.DEFAULT, 1, _ -> pages);
    task.start(
        search,
        new CallOperators(
            new CallEnvironment(
                () -> caller,
                1,
                SLACK,
                _ -> demand,
                Map.of(search, first),
                order,
                new ProxyCache(_ -> new byte[0]),
                new CallCounters(new LongAdder()))));
  }

  private List<Long> find(int rows, long limit) throws Exception {
    start(rows, limit);
    return task.readAll().stream().map(row -> (Long) row.getFirst()).toList();
  }

  private List<Long> asked() {
    return caller.texts(0).stream().map(LearnedOrderTest::idOf).toList();
  }

  @AfterEach
  void everythingIsFreed() {
    if (task != null) {
      task.close();
      await()
          .pollInterval(Duration.ofMillis(2))
          .until(() -> task.memory.usedBytes() == 0 && caller.closes.get() > 0);
    }
  }

  @Test
  void rareRowsAreFoundWithFewCallsAndWithoutReadingTheWholeInput() throws Exception {
    assertThat(find(200_000, 100)).hasSize(100).doesNotHaveDuplicates().allMatch(passes::test);
    assertThat(asked())
        .hasSizeLessThan(400)
        .startsWith(LongStream.range(0, 100).boxed().toArray(Long[]::new));
    assertThat(order.wasLearned()).isTrue();
    assertThat(scanned).hasValueLessThan(100_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void theOrderStaysPlainOnceFiveOfTheFirstHundredTextsPass(int early) throws Exception {
    isNull = id -> id % 2 == 1;
    passes = id -> id < 2 * early || id % 200 == 0;
    assertThat(find(10_000, 20)).hasSize(20);
    assertThat(order.wasLearned()).isEqualTo(early == 4);
    assertThat(asked().equals(asked().stream().sorted().toList())).isEqualTo(early == 5);
  }

  @Test
  void tooFewRowsAreAllFoundEvenThoseUnlikeTheRest() throws Exception {
    looksLikely = id -> id % 200 == 99;
    assertThat(find(9900, 100))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, 9900).filter(passes).boxed().toList());
    assertThat(asked()).hasSize(9900).doesNotHaveDuplicates();
  }

  @Test
  void everyFourthRowOfAMisledSearchIsTheOldest() throws Exception {
    passes = id -> id == 500;
    looksLikely = id -> id > 1000;
    assertThat(find(20_000, 1)).containsExactly(500L);
    assertThat(asked().indexOf(500L)).isLessThanOrEqualTo(4 * 500);
  }

  @Test
  void aTextThatCannotBeComputedFailsOnlyASearchThatGetsToIt() throws Exception {
    Expr id = new ColumnRef(0, BIGINT);
    Expr distance = Functions.call("-", List.of(id, new Expr.Constant(BIGINT, 3000L)));
    Expr failsAt3000 =
        Functions.call("<=", List.of(Functions.call("/", List.of(id, distance)), id));
    Expr text =
        new Expr.Special(
            Expr.Form.CASE, List.of(failsAt3000, BODY, new Expr.Constant(TEXT, null)), TEXT);
    ask = new Ask(SITE, null, List.of(text, ASK.arguments().getLast()));
    assertThat(find(5000, 5)).hasSize(5);
    everythingIsFreed();

    first = new FirstInput();
    assertThatThrownBy(() -> find(5000, 100)).hasMessageContaining("division by zero");
  }

  /** Each round ranks the whole pool, so rounds of a few dozen rows would take minutes. */
  @Test
  void aSearchPassesOverLongRunsOfRowsWithoutAText() throws Exception {
    isNull = id -> id >= 200 && id % 1000 > 0;
    passes = id -> id == 499_000;
    assertThat(find(500_000, 2)).containsExactly(499_000L);
    assertThat(asked()).hasSize(699);
  }

  @Test
  void stragglersHoldUpNeitherTheTrialNorARound() throws Exception {
    straggles = id -> !passes.test(id) && id % 40 == 0 && id < 400;
    assertThat(find(50_000, 100)).hasSize(100);
    assertThat(caller.calls()).isLessThan(1000);
  }

  @Test
  void aSearchGoesOnPastATrialThatIsMostlyStragglers() throws Exception {
    straggles = id -> id >= 20 && id < 100;
    start(5000, 100);
    assertThat(task.read(10)).hasSizeGreaterThanOrEqualTo(10);
  }

  @Test
  void aCursorPaysOnlyForWhatItFetches() throws Exception {
    demand = new ClientDemand(10);
    start(50_000, 200);
    assertThat(task.read(10)).hasSize(10);
    assertThat(asked()).filteredOn(passes::test).hasSizeLessThanOrEqualTo(10 + SLACK);
    demand.raiseTo(Limit.ALL);
    assertThat(task.readAll()).hasSize(190);
  }

  @Test
  void aReplayBeginsWithTheRowsThatWerePaidFor() throws Exception {
    find(50_000, 50);
    List<Long> paid = asked();
    everythingIsFreed();

    assertThat(find(50_000, 300)).hasSize(300).doesNotHaveDuplicates();
    assertThat(asked())
        .startsWith(paid.toArray(Long[]::new))
        .doesNotHaveDuplicates()
        .hasSizeLessThan(3000);
  }

  @Test
  void thePoolOfLongTextsIsBoundedInBytes() throws Exception {
    padding = " ".repeat(10_000);
    pageRows = 50;
    assertThat(find(20_000, 3)).hasSize(3);
    assertThat(order.wasLearned()).isTrue();
    assertThat(scanned.get() * padding.length()).isLessThan(TestTask.POOL_BYTES / 2);
  }

  @Test
  void aSearchOfLongTextsHoldsUnderAQuarterOfTheMemory() throws Exception {
    padding = " ".repeat(10_000);
    pageRows = 50;
    assertThat(find(20_000, 5)).hasSize(5);
    assertThat(order.wasLearned()).isTrue();
    assertThat(mostHeld.get()).isPositive().isLessThan(TestTask.POOL_BYTES / 4);
  }

  /** A pool holds about 800 of these rows, of which 8 pass. */
  @Test
  void aPoolThatDriesUpMakesWayForTheNext() throws Exception {
    padding = " ".repeat(10_000);
    pageRows = 50;
    assertThat(find(20_000, 50)).hasSize(50).doesNotHaveDuplicates();
    assertThat(caller.calls()).isLessThan(2000);
  }

  /** The plain order takes 40,000 calls. */
  @Test
  @KnownBug(value = "Z1451", failure = "to be less than: 20000", intermittent = true)
  void aLongSearchOfWideRowsStillSavesCallsAfterAReplay() throws Exception {
    padding = " ".repeat(3000);
    pageRows = 100;
    find(60_000, 150);
    everythingIsFreed();

    assertThat(find(60_000, 400)).hasSize(400).doesNotHaveDuplicates();
    assertThat(caller.calls()).isLessThan(20_000);
  }

  @Test
  void rowsThatWereSetAsideAreAllAskedAboutInTheEnd() throws Exception {
    padding = " ".repeat(10_000);
    pageRows = 37;
    looksLikely = id -> id % 200 == 99;
    assertThat(find(4000, 100)).hasSize(40).doesNotHaveDuplicates();
    assertThat(asked()).hasSize(4000).doesNotHaveDuplicates();
    assertThat(asked().subList(0, 2000)).containsAll(LongStream.range(0, 500).boxed().toList());
  }

  @Test
  void randomSearchesReturnEnoughPassingRowsWithinTheSlack() throws Exception {
    for (int seed = 0; seed < 25; seed++) {
      Random random = new Random(seed);
      int rows = random.nextInt(4000);
      int limit = 1 + random.nextInt(random.nextBoolean() ? 30 : 1500);
      int rarity = 10 + random.nextInt(150);
      int likeness = rarity * (1 + random.nextInt(3)) + random.nextInt(2);
      int nulls = 2 + random.nextInt(20);
      pageRows = 1 + random.nextInt(700);
      passes = id -> id % rarity == 7;
      looksLikely = id -> id % likeness == 7;
      isNull = id -> id % nulls == 0;
      first = new FirstInput();
      List<Long> all =
          LongStream.range(0, rows).filter(passes.and(isNull.negate())).boxed().toList();

      assertThat(find(rows, limit))
          .as("seed %d", seed)
          .hasSize(Math.min(limit, all.size()))
          .doesNotHaveDuplicates()
          .isSubsetOf(all);
      assertThat(asked())
          .doesNotHaveDuplicates()
          .filteredOn(passes::test)
          .hasSizeLessThanOrEqualTo(limit + SLACK);
      everythingIsFreed();
    }
  }

  @Test
  void onlyOnePlainFilterUnderAnUnorderedLimitIsASearch() {
    Step filter = new Step(List.of(ASK), ANSWER);
    Step negated =
        new Step(
            List.of(ASK), Functions.call("=", List.of(ANSWER, new Expr.Constant(BOOLEAN, false))));
    Step varying = new Step(List.of(new Ask(SITE, null, List.of(BODY, BODY))), ANSWER);
    assertThat(SearchOrder.questionOf(search(List.of(filter), false, 5)))
        .contains("Is a parcel lost?");
    assertThat(
            List.of(
                search(List.of(filter), true, 5),
                search(List.of(filter), false, Limit.ALL),
                search(List.of(filter, filter), false, 5),
                search(List.of(negated), false, 5),
                search(List.of(varying), false, 5)))
        .allMatch(call -> SearchOrder.questionOf(call).isEmpty());
  }
}
