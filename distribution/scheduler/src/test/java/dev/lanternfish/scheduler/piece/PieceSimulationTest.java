package dev.lanternfish.scheduler.piece;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ValueRows;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.spi.Split;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A job of two stages, where each piece of the second reads all of the first, whose rows differ in
 * each execution. A seed picks lost workers, takeovers whose old holders run on, writes that fail
 * before or after they take effect, and rewrites of the source's files. The job must commit each of
 * the source's files once, all against one execution of the first stage, and a successor must find
 * every piece that was recorded.
 */
class PieceSimulationTest {
  private static final int SEEDS = 150;
  private static final int FILES = 60;
  private static final Fragment FRAGMENT =
      new Fragment(
          0, new ValueRows(List.of(), List.of()), Fragment.Placement.WORKERS, Partitioning.GATHER);

  enum Bug {
    NONE,
    LINK_WITHOUT_EPOCH,
    COMMIT_WITHOUT_EPOCH,
    KEY_WITHOUT_SHARED_INPUT,
    LOST_UNITS_FORGOTTEN,
    BUILDS_ON_UNRECORDED_INPUT
  }

  @Test
  void theInvariantsHold() {
    IntStream.range(0, SEEDS).forEach(seed -> new World(seed, Bug.NONE).run());
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void aPlantedBugIsCaught(Bug bug) {
    assertThatThrownBy(() -> IntStream.range(0, SEEDS).forEach(seed -> new World(seed, bug).run()))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aResumeDropsThePiecesThatHadFailedRowsAndATakeoverDoesNot() {
    InMemoryStore store = new InMemoryStore();
    List<String> links = new ArrayList<>();
    Piece clean =
        new Piece("stage", List.of(1L), 0, List.of(), List.of(), List.of(), 0, 1, Map.of(), false);
    Piece spoiled =
        new Piece(
            "stage",
            List.of(2L),
            0,
            List.of(),
            List.of(),
            List.of(),
            0,
            1,
            Map.of(Answer.Reason.CUT_OFF, 1L),
            false);
    new PieceLog(store, "job/", 0, List.of(), links::addAll)
        .record(List.of(clean, spoiled), Map.of(), List.of());

    assertThat(new PieceLog(store, "job/", 0, links, _ -> {}).pieces("stage"))
        .containsExactly(spoiled, clean);
    assertThat(new PieceLog(store, "job/", 1, links, _ -> {}).pieces("stage"))
        .containsExactly(clean);
  }

  @Test
  void aStageIsAnotherUnderAnotherModelButNotUnderAnotherPriceCapOrUrl() {
    String key = keyOf("small", "http://one/v1", 1, 100);
    assertThat(keyOf("small", "http://two/v1", 2, 200)).isEqualTo(key);
    assertThat(keyOf("large", "http://one/v1", 1, 100)).isNotEqualTo(key);
  }

  private static String keyOf(String remoteName, String url, double price, int cap) {
    Gateway gateway =
        new Gateway(
            "g",
            URI.create(url),
            new Quota(1, 0, 0, 0),
            null,
            Duration.ofSeconds(1),
            Gateway.Http.AUTO);
    Model model =
        new Model(
            "m",
            gateway,
            Model.Kind.CHAT,
            remoteName,
            price,
            price,
            0,
            cap,
            1,
            Duration.ofDays(1),
            0);
    Ask ask = new Ask(new CallSite(0, ModelFunction.SUMMARIZE, model), null, List.of());
    ModelCall call =
        new ModelCall(
            FRAGMENT.root(),
            List.of(new ModelCall.Step(List.of(ask), null)),
            List.of(),
            false,
            Limit.ALL,
            Pace.NONE);
    return StageKey.of(
        new Fragment(0, call, FRAGMENT.placement(), FRAGMENT.output()), List.of(), 1);
  }

  private static Split file(String name) {
    return Split.whole(new ScanSource.File(name, 1, 0), 1);
  }

  private static final class World {
    final int seed;
    final Random random;
    final Bug bug;
    final InMemoryStore store = new InMemoryStore();
    final List<Split> source = new ArrayList<>();
    final List<Run> runs = new ArrayList<>();

    /** The catalog's entry. */
    int epoch;

    List<String> links = List.of();

    /** What the job's rightful holders have been told is recorded. */
    final List<Piece> acknowledged = new ArrayList<>();

    /** The executions of the first stage that the rightful holders have paid for calls on. */
    final Set<List<Split>> builtOn = new HashSet<>();

    int sharedVersion;
    int names;
    int commits;

    World(int seed, Bug bug) {
      this.seed = seed;
      this.random = new Random(seed);
      this.bug = bug;
      IntStream.range(0, FILES).forEach(_ -> source.add(file("source-" + names++)));
    }

    void run() {
      takeOver();
      for (int step = 0; step < 5000 && !runs.isEmpty(); step++) {
        boolean faulty = step < 400 && commits == 0;
        int dice = random.nextInt(faulty ? 100 : 96);
        if (dice < 96) {
          runs.get(random.nextInt(runs.size())).step(faulty);
        } else if (dice < 98) {
          takeOver();
        } else {
          if (random.nextInt(6) == 0) {
            sharedVersion++;
            builtOn.clear();
          } else {
            source.set(random.nextInt(FILES), file("source-" + names++));
          }
          takeOver();
        }
      }
      assertThat(commits).as("commits, with seed %d", seed).isOne();
    }

    void takeOver() {
      runs.removeIf(_ -> random.nextBoolean());
      Run successor = new Run(++epoch);
      for (Piece piece : acknowledged) {
        assertThat(successor.log.pieces(piece.stage()))
            .as("recorded pieces, with seed %d", seed)
            .anyMatch(found -> found.files().equals(piece.files()));
      }
      runs.add(successor);
    }

    /** One coordinator's run, which goes on until it finds that it has lost the job. */
    final class Run {
      final int held;
      final PieceLog log;
      final List<Split> files = List.copyOf(source);
      final List<Split> sharedSource = List.of(file("small-" + sharedVersion));
      final List<List<Unit>> open = new ArrayList<>();
      final List<Piece> unrecorded = new ArrayList<>();
      @Nullable List<Split> shared;
      String key = StageKey.of(FRAGMENT, List.of(), 1);
      Coverage coverage;
      boolean faulty;

      Run(int held) {
        this.held = held;
        log = new PieceLog(store, "job/", 0, links, this::link);
        coverage = cover(sharedSource);
      }

      Coverage cover(List<Split> splits) {
        List<Unit> units =
            IntStream.range(0, splits.size())
                .mapToObj(i -> new Unit(StageKey.unitId(splits.get(i)), i, 1))
                .toList();
        return new Coverage(units, log.pieces(key), log.begun(key));
      }

      void link(List<String> segments) {
        if (held != epoch && bug != Bug.LINK_WITHOUT_EPOCH) {
          runs.remove(this);
          throw new SqlException(SqlState.QUERY_CANCELED, "superseded");
        }
        boolean unclear = faulty && random.nextInt(4) == 0;
        if (!unclear || random.nextBoolean()) {
          links = segments;
        }
        if (unclear) {
          throw StoreException.unclear("no answer", null);
        }
      }

      void step(boolean withFaults) {
        faulty = withFaults;
        switch (random.nextInt(5)) {
          case 0, 1 -> deal(anyLine());
          case 2 -> endPiece();
          case 3 -> record();
          default -> advance();
        }
      }

      Coverage.Line anyLine() {
        return Coverage.Line.values()[random.nextInt(Coverage.Line.values().length)];
      }

      /** However wrong this hint is, each row must come once. */
      Multimap<Coverage.Line, Unit> openByLine() {
        Multimap<Coverage.Line, Unit> lines = ArrayListMultimap.create();
        open.forEach(units -> lines.putAll(anyLine(), units));
        return lines;
      }

      void deal(Coverage.Line line) {
        List<Unit> units = new ArrayList<>();
        while (units.size() < 3 && coverage.peek(line).isPresent()) {
          units.add(coverage.take(line));
        }
        if (!units.isEmpty()) {
          open.add(units);
          if (shared != null && held == epoch) {
            builtOn.add(shared);
            assertThat(builtOn).as("inputs paid for, with seed %d", seed).hasSize(1);
          }
        }
      }

      void endPiece() {
        if (open.isEmpty()) {
          return;
        }
        List<Unit> units = open.remove(random.nextInt(open.size()));
        if (faulty && random.nextInt(4) == 0) {
          if (bug != Bug.LOST_UNITS_FORGOTTEN) {
            coverage.giveBack(units, anyLine());
          }
          return;
        }
        String execution = "#" + names++;
        List<Split> output =
            shared == null
                ? List.of(file(execution))
                : units.stream()
                    .map(unit -> file(row(files.get(unit.position())) + execution))
                    .toList();
        Piece piece =
            new Piece(
                key,
                units.stream().map(Unit::id).toList(),
                0,
                output,
                List.of(),
                List.of(),
                0,
                0,
                Map.of(),
                false);
        coverage.finish(piece);
        unrecorded.add(piece);
      }

      String row(Split read) {
        return read.file().uri()
            + " joined with "
            + requireNonNull(shared).getFirst().file().uri()
            + ";";
      }

      void record() {
        if (unrecorded.isEmpty()) {
          return;
        }
        try {
          log.record(List.copyOf(unrecorded), Map.of(key, coverage.begun(openByLine())), List.of());
        } catch (SqlException _) {
          return;
        }
        if (held == epoch) {
          acknowledged.addAll(unrecorded);
        }
        unrecorded.clear();
      }

      void advance() {
        if (!coverage.isComplete()
            || (shared == null && !unrecorded.isEmpty() && bug != Bug.BUILDS_ON_UNRECORDED_INPUT)) {
          return;
        }
        List<Split> output =
            coverage.finished().stream().flatMap(piece -> piece.files().stream()).toList();
        if (shared == null) {
          shared = output;
          key =
              StageKey.of(
                  FRAGMENT, bug == Bug.KEY_WITHOUT_SHARED_INPUT ? List.of() : List.of(shared), 2);
          coverage = cover(files);
          return;
        }
        runs.remove(this);
        if (held == epoch || bug == Bug.COMMIT_WITHOUT_EPOCH) {
          epoch++;
          commits++;
          assertThat(output.stream().map(split -> split.file().uri().replaceAll(";.*", ";")))
              .as("rows, with seed %d", seed)
              .containsExactlyInAnyOrderElementsOf(source.stream().map(this::row).toList());
        }
      }
    }
  }
}
