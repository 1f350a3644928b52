package dev.lanternfish.exec.call;

import static com.google.common.base.Preconditions.checkState;
import static dev.lanternfish.core.type.SqlType.BIGINT;
import static dev.lanternfish.core.type.SqlType.BOOLEAN;
import static dev.lanternfish.core.type.SqlType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.expr.Expr.ColumnRef;
import dev.lanternfish.core.model.Agreement;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.TestTask;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.ModelCall.Step;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.proxy.Headroom;
import dev.lanternfish.proxy.Learner;
import dev.lanternfish.proxy.ProxyCache;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The input is (id, text), so the first answer is column 2 and the reason it failed column 3. */
class CallOperatorTest {
  private static final int SLACK = 8;
  private static final int PAGE_ROWS = 10;
  private static final Expr ID = new ColumnRef(0, BIGINT);
  private static final Expr BODY = new ColumnRef(1, TEXT);
  static final Model MODEL = modelAt("g");

  private final AtomicLong scanned = new AtomicLong();
  private final CallCounters counters = new CallCounters(new LongAdder());
  private final FakeCaller caller = new FakeCaller(CallOperatorTest::answer);
  private ModelSettings settings = ModelSettings.DEFAULT;
  private LongFunction<String> body = Long::toString;
  private ClientDemand demand = ClientDemand.all();
  private int drivers = 1;
  private byte[] storedProxy = {};
  private TestTask task;

  private static Model modelAt(String gateway) {
    return new Model(
        "m",
        new Gateway(
            gateway,
            URI.create("http://unused"),
            new Quota(1000, 0, 0, 0),
            null,
            Duration.ZERO,
            Gateway.Http.AUTO),
        Model.Kind.CHAT,
        "m",
        1,
        1,
        0,
        0,
        1,
        Duration.ZERO,
        0);
  }

  /** A predicate at site n accepts the multiples of n. */
  private static Answer answer(CallSite site, String text) {
    if (text.equals("bad")) {
      return new Answer.RowFailure(Answer.Reason.REFUSED, "no");
    }
    if (text.equals("fatal")) {
      throw new SqlException(SqlState.INVALID_PASSWORD, "bad key");
    }
    return new Answer.Value(
        site.function() == ModelFunction.FILTER
            ? Long.parseLong(text) % site.id() == 0
            : "A" + text.strip());
  }

  private static Step summarize(int site, Expr guard, Expr text) {
    return new Step(
        List.of(new Ask(new CallSite(site, ModelFunction.SUMMARIZE, MODEL), guard, List.of(text))),
        null);
  }

  private static Step multiplesOf(int number, int answerColumn) {
    Ask ask =
        new Ask(
            new CallSite(number, ModelFunction.FILTER, MODEL),
            null,
            List.of(BODY, new Expr.Constant(TEXT, "?")));
    return new Step(List.of(ask), new ColumnRef(answerColumn, BOOLEAN));
  }

  private void start(
      long rows, List<Step> steps, List<Integer> outputs, boolean ordered, long limit) {
    task =
        new TestTask(
            settings,
            drivers,
            driver ->
                LongStream.range(0, driver == 0 ? rows / PAGE_ROWS : 0)
                    .peek(_ -> scanned.addAndGet(PAGE_ROWS))
                    .mapToObj(
                        page ->
                            Values.page(
                                List.of(BIGINT, TEXT),
                                LongStream.range(page * PAGE_ROWS, (page + 1) * PAGE_ROWS)
                                    .mapToObj(id -> Arrays.<Object>asList(id, body.apply(id)))
                                    .toList()))
                    .iterator());
    start(TestTask.scan(BIGINT, TEXT), steps, outputs, ordered, limit);
  }

  private void start(
      PlanNode input, List<Step> steps, List<Integer> outputs, boolean ordered, long limit) {
    task.start(
        new ModelCall(input, steps, outputs, ordered, limit, Pace.NONE),
        new CallOperators(
            new CallEnvironment(
                () -> caller,
                1,
                SLACK,
                _ -> demand,
                Map.of(),
                new SearchOrder(),
                new ProxyCache(_ -> storedProxy),
                counters)));
  }

  private void startSummaries(long rows, boolean ordered) {
    start(rows, List.of(summarize(0, null, BODY)), List.of(0, 2), ordered, Limit.ALL);
  }

  private static List<List<Object>> summaries(LongStream ids) {
    return ids.mapToObj(id -> List.<Object>of(id, "A" + id)).toList();
  }

  /** Waits until a count that has begun to rise stands still. */
  private static long settled(LongSupplier count) {
    AtomicLong last = new AtomicLong();
    await()
        .pollInterval(Duration.ofMillis(150))
        .atMost(Duration.ofSeconds(30))
        .until(() -> count.getAsLong() > 0 && last.getAndSet(count.getAsLong()) == last.get());
    return last.get();
  }

  @AfterEach
  void everythingIsFreed() {
    task.close();
    await().until(() -> task.memory.usedBytes() == 0 && caller.closes.get() > 0);
  }

  @Test
  void eachAnswerJoinsItsOwnRow() throws Exception {
    startSummaries(5000, false);
    assertThat(task.readAll())
        .containsExactlyInAnyOrderElementsOf(summaries(LongStream.range(0, 5000)));
    assertThat(caller.calls()).isEqualTo(5000);
  }

  /** Its words tell whether a text is "even", though not for one that is a number. */
  private static byte[] proxyOfEvenTexts() {
    List<Slice> texts =
        IntStream.range(0, 1000)
            .mapToObj(
                i -> Slices.utf8Slice(i % 5 == 0 ? "" + i : (i % 2 == 0 ? "even" : "odd") + "!"))
            .toList();
    var teacher =
        new Learner.Teacher() {
          @Override
          public void ask(List<Slice> asked, Learner.Answers answers) {
            IntStream.range(0, asked.size()).forEach(i -> answers.accept(i, 1 - i % 2));
          }

          @Override
          public void checkNotCancelled() {}
        };
    return new Learner(teacher, 2, new Agreement(0.99, 0), Headroom.NONE)
        .learn(
            texts,
            List.of(),
            texts.stream().map(text -> Slices.utf8Slice(text.toStringUtf8() + "?")).toList(),
            null)
        .orElseThrow()
        .encode();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallWithAProxyRunsOnSeveralDriversUnlessItKeepsOrder(boolean ordered) throws Exception {
    drivers = 6;
    storedProxy = proxyOfEvenTexts();
    body = id -> id % 3 == 0 ? "" + (100 + id % 800) : id % 2 == 0 ? "even" : "odd";
    Ask ask = multiplesOf(2, 2).asks().getFirst();
    var step =
        new Step(
            List.of(new Ask(ask.site().withProxy("key"), null, ask.arguments())),
            new ColumnRef(2, BOOLEAN));

    start(6000, List.of(step), List.of(0), ordered, Limit.ALL);

    assertThat(task.readAll().stream().map(List::getFirst).sorted().toList())
        .isEqualTo(LongStream.range(0, 3000).mapToObj(half -> 2 * half).toList());
    assertThat(caller.calls()).isEqualTo(2000);
    await().until(() -> caller.closes.get() == (ordered ? 1 : 3));
  }

  @Test
  void orderIsKeptWhenAsked() throws Exception {
    startSummaries(5000, true);
    assertThat(task.readAll()).isEqualTo(summaries(LongStream.range(0, 5000)));
  }

  @Test
  void aStragglerHoldsUpNoOtherRow() throws Exception {
    caller.hold("0"::equals);
    startSummaries(3000, false);
    assertThat(task.read(2999)).hasSize(2999);
    caller.release();
    assertThat(task.readAll()).isEqualTo(summaries(LongStream.of(0)));
  }

  @Test
  void aFalseGuardOrANullInputMakesNoCall() throws Exception {
    body = id -> id == 1 ? null : Long.toString(id);
    Expr firstThree = Functions.call("<", List.of(ID, new Expr.Constant(BIGINT, 3L)));
    start(10, List.of(summarize(0, firstThree, BODY)), List.of(2), true, Limit.ALL);
    assertThat(task.readAll())
        .extracting(List::getFirst)
        .containsExactly("A0", null, "A2", null, null, null, null, null, null, null);
    assertThat(caller.texts(0)).containsExactly("0", "2");
  }

  @Test
  void aCallCanUseAnEarlierAnswer() throws Exception {
    start(
        500,
        List.of(summarize(0, null, BODY), summarize(1, null, new ColumnRef(2, TEXT))),
        List.of(0, 4),
        false,
        Limit.ALL);
    assertThat(task.readAll())
        .hasSize(500)
        .allSatisfy(row -> assertThat(row.get(1)).isEqualTo("AA" + row.get(0)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLimitBoundsPredicatesBySlackAndLaterCallsExactly(boolean ordered) throws Exception {
    start(
        100_000, List.of(multiplesOf(7, 2), summarize(0, null, BODY)), List.of(0, 4), ordered, 20);
    List<List<Object>> rows = task.readAll();
    assertThat(rows).hasSize(20).isSubsetOf(summaries(LongStream.range(0, 100).map(i -> 7 * i)));
    if (ordered) {
      assertThat(rows).isEqualTo(summaries(LongStream.range(0, 20).map(i -> 7 * i)));
    }
    assertThat(caller.texts(7))
        .filteredOn(text -> Long.parseLong(text) % 7 == 0)
        .hasSizeLessThanOrEqualTo(20 + SLACK);
    assertThat(caller.texts(0)).hasSize(20);
  }

  @Test
  void noRowOfALimitIsPaidForWhileTheRestCanStillBeLost() {
    Iterator<Page> lostHalfway =
        IntStream.range(0, 100)
            .peek(page -> checkState(page < 90, "the worker was lost"))
            .peek(_ -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2)))
            .mapToObj(_ -> Values.page(List.of(BIGINT, TEXT), List.of(List.of(1L, "1"))))
            .iterator();
    task = new TestTask(settings, 1, _ -> lostHalfway);
    start(
        new Limit(TestTask.scan(BIGINT, TEXT), 0, 100),
        List.of(summarize(0, null, BODY)),
        List.of(2),
        false,
        Limit.ALL);
    assertThatThrownBy(task::readAll).rootCause().hasMessage("the worker was lost");
    assertThat(caller.calls()).isZero();
  }

  @Test
  void theClientsDemandPacesTheCalls() throws Exception {
    demand = new ClientDemand(5);
    startSummaries(1000, false);
    assertThat(task.read(5)).hasSize(5);
    assertThat(settled(caller::calls)).isEqualTo(5);
    demand.raiseTo(Limit.ALL);
    assertThat(task.readAll()).hasSize(995);
  }

  @Test
  void theMoreSelectivePredicateMovesFirst() throws Exception {
    start(10_000, List.of(multiplesOf(1, 2), multiplesOf(10, 4)), List.of(0), false, Limit.ALL);
    assertThat(task.readAll())
        .hasSize(1000)
        .allSatisfy(row -> assertThat((Long) row.getFirst() % 10).isZero());
    // In the plan's order it would be 20,000, and in the best 11,000.
    assertThat(caller.calls()).isLessThan(11_500);
  }

  @Test
  void aPredicateWhoseAnswersAreStoredMovesFirst() throws Exception {
    caller.storedSite = 2;
    start(10_000, List.of(multiplesOf(3, 2), multiplesOf(2, 4)), List.of(0), false, Limit.ALL);
    assertThat(task.readAll()).hasSize(1667);
    assertThat(caller.texts(3)).hasSizeLessThan(6000);
  }

  @Test
  void theNullPolicyGivesNullAndTheReason() throws Exception {
    settings =
        new ModelSettings(
            ModelSettings.ErrorPolicy.NULL,
            ModelSettings.Cache.ON,
            ModelSettings.Hedging.ON,
            16,
            ModelSettings.Budget.UNLIMITED);
    body = id -> id == 4 ? "bad" : Long.toString(id);
    start(10, List.of(summarize(0, null, BODY)), List.of(2, 3), true, Limit.ALL);
    assertThat(task.readAll().subList(3, 5))
        .containsExactly(Arrays.asList("A3", null), Arrays.asList(null, "refused: no"));
    assertThat(counters.failedRows()).isEqualTo(Map.of(Answer.Reason.REFUSED, 1L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theErrorPolicyFailsTheStatement(boolean ordered) {
    body = id -> id == 4 ? "bad" : Long.toString(id);
    startSummaries(10, ordered);
    assertThatThrownBy(task::readAll)
        .rootCause()
        .hasMessageContaining("ai_summarize failed for a row: refused");
  }

  @Test
  void aFailureBeyondAnOrderedLimitDoesNotCount() throws Exception {
    body = id -> id == 4 ? "bad" : Long.toString(id);
    start(10, List.of(multiplesOf(1, 2)), List.of(0), true, 4);
    assertThat(task.readAll()).hasSize(4);
  }

  @Test
  void aStatementFailureIsNotTurnedIntoNull() {
    settings =
        new ModelSettings(
            ModelSettings.ErrorPolicy.NULL,
            ModelSettings.Cache.ON,
            ModelSettings.Hedging.ON,
            16,
            ModelSettings.Budget.UNLIMITED);
    body = id -> id == 4 ? "fatal" : Long.toString(id);
    startSummaries(10, false);
    assertThatThrownBy(task::readAll).rootCause().hasMessage("bad key");
  }

  @Test
  void aStalledGatewayStopsTheScanWithinTheBudget() throws Exception {
    body = id -> id + " ".repeat(100_000);
    caller.hold(_ -> true);
    startSummaries(1000, false);
    assertThat(settled(scanned::get)).isLessThan(250);
    assertThat(task.memory.usedBytes()).isLessThan(TestTask.POOL_BYTES / 3);
    caller.release();
    assertThat(task.readAll())
        .containsExactlyInAnyOrderElementsOf(summaries(LongStream.range(0, 1000)));
  }

  @Test
  void longColumnsWaitOnDiskSoThatEveryRowIsAskedAbout() throws Exception {
    body = id -> id + " ".repeat(30_000);
    caller.hold(_ -> true);
    Expr head = Functions.call("left", List.of(BODY, new Expr.Constant(SqlType.INTEGER, 8L)));
    start(1000, List.of(summarize(0, null, head)), List.of(0, 1, 2), false, Limit.ALL);
    await().atMost(Duration.ofSeconds(60)).until(() -> caller.calls() == 1000);
    assertThat(task.memory.usedBytes()).isLessThan(TestTask.POOL_BYTES / 3);
    caller.release();
    assertThat(task.readAll())
        .hasSize(1000)
        .allMatch(
            row ->
                row.equals(List.of(row.get(0), body.apply((Long) row.get(0)), "A" + row.get(0))));
  }

  @Test
  void aStalledGatewayDoesNotHoldUpTheRowsOfAnother() throws Exception {
    Expr first = Functions.call("<", List.of(ID, new Expr.Constant(BIGINT, 2000L)));
    Expr rest = Functions.call(">=", List.of(ID, new Expr.Constant(BIGINT, 2000L)));
    CallSite slow = new CallSite(1, ModelFunction.SUMMARIZE, modelAt("slow"));
    List<Ask> arms =
        List.of(new Ask(slow, first, List.of(BODY)), summarize(0, rest, BODY).asks().getFirst());
    caller.stalledSite = 1;
    caller.hold(text -> Long.parseLong(text) < 2000);
    start(3000, List.of(new Step(arms, null)), List.of(0), false, Limit.ALL);

    assertThat(task.read(1000)).allMatch(row -> (Long) row.getFirst() >= 2000);
    assertThat(caller.texts(1)).hasSizeLessThanOrEqualTo(500);
    caller.stalledSite = -1;
    caller.release();
    assertThat(task.readAll()).hasSize(2000);
  }

  @Test
  void aStalledReaderStopsTheCalls() {
    startSummaries(10_000_000, false);
    assertThat(settled(caller::calls)).isLessThan(20_000);
  }
}
