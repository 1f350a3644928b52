package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.model.Quota.TokenCounting;
import dev.lanternfish.core.model.SingleCall;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Filling a quota that is bound by tokens or by open requests. */
class QuotaUseTest extends Simulated {
  private static final long TOKENS_PER_MINUTE = 6_000_000;
  private static final String TICKET = "x".repeat(494);

  private void startWith(TokenCounting rule) {
    start(3, new Quota(15_000, 0, TOKENS_PER_MINUTE, 0, rule, Duration.ZERO));
    gateway.answerTokens =
        text ->
            (int)
                (48
                    * Math.exp(
                        0.25 * new Random(text.hashCode() * 0x9E3779B97F4A7C15L).nextGaussian()));
  }

  /** The share of the limit that went to whole answers and their prompts. */
  private double usefulShare(Run job) {
    long tokens =
        gateway.arrivals.stream()
            .filter(each -> each.outputTokens < each.cap)
            .mapToLong(each -> each.inputTokens + each.outputTokens)
            .sum();
    return tokens / (job.seconds / 60 * TOKENS_PER_MINUTE);
  }

  @ParameterizedTest
  @CsvSource({
    "PROMPT_PLUS_CAP, 0, 0.68",
    "PROMPT_PLUS_CAP, 4096, 0.55",
    "LARGER, 0, 1.15",
    "PROMPT, 4096, 1.2",
    "USAGE, 0, 0.9"
  })
  void aTokenLimitGoesToWholeAnswers(TokenCounting rule, int cap, double share) {
    startWith(rule);

    Run job =
        world
            .job(rows(TICKET, 20_000))
            .with(run -> run.maxOutputTokens = cap)
            .finish()
            .assertRight();

    assertThat(usefulShare(job)).isGreaterThan(share);
    assertThat(job.stats().retries()).isLessThan(20_000 / 50);
    assertThat(job.stats().outputTokens())
        .isEqualTo(gateway.arrivals.stream().mapToLong(each -> each.outputTokens).sum());
  }

  @ParameterizedTest
  @EnumSource
  void denseTextIsCountedAsTheGatewayCountsIt(TokenCounting rule) {
    startWith(rule);
    gateway.tokensPerByte = _ -> 0.5;

    world.job(rows(TICKET, 2000)).finish().assertRight();

    long counted =
        gateway.arrivals.stream()
            .mapToLong(
                each ->
                    switch (rule) {
                      case PROMPT_PLUS_CAP -> each.inputTokens + each.cap;
                      case LARGER -> Math.max(each.inputTokens, each.cap);
                      case PROMPT, UNCACHED_PROMPT -> each.inputTokens;
                      case USAGE -> each.inputTokens + each.outputTokens;
                    })
            .sum();
    assertThat(world.quota().countedTokens).isEqualTo(counted);
  }

  @Test
  void noCapIsRiskedUnderALimitOrWhereTokensDoNotBind() {
    startWith(TokenCounting.PROMPT_PLUS_CAP);
    world.query(rows(TICKET, 2000)).with(run -> run.maxHedges = 8).finish().assertRight();
    world.quota().quota = new Quota(50, 0, TOKENS_PER_MINUTE, 0);
    world.query(rows("other", 2000)).finish().assertRight();

    assertThat(gateway.arrivals).allMatch(each -> each.cap == 256);
  }

  @Test
  void packingPaysUnderATokenLimit() {
    startWith(TokenCounting.PROMPT_PLUS_CAP);
    gateway.answerTokens = _ -> 5;
    Consumer<Run> wordy =
        run -> {
          run.function = ModelFunction.TRANSLATE;
          run.arguments = List.of("French. ".repeat(100));
        };

    Run plain = world.job(rows("plain", 20_000)).with(wordy).finish().assertRight();
    Run packed =
        world
            .job(rows("packs", 20_000))
            .with(wordy)
            .with(run -> run.packRows = 16)
            .finish()
            .assertRight();

    assertThat(packed.seconds).isLessThan(plain.seconds / 3);
  }

  @Test
  void jobsTakeEqualSharesOfTheTokens() {
    startWith(TokenCounting.USAGE);
    Run wide = world.job(rows("x".repeat(20_000), 1000)).start();
    Run narrow = world.job(rows(TICKET, 20_000)).start();
    world.time.run(30);

    assertThat(narrow.stats().cost() / wide.stats().cost()).isBetween(0.8, 1.25);
  }

  @Test
  void stragglersAreReplacedWhereSlotsAreTheBound() {
    start(3, new Quota(15_000, 0, 0, 512));
    gateway.tailShare = 0.01;

    Run job = world.job(rows("row", 40_000)).with(run -> run.hedging = true).finish().assertRight();

    assertThat(40_000 / job.seconds).isGreaterThan(1300);
    assertThat(gateway.mostOpen).isLessThanOrEqualTo(512);
    assertThat(job.stats().hedges()).isLessThan(40_000 / 50);
  }

  @Test
  void steadyAnswersAreHedgedSoonAfterTheLastOrdinaryOne() {
    gateway.medianSeconds = 3;
    gateway.spread = 0.12;
    gateway.tailShare = 0.02;
    world.job(rows("earlier", 200)).finish();

    List<Run> queries =
        IntStream.range(0, 21)
            .mapToObj(
                i -> world.query(rows("query " + i, 100)).with(run -> run.hedging = true).finish())
            .toList();

    assertThat(queries.stream().map(query -> query.seconds).sorted().toList().get(10))
        .isLessThan(8.5);
    assertThat(queries.stream().mapToLong(query -> query.stats().hedges()).sum())
        .isLessThan(21 * 4);
  }

  @Test
  void aStatementHedgesTheSlowRequestsThatItInherits() {
    world.job(rows("earlier", 100)).finish();
    gateway.tailShare = 1;
    Run lost = world.job(rows("row", 5)).start();
    world.time.run(1);
    gateway.tailShare = 0;
    Run heir = world.job(rows("row", 5)).with(run -> run.hedging = true).start();
    world.time.run(0.1);
    lost.cancel();

    assertThat(heir.finish().assertRight().seconds).isLessThan(3);
  }

  @Test
  void aCallThatHoldsUpAResultIsHedgedWhileOthersAreStillQueued() {
    gateway.tailShare = 1;
    Run job = world.job(rows("row", 30_000)).with(run -> run.hedging = true).start();
    world.time.runUntil(() -> gateway.requestsFor("row 0") == 1, 1);
    gateway.tailShare = 0;
    ((SingleCall) job.asks.getFirst()).hedge();
    world.time.run(3);

    assertThat(job.asks.getFirst()).isDone();
    assertThat(job.stats().hedges()).isOne();
  }

  @Test
  void theCallerKnowsHowManyCallsAreUnsentAndHoldsFewTexts() {
    gateway.medianSeconds = 30;
    Run job = world.job(rows("x".repeat(4000), 5000)).start();
    world.time.run(2);

    assertThat(job.caller.unsent(job.site(0)))
        .isCloseTo(5000L - gateway.arrivals.size(), Offset.offset(120L));
    world.time.run(4);
    assertThat(job.caller.unsent(job.site(0))).isZero();
    assertThat(job.caller.heldBytes()).isLessThanOrEqualTo(4 << 20);
    world.kill(world.workers.getFirst());
    job.finish().assertRight();
  }
}
