package dev.lanternfish.planner.algebra;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Says where each row of a relation comes from, in variables that tell it from every other row and
 * are the same in every run: the row's {@link Scan#FIRST_FILE identity} for a scan, left and then
 * right for a join, and the keys for a group. Lists break their ties by it, and samples draw by it.
 */
public final class RowOrigins {
  /** The same rows, with the variables of their origin. A single row needs none. */
  public record Traced(Rel rel, List<Variable> keys) {
    public List<Ordering> order() {
      return keys.stream().map(Ordering::ascending).toList();
    }

    private Traced then(Rel above, List<Variable> more) {
      return new Traced(above, concat(keys, more));
    }

    private Traced under(Rel node) {
      return new Traced(Rels.withInput(node, rel), keys);
    }
  }

  private static final Variable FILE = new Variable("file", SqlType.TEXT);
  private static final Variable OUTSIDE_FILE = new Variable("file", SqlType.TEXT);
  private static final Variable PATH = new Variable("file", SqlType.TEXT);

  /** The columns that {@link #throughSharedQueries} has added. */
  private final Set<Variable> sharedKeys = new HashSet<>();

  private final Span span;

  private enum Span {
    READERS,
    RUNS
  }

  private RowOrigins(Span span) {
    this.span = span;
  }

  public static RowOrigins acrossRuns() {
    return new RowOrigins(Span.RUNS);
  }

  /** Also numbers shared rows that have no origin, so that their readers agree within a run. */
  public static RowOrigins acrossReaders() {
    return new RowOrigins(Span.READERS);
  }

  /** The same plan, whose shared queries tell their readers the origins of their rows. */
  public Rel throughSharedQueries(Rel rel) {
    return SharedQueries.replace(rel, this::withOrigin);
  }

  private SharedQuery withOrigin(SharedQuery query) {
    Variable id = new Variable("row", SqlType.BYTEA);
    Traced rows = of(query.rel()).orElse(null);
    if (rows == null && span == Span.READERS && query.parameters().isEmpty()) {
      rows = new Traced(new Rel.Numbered(query.rel(), id), List.of(id));
    }
    if (rows == null) {
      return query;
    }
    List<Variable> keys = rows.keys.stream().map(Variable::fresh).toList();
    sharedKeys.addAll(keys);
    return new SharedQuery(
        Rels.compute(rows.rel, Assignment.zip(keys, rows.keys)),
        concat(query.columns(), keys),
        query.parameters());
  }

  /** Empty for rows that have none: those of text files, recursions and a LIMIT with no order. */
  public Optional<Traced> of(Rel rel) {
    if (Rels.hasAtMostOneRow(rel)) {
      return Optional.of(new Traced(rel, List.of()));
    }
    return switch (rel) {
      case Rel.Scan scan when hasPlaces(scan.source()) -> Optional.of(identified(scan));

      case Rel.Rows rows -> Optional.of(numbered(rows));
      case Rel.Shared reader -> ofReader(reader);
      case Rel.Join join -> ofJoin(join);
      case Rel.SetOperation set ->
          switch (set.kind()) {
            case UNION_ALL -> ofUnion(set);
            case UNION, INTERSECT, EXCEPT -> Optional.of(new Traced(set, set.variables()));
            case INTERSECT_ALL, EXCEPT_ALL -> Optional.empty();
          };
      case Rel.Aggregate groups ->
          Optional.of(
              new Traced(groups, groups.keys().stream().map(Assignment::variable).toList()));
      case Rel.Expand expand ->
          of(expand.input())
              .map(
                  input ->
                      input.then(Rels.withInput(expand, input.rel), List.of(expand.setIndex())));
      case Rel.Generate generate -> of(generate.input()).map(input -> generated(generate, input));
      // With its ties broken, a LIMIT above keeps the same rows in every reading.
      case Rel.Sort sort ->
          of(sort.input())
              .map(
                  input ->
                      new Traced(
                          new Rel.Sort(
                              input.rel,
                              concat(sort.orderBy(), input.order()).stream().distinct().toList(),
                              sort.presorted()),
                          input.keys));
      case Rel.Limit limit when !limit.keepsAll() && Rels.order(limit).isEmpty() ->
          Optional.empty();
      case Rel.Unary unary when Rels.keepsOrder(unary) || unary instanceof Rel.Window ->
          of(unary.input()).map(input -> input.under(unary));
      default -> Optional.empty();
    };
  }

  /** A scan of a table or of files that also reads each row's identity. */
  public static Traced identified(Rel.Scan scan) {
    Traced rows =
        withHidden(new Traced(scan, List.of()), Scan.FIRST_FILE, fileOf(scan.source()).fresh());
    return withHidden(rows, Scan.FIRST_POSITION, position());
  }

  /** Adds the rows' identity to the outputs of a query that copies the rows of one table. */
  public static Query withIdentity(Query copy) {
    Traced rows = acrossRuns().of(copy.rel()).orElseThrow();
    return new Query(rows.rel, concat(copy.outputs(), rows.keys));
  }

  /** Whether a key names a scanned file. */
  public static boolean isFile(Variable key) {
    return isOwnFile(key) || key.origin() == OUTSIDE_FILE || key.origin() == PATH;
  }

  /** Whether it names one of our tables' files, whose name no other will ever have. */
  public static boolean isOwnFile(Variable key) {
    return key.origin() == FILE;
  }

  /** Whether it names a file, and no other file of the scan has the same name in another folder. */
  static boolean isUniquelyNamedFile(Variable key) {
    return isOwnFile(key) || key.origin() == OUTSIDE_FILE;
  }

  private static Variable fileOf(ScanSource source) {
    return switch (source) {
      case ScanSource.Table table when table.namesFilesUniquely() -> FILE;
      case ScanSource.Files found
          when found.files().stream()
                  .map(file -> file.uri().substring(file.uri().lastIndexOf('/') + 1))
                  .distinct()
                  .count()
              == found.files().size() ->
          OUTSIDE_FILE;
      default -> PATH;
    };
  }

  /**
   * For rows that have no origin: a value that stands for a row's contents, and a number for each
   * copy.
   */
  public static Traced byContents(Rel rows, Term contents) {
    Assignment values = Assignment.of("values", contents);
    Variable copy = new Variable("copy", SqlType.BIGINT);
    return new Traced(
        RowNumbers.add(
            new Rel.Compute(rows, List.of(values)), List.of(values.variable()), List.of(), copy),
        List.of(values.variable(), copy));
  }

  /** The same, by all of its variables. */
  public static Traced byContents(Rel rows) {
    List<Term> values = List.copyOf(Rels.variables(rows));
    return byContents(rows, values.isEmpty() ? Terms.bigint(0) : digestOf(values));
  }

  /** A value that stands for these, which is the same in every run and every release. */
  public static Term digestOf(List<? extends Term> values) {
    return new Term.Call(
        "row_digest",
        values.isEmpty() ? List.of(Terms.bigint(0)) : List.copyOf(values),
        SqlType.BYTEA);
  }

  /** A VALUES list with the position of each row. */
  public static Traced numbered(Rel.Rows rows) {
    List<Variable> keys = List.of(position());
    List<List<Term>> numbered =
        IntStream.range(0, rows.rows().size())
            .mapToObj(i -> concat(rows.rows().get(i), List.of(Terms.bigint(i))))
            .toList();
    return new Traced(new Rel.Rows(concat(rows.variables(), keys), numbered), keys);
  }

  private static boolean hasPlaces(ScanSource source) {
    return source instanceof ScanSource.Table
        || (source instanceof ScanSource.Files files
            && files.format() == ScanSource.Format.PARQUET);
  }

  private static Traced withHidden(Traced rows, int column, Variable unlessRead) {
    Rel.Scan scan = (Rel.Scan) rows.rel;
    int index = scan.positions().indexOf(column);
    return index >= 0
        ? rows.then(scan, List.of(scan.variables().get(index)))
        : rows.then(
            new Rel.Scan(
                scan.source(),
                concat(scan.variables(), List.of(unlessRead)),
                concat(scan.positions(), List.of(column))),
            List.of(unlessRead));
  }

  private Optional<Traced> ofReader(Rel.Shared reader) {
    List<Variable> columns =
        reader.query().columns().stream().filter(sharedKeys::contains).toList();
    List<Variable> keys = columns.stream().map(Variable::fresh).toList();
    Rel read = SharedQueries.alsoReading(reader, keys, columns);
    return keys.isEmpty() ? Optional.empty() : Optional.of(new Traced(read, keys));
  }

  private Optional<Traced> ofJoin(Rel.Join join) {
    Optional<Traced> partners =
        join.kind().putsOutPairs() && join.kind() != JoinKind.SINGLE
            ? of(join.right())
            : Optional.of(new Traced(join.right(), List.of()));
    return partners.flatMap(
        right ->
            of(join.left())
                .map(left -> left.then(Rels.rejoin(join, left.rel, right.rel), right.keys)));
  }

  private static Traced generated(Rel.Generate generate, Traced input) {
    Variable ordinal = Objects.requireNonNullElseGet(generate.ordinal(), RowOrigins::position);
    return input.then(
        new Rel.Generate(input.rel, generate.functions(), ordinal, generate.outer()),
        List.of(ordinal));
  }

  private Optional<Traced> ofUnion(Rel.SetOperation union) {
    List<Traced> inputs =
        union.branches().stream().flatMap(branch -> of(branch.rel()).stream()).toList();
    return inputs.size() < union.branches().size()
        ? Optional.empty()
        : Optional.of(
            byBranch(
                union,
                Lists.transform(inputs, Traced::rel),
                Lists.transform(inputs, Traced::keys)));
  }

  /**
   * The union of other inputs, keyed by the branch's number and then by each input's own keys,
   * which are NULL in the other branches.
   */
  public static Traced byBranch(
      Rel.SetOperation union, List<Rel> inputs, List<? extends List<? extends Term>> keysOfInputs) {
    List<Variable> keys = new ArrayList<>(List.of(new Variable("branch", SqlType.BIGINT)));
    List<List<Term>> outputs = new ArrayList<>();
    for (Query branch : union.branches()) {
      outputs.add(new ArrayList<>(concat(branch.outputs(), List.of(Terms.bigint(outputs.size())))));
    }
    for (int owner = 0; owner < inputs.size(); owner++) {
      for (Term key : keysOfInputs.get(owner)) {
        keys.add(new Variable("position", key.type()));
        for (int i = 0; i < inputs.size(); i++) {
          outputs.get(i).add(i == owner ? key : Terms.nullOf(key.type()));
        }
      }
    }
    List<Query> branches = Streams.zip(inputs.stream(), outputs.stream(), Query::new).toList();
    return new Traced(
        new Rel.SetOperation(union.kind(), branches, concat(union.variables(), keys)), keys);
  }

  private static Variable position() {
    return new Variable("position", SqlType.BIGINT);
  }

  private static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    return ImmutableList.copyOf(Iterables.concat(first, second));
  }
}
