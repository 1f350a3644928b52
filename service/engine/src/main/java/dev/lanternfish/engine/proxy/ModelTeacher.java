package dev.lanternfish.engine.proxy;

import static io.trino.spi.type.BigintType.BIGINT;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.activity.ProxyUse;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.ProxySite;
import dev.lanternfish.proxy.Learner;
import dev.lanternfish.proxy.Proxy;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Asks the real model a call site's question about sampled texts, as a query of its own. */
record ModelTeacher(ProxySite.Eligible eligible, Subplans subplans, ProxyUse.Holder use)
    implements Learner.Teacher {
  private static final String SOURCE = "the proxy's sample";
  private static final List<SqlType> TYPES = List.of(SqlType.BIGINT, SqlType.TEXT);
  private static final int PAGE_ROWS = 256;

  List<?> labels() {
    return Proxy.labels(eligible.question());
  }

  @Override
  public void ask(List<Slice> texts, Learner.Answers answers) {
    List<List<Object>> rows =
        IntStream.range(0, texts.size())
            .mapToObj(i -> List.<Object>of((long) i, texts.get(i)))
            .toList();
    Iterator<Page> pages =
        Iterators.transform(
            Lists.partition(rows, PAGE_ROWS).iterator(), part -> Values.page(TYPES, part));
    List<?> labels = labels();
    SqlType type = eligible.site().function().resultType();
    subplans.run(
        subplans.plan(query()),
        Map.of(SOURCE, pages),
        new Purpose(Purpose.Kind.SAMPLE, Map.of(0, use)),
        page -> {
          for (int position = 0; position < page.getPositionCount(); position++) {
            Object answer = Values.read(type, page.getBlock(1), position);
            answers.accept(
                (int) BIGINT.getLong(page.getBlock(0), position),
                answer == null ? Learner.FAILED : labels.indexOf(answer));
          }
        });
  }

  private Query query() {
    CallSite site = eligible.site();
    Variable index = new Variable("index", SqlType.BIGINT);
    Variable text = new Variable("text", SqlType.TEXT);
    List<Term> arguments = new ArrayList<>(List.of(text));
    arguments.addAll(eligible.arguments());
    List<Column> columns =
        List.of(new Column(index.name(), index.type()), new Column(text.name(), text.type()));
    return new Query(
        new Rel.Scan(
            new ScanSource.Coordinator(SOURCE, columns), List.of(index, text), List.of(0, 1)),
        List.of(
            index,
            new Term.ModelAnswer(site.function(), site.model(), arguments, 0, site.agreement())));
  }

  @Override
  public void checkNotCancelled() {
    subplans.checkNotCancelled();
  }
}
