package dev.lanternfish.scheduler.piece;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.page.PageCodec;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.net.URI;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When the pieces of one run may stand in for another's, and when they must not. */
class ReuseTest {
  private static final List<Column> COLUMNS = List.of(new Column("body", SqlType.TEXT));
  private static final Expr BODY = new Expr.ColumnRef(0, SqlType.TEXT);
  private static final Scan TICKETS =
      new Scan(new ScanSource.Table("tickets", COLUMNS, "first"), List.of(0), null);
  private static final Model SMALL = model("quill-small", 0, 0.15);

  private final InMemoryStore store = new InMemoryStore();
  private List<String> segments = List.of();

  private static Model model(String remoteName, double temperature, double price) {
    var gateway =
        new Gateway(
            "main",
            URI.create("http://unused"),
            new Quota(10, 0, 0, 0),
            null,
            Duration.ZERO,
            Gateway.Http.AUTO);
    return new Model(
        "small",
        gateway,
        Model.Kind.CHAT,
        remoteName,
        price,
        price,
        temperature,
        0,
        1,
        Duration.ofDays(1),
        0);
  }

  private static ModelCall call(Model model, Expr guard, Expr argument, Expr keep) {
    var ask = new Ask(new CallSite(0, ModelFunction.SUMMARIZE, model), guard, List.of(argument));
    return new ModelCall(
        TICKETS,
        List.of(new ModelCall.Step(List.of(ask), keep)),
        List.of(1),
        false,
        Limit.ALL,
        Pace.NONE);
  }

  private static Optional<String> lineage(PlanNode rows) {
    var write = new TableWrite(rows, new WriteTarget("digest", COLUMNS, ""));
    var result = new RemoteSource(List.of(0), write.types(), List.of());
    var plan =
        new DistributedPlan(
            List.of(
                new Fragment(0, write, Fragment.Placement.WORKERS, Partitioning.GATHER),
                new Fragment(1, result, Fragment.Placement.COORDINATOR, Partitioning.GATHER)),
            List.of(),
            Set.of(),
            0);
    return PieceLineage.of(plan, _ -> List.of(), ZoneOffset.UTC);
  }

  private static String lineageWith(Model model) {
    return lineage(call(model, null, BODY, null)).orElseThrow();
  }

  /** The value in each place where a plan can hold an expression. */
  private static List<PlanNode> plansWith(Expr value) {
    Expr test = new Expr.Special(Expr.Form.IS_NULL, List.of(value), SqlType.BOOLEAN);
    return List.of(
        new Filter(TICKETS, test),
        new Project(TICKETS, List.of(BODY, test)),
        call(SMALL, test, BODY, null),
        call(SMALL, null, test, null),
        call(SMALL, null, BODY, test));
  }

  private PieceLog open(int resumes) {
    return new PieceLog(store, "jobs/one/", resumes, segments, linked -> segments = linked);
  }

  private static Piece piece(long unit, int resumes, Map<Answer.Reason, Long> failedRows) {
    return new Piece(
        "stage", List.of(unit), resumes, List.of(), List.of(), List.of(), 1, 1, failedRows, false);
  }

  @Test
  void anotherModelsAnswersAreNotKeptButANewPriceChangesNothing() {
    assertThat(lineageWith(model("quill-small", 0, 9))).isEqualTo(lineageWith(SMALL));
    assertThat(
            Stream.of(
                    SMALL,
                    model("quill-large", 0, 0.15),
                    model("quill-small", 1, 0.15),
                    SMALL.keepingIn(new Model.Cache(1, SMALL.cacheTtl())))
                .map(ReuseTest::lineageWith))
        .doesNotHaveDuplicates();
  }

  @Test
  void nothingIsKeptThatReadsTheTimeOrDrawsANumber() {
    Expr moment = new Expr.Constant(SqlType.TIMESTAMP, 0L);
    for (Expr changing :
        List.of(
            new Expr.Call("now", List.of(), SqlType.TIMESTAMPTZ),
            new Expr.Call("age", List.of(moment), SqlType.INTERVAL),
            new Expr.Call("random", List.of(), SqlType.DOUBLE))) {
      assertThat(plansWith(changing)).allSatisfy(plan -> assertThat(lineage(plan)).isEmpty());
    }
    assertThat(plansWith(new Expr.Call("age", List.of(moment, moment), SqlType.INTERVAL)))
        .allSatisfy(plan -> assertThat(lineage(plan)).isPresent());
  }

  /** Z6963. The digests are those of these plans before any function had a revision. */
  @Test
  void onlyAFunctionWhoseResultsHaveChangedLosesItsEarlierPieces() {
    assertThat(lineageCalling("upper")).isEqualTo("ef0f08858ef7");
    assertThat(lineageCalling("strip_html")).isNotEqualTo("c67af4e75ba5");
    assertThat(lineageCalling("strip_quoted")).isNotEqualTo("21c8816d5ce1");
  }

  private static String lineageCalling(String function) {
    Expr value = new Expr.Call(function, List.of(BODY), SqlType.TEXT);
    return lineage(new Project(TICKETS, List.of(BODY, value))).orElseThrow().substring(0, 12);
  }

  @Test
  void failedRowsOutliveATakeoverAndAreTriedAgainOnResume() {
    PieceLog log = open(1);
    Piece clean = piece(1, log.resumes(), Map.of());
    Piece failed = piece(2, log.resumes(), Map.of(Answer.Reason.REFUSED, 1L));
    log.record(List.of(clean, failed), Map.of(), List.of());

    assertThat(open(1).pieces("stage")).containsExactly(failed, clean);
    assertThat(open(2).pieces("stage")).containsExactly(clean);
  }

  @Test
  void aLongLogIsMergedIntoFewSegmentsThatHoldEveryPiece() {
    List<Piece> pieces = LongStream.range(0, 40).mapToObj(n -> piece(n, 0, Map.of())).toList();
    PieceLog log = open(0);
    int most = 0;
    for (Piece piece : pieces) {
      log.record(List.of(piece), Map.of("stage", begun(40)), List.of());
      most = Math.max(most, segments.size());
    }

    assertThat(most).isBetween(2, 16);
    assertThat(store.list("jobs/")).hasSameSizeAs(segments);
    assertThat(open(0).pieces("stage")).isEqualTo(pieces.reversed());
    assertThat(open(0).begun("stage")).isEqualTo(begun(40));
  }

  /** Merging the whole log each time wrote each of these pieces a hundred times. */
  @Test
  void aLongJobWritesEachPieceOnlyAFewTimes() {
    var random = new Random(64);
    List<Piece> pieces = new ArrayList<>();
    PieceLog log = open(0);
    long writtenBytes = 0;
    for (int record = 0; record < 3000; record++) {
      int before = pieces.size();
      random.ints(random.nextInt(8)).forEach(_ -> pieces.add(piece(pieces.size(), 0, Map.of())));
      log.record(pieces.subList(before, pieces.size()), Map.of("stage", begun(record)), List.of());
      writtenBytes += store.get(segments.getLast()).orElseThrow().length;
      assertThat(segments).hasSizeLessThanOrEqualTo(16);
      log = random.nextInt(500) == 0 ? open(0) : log;
    }

    assertThat(open(0).pieces("stage")).isEqualTo(pieces.reversed());
    assertThat(open(0).begun("stage")).isEqualTo(begun(2999));
    assertThat(writtenBytes)
        .isLessThan(12 * store.list("jobs/").stream().mapToLong(ObjectStore.Listed::size).sum());
  }

  private static Begun begun(long bits) {
    return Begun.of(new BitSet(), BitSet.valueOf(new long[] {bits}));
  }

  @Test
  void rowsWaitAgainWhenTheirPieceIsLost() {
    var coverage =
        new Coverage(List.of(new Unit(7, 0, 100), new Unit(8, 1, 30)), List.of(), Begun.NONE);
    Unit first = coverage.take(Coverage.Line.FRESH);
    assertThat(coverage.waitingRows()).isEqualTo(30);
    coverage.giveBack(List.of(first), Coverage.Line.LOST);
    assertThat(coverage.waitingRows()).isEqualTo(130);
  }

  @Test
  void onlyASegmentThatIsLostIsDoneAgain() {
    open(0).record(List.of(piece(1, 0, Map.of())), Map.of(), List.of());
    var silent =
        new InMemoryStore() {
          @Override
          public Optional<byte[]> get(String key) {
            throw StoreException.unclear("timed out", null);
          }
        };
    assertThatThrownBy(() -> new PieceLog(silent, "jobs/one/", 0, segments, _ -> {}))
        .hasMessageContaining("timed out");

    store.replace(segments.getFirst(), new byte[1]);
    assertThat(open(0).pieces("stage")).isEmpty();
    store.delete(segments.getFirst());
    assertThat(open(0).pieces("stage")).isEmpty();
  }

  @Test
  void aPieceNamesTheFilesThatItWrote() {
    var file = new WrittenFile(7, Slices.utf8Slice("a.parquet"));
    Page page =
        Values.page(
            List.of(SqlType.BIGINT, SqlType.BYTEA),
            List.of(List.of(7L, Slices.utf8Slice("a.parquet"))));
    List<byte[]> pages = List.of(PageCodec.encode(page).getBytes());
    var piece =
        new Piece("stage", List.of(1L), 0, List.of(), pages, List.of(), 7, 0, Map.of(), false);

    assertThat(piece.carriedOver().writtenFiles()).containsExactly(file);
  }

  @Test
  void piecesThatDrewByPlaceServeAPlanThatDrawsByIdentity() {
    var byPlace = new Scan(TICKETS.source(), List.of(Scan.FILE_PATH), null);
    var byIdentity = new Scan(TICKETS.source(), List.of(Scan.FIRST_FILE), null);

    assertThat(lineage(byIdentity))
        .isPresent()
        .isEqualTo(lineage(byPlace))
        .isNotEqualTo(lineage(TICKETS));
  }
}
