package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.keys.EarlierViewKeys;
import dev.lanternfish.planner.rewrite.FoldConstants;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The keys that earlier releases gave the rows of outside files. */
class EarlierViewKeysTest {
  private static final String FIRST = "s3://drop/a/0.parquet";
  private static final String SECOND = "s3://drop/b/0.parquet";

  @Test
  void aFileThatFormat3ReadIsKnownByItsNameAndAnyOtherByItsPath() {
    var ofFormat3 = new EarlierViewKeys(List.of(EarlierViewKeys.pathHash(FIRST)));
    var ofFormat4 = new EarlierViewKeys(null);

    // A path without folders is its own name.
    assertThat(keyOf(ofFormat3, FIRST)).isEqualTo(keyOf(ofFormat4, "0.parquet"));
    assertThat(keyOf(ofFormat3, SECOND))
        .isEqualTo(keyOf(ofFormat4, SECOND))
        .isNotEqualTo(keyOf(ofFormat3, FIRST));
  }

  /** That of a file's fourth row. */
  private static Term.Literal keyOf(EarlierViewKeys keys, String file) {
    var source =
        new ScanSource.Files("files", List.of(), ScanSource.Format.PARQUET, List.of(), Map.of());
    var call =
        new Rel.CallValue(
            new CallSite(
                0, ModelFunction.SUMMARIZE, new Quillfield().model("warm", Model.Kind.CHAT)),
            Logic.TRUE,
            List.of(),
            new Variable("answer", SqlType.TEXT),
            new Variable("error", SqlType.TEXT),
            1,
            List.of(Terms.nullOf(SqlType.BYTEA)));
    var keyed =
        (Rel.Calls)
            keys.addTo(
                new Rel.Calls(
                    new Rel.Scan(source, List.of(), List.of()),
                    List.of(new Rel.CallStep(List.of(call), null)),
                    Limit.ALL,
                    Pace.NONE));
    List<Variable> origin = ((Rel.Scan) keyed.input()).variables();
    Term key =
        Terms.substitute(
            keyed.steps().getFirst().calls().getFirst().rowKey().getLast(),
            Map.of(
                origin.getFirst(),
                new Term.Literal(SqlType.TEXT, file),
                origin.getLast(),
                Terms.bigint(3)));
    return (Term.Literal) new FoldConstants(Quillfield.CONTEXT).fold(key);
  }
}
