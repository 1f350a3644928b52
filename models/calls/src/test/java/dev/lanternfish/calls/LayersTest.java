package dev.lanternfish.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;

/** Dependencies run one way, between the call path's packages and between its classes. */
class LayersTest {
  private static final List<String> TOP_DOWN =
      List.of("", "route", "flight", "batch", "send", "spending", "answers", "wire");
  private static final String CLASS = "dev\\.lanternfish\\.calls\\.(?:([a-z]+)\\.)?([A-Z]\\w*)\\S*";
  private static final Pattern USE = Pattern.compile(CLASS + "\\s+-> " + CLASS);

  @Test
  void nothingDependsUpwardsOrInACircle() throws Exception {
    Path classes =
        Path.of(CallPath.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    var report = new StringWriter();
    var out = new PrintWriter(report, true);
    ToolProvider.findFirst("jdeps")
        .orElseThrow()
        .run(out, out, "-v", "-filter:none", classes.toString());

    MutableGraph<String> uses = GraphBuilder.directed().build();
    for (Matcher use = USE.matcher(report.toString()); use.find(); ) {
      String from = Strings.nullToEmpty(use.group(1));
      String to = Strings.nullToEmpty(use.group(3));
      assertThat(TOP_DOWN.indexOf(from)).as(use.group()).isBetween(0, TOP_DOWN.indexOf(to));
      if (!from.equals("answers") && !(from + use.group(2)).equals(to + use.group(4))) {
        uses.putEdge(from + "." + use.group(2), to + "." + use.group(4));
      }
    }

    assertThat(uses.nodes()).hasSizeGreaterThan(50);
    assertThat(uses.edges())
        .noneMatch(edge -> Graphs.reachableNodes(uses, edge.target()).contains(edge.source()));
  }
}
