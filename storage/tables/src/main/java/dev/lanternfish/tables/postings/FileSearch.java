package dev.lanternfish.tables.postings;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.expr.search.Bm25;
import dev.lanternfish.expr.search.TextCounts;
import dev.lanternfish.expr.search.TextQuery;
import dev.lanternfish.store.Requests;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * The questions that one data file's index answers. Rows are positions in that file, and include
 * the deleted ones. Each segment is searched in a step of its own, which {@link SearchMemory}
 * bounds.
 */
public final class FileSearch {
  private final List<Segment> segments;
  private final SearchMemory memory;

  FileSearch(List<Segment> segments, SearchMemory memory) {
    this.segments = segments;
    this.memory = memory;
  }

  /** Whether any row may match, which takes only the dictionary. */
  public boolean mayMatch(TextQuery query) {
    lookUp(query, segments);
    return segments.stream()
        .anyMatch(segment -> memory.run(room -> mayMatch(query, segment.postings(query, room))));
  }

  /** Brings the first blocks into the cache, so that a few words cost one round trip in all. */
  private void lookUp(TextQuery query, List<Segment> wanted) {
    memory.accept(
        room ->
            Part.keep(
                wanted.stream()
                    .flatMap(segment -> segment.blocksFor(query))
                    .limit(Requests.AT_ONCE)
                    .filter(block -> !block.isAtHand()),
                room));
  }

  private static boolean mayMatch(TextQuery query, Function<Integer, Postings> postings) {
    return !query.clauses().isEmpty()
        && query.clauses().stream()
            .allMatch(
                clause ->
                    clause.stream()
                        .anyMatch(
                            phrase ->
                                phrase.excluded()
                                    || phrase.terms().stream()
                                        .allMatch(term -> postings.apply(term).count() > 0)));
  }

  /** Exactly the rows that match, from one position up to but not including another. */
  public RoaringBitmap matches(TextQuery query, int from, int to) {
    RoaringBitmapWriter<RoaringBitmap> found = RoaringBitmapWriter.writer().get();
    for (Segment segment : within(from, to)) {
      memory.accept(
          room -> {
            Function<Integer, Postings> postings = segment.postings(query, room);
            if (mayMatch(query, postings)) {
              RowCursor rows =
                  matching(
                      query,
                      segment,
                      postings,
                      Math.min(segment.rows, to - segment.firstRow),
                      room);
              int row = rows.advance(Math.max(0, from - segment.firstRow));
              for (; row != RowCursor.END; row = rows.advance(row + 1)) {
                found.add(segment.firstRow + row);
              }
            }
          });
    }
    return found.get();
  }

  private List<Segment> within(int from, int to) {
    return segments.stream()
        .filter(segment -> segment.firstRow < to && segment.firstRow + segment.rows > from)
        .toList();
  }

  private static RowCursor matching(
      TextQuery query,
      Segment segment,
      Function<Integer, Postings> postings,
      int end,
      SearchMemory.Room room) {
    Part.keep(
        query.clauses().stream()
            .flatMap(List::stream)
            .flatMap(
                phrase ->
                    phrase.terms().stream()
                        .map(postings)
                        .flatMap(
                            term ->
                                phrase.terms().size() == 1
                                    ? Stream.of(term.rows())
                                    : Stream.of(term.rows(), term.positions()))),
        room);
    List<RowCursor> clauses = new ArrayList<>();
    for (List<TextQuery.Phrase> clause : query.clauses()) {
      clauses.add(
          RowCursor.anyOf(clause.stream().map(phrase -> meeting(phrase, postings, end)).toList()));
    }
    if (query.clauses().stream()
        .allMatch(clause -> clause.stream().anyMatch(TextQuery.Phrase::excluded))) {
      // A NULL lacks every word, and yet does not match.
      Lengths lengths = segment.lengths(Stream.of(), room);
      return RowCursor.allOf(clauses, end, row -> lengths.of(row) != Lengths.NULL);
    }
    return RowCursor.allOf(clauses, end, _ -> true);
  }

  private static RowCursor meeting(
      TextQuery.Phrase phrase, Function<Integer, Postings> postings, int end) {
    List<Postings.Cursor> terms =
        phrase.terms().stream().map(postings).map(Postings::cursor).toList();
    RowCursor having =
        terms.size() == 1
            ? terms.getFirst()
            : RowCursor.allOf(
                terms.stream().sorted(Comparator.comparingInt(Postings.Cursor::count)).toList(),
                end,
                _ -> phrase.occursAt(nth -> terms.get(nth).positionsInRow()));
    return phrase.excluded()
        ? RowCursor.allOf(List.of(), end, row -> having.advance(row) != row)
        : having;
  }

  /** Over the rows that are not deleted. */
  public TextCounts count(TextQuery query, RoaringBitmap deleted) {
    List<Integer> terms = query.scoredTerms();
    var counts = new TextCounts(terms.size());
    lookUp(query, segments);
    for (Segment segment : segments) {
      int[] gone =
          deleted.selectRange(segment.firstRow, (long) segment.firstRow + segment.rows).stream()
              .map(row -> row - segment.firstRow)
              .toArray();
      counts.addTexts(segment.texts, segment.words);
      memory.accept(
          room -> {
            List<Postings> found = terms.stream().map(segment.postings(query, room)).toList();
            if (gone.length > 0) {
              Lengths lengths = segment.lengths(found.stream().map(Postings::rows), room);
              for (int row : gone) {
                if (lengths.of(row) != Lengths.NULL) {
                  counts.addTexts(-1, -lengths.of(row));
                }
              }
            }
            for (int term = 0; term < terms.size(); term++) {
              counts.addHaving(term, found.get(term).count() - countAmong(found.get(term), gone));
            }
          });
    }
    return counts;
  }

  private static int countAmong(Postings postings, int[] rows) {
    if (rows.length == 0 || postings.count() == 0) {
      return 0;
    }
    CancellationCheck.spend(rows.length);
    Postings.Cursor cursor = postings.cursor();
    int found = 0;
    for (int row : rows) {
      found += cursor.advance(row) == row ? 1 : 0;
    }
    return found;
  }

  /** Offers to a ranking the rows among these that have a word of the query. */
  public Ranking rank(TextQuery query, Bm25 formula, RoaringBitmap rows, Ranking ranking) {
    if (!rows.isEmpty()) {
      List<Segment> wanted = within(rows.first(), rows.last() + 1);
      lookUp(query, wanted);
      for (Segment segment : wanted) {
        memory.accept(
            room -> {
              List<Postings> terms =
                  query.scoredTerms().stream().map(segment.postings(query, room)).toList();
              if (terms.stream().anyMatch(term -> term.count() > 0)) {
                Lengths lengths = segment.lengths(terms.stream().map(Postings::rows), room);
                new MaxScore(segment, lengths, terms, formula).offer(rows, ranking);
              }
            });
      }
    }
    return ranking;
  }
}
