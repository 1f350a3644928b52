package dev.lanternfish.scheduler.piece;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.lanternfish.calls.outcomes.OutcomeSeries;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one run of a job knows to be finished, and keeps in the store for the next. A piece counts
 * only once a segment that holds it is linked, and only the run that holds the job's epoch can link
 * one. Any thread may use it.
 */
public final class PieceLog {
  private static final Logger LOG = LoggerFactory.getLogger(PieceLog.class);

  /** Past this many, the newest segments are merged, so that a successor reads few. */
  private static final int MAX_SEGMENTS = 16;

  /**
   * @param begun by stage
   * @param outcomes where the job's table of outcomes is saved, with every entry that these pieces
   *     used
   */
  @JsonIgnoreProperties("dealt")
  record Segment(List<Piece> pieces, Map<String, Begun> begun, List<OutcomeSeries> outcomes) {
    /** Format 2 has no outcomes. Formats up to 4 count the units that were dealt instead. */
    Segment {
      begun = requireNonNullElse(begun, Map.of());
      outcomes = requireNonNullElse(outcomes, List.of());
    }

    /** Takes them oldest first. */
    static Segment merging(List<Segment> parts) {
      List<Piece> pieces = new ArrayList<>();
      Map<String, Begun> begun = new HashMap<>();
      Map<String, OutcomeSeries> outcomes = new LinkedHashMap<>();
      for (Segment part : parts) {
        pieces.addAll(part.pieces);
        begun.putAll(part.begun);
        part.outcomes.forEach(series -> series.mergeInto(outcomes));
      }
      return new Segment(pieces, begun, List.copyOf(outcomes.values()));
    }
  }

  private final ObjectStore store;
  private final String folder;
  private final int resumes;
  private final Consumer<List<String>> link;
  private final Object writing = new Object();

  /** By their keys, oldest first. */
  private volatile ImmutableMap<String, Segment> segments;

  /**
   * Reads what earlier runs recorded.
   *
   * @param folder the prefix of all the job's keys
   * @param resumes how often the job has been resumed
   * @param segments the job's links, as they stood when this run got its epoch
   * @param link replaces them, or throws if this run no longer holds the job
   */
  public PieceLog(
      ObjectStore store,
      String folder,
      int resumes,
      List<String> segments,
      Consumer<List<String>> link) {
    this.store = store;
    this.folder = folder;
    this.resumes = resumes;
    this.link = link;
    Iterator<Segment> read = Requests.map(segments, this::read).iterator();
    this.segments = Maps.toMap(segments, _ -> read.next());
  }

  public String folder() {
    return folder;
  }

  public int resumes() {
    return resumes;
  }

  /** A stage's pieces, newest first. RESUME tries failed rows again, so it drops their pieces. */
  public List<Piece> pieces(String stage) {
    return whole().pieces().reversed().stream()
        .filter(piece -> piece.stage().equals(stage))
        .filter(piece -> piece.resumes() == resumes || piece.failedRows().isEmpty())
        .toList();
  }

  public Begun begun(String stage) {
    return whole().begun().getOrDefault(stage, Begun.NONE);
  }

  public List<OutcomeSeries> outcomes() {
    return whole().outcomes();
  }

  private Segment whole() {
    return Segment.merging(segments.values().asList());
  }

  /** If it throws, the pieces may or may not count, and may be recorded again. */
  public void record(List<Piece> finished, Map<String, Begun> begun, List<OutcomeSeries> saved) {
    synchronized (writing) {
      append(new Segment(finished, begun, saved));
    }
  }

  private void append(Segment added) {
    List<String> keys = segments.keySet().asList();
    List<Segment> parts = new ArrayList<>(segments.values());
    parts.add(added);
    int kept = keys.size() < MAX_SEGMENTS ? keys.size() : firstToMerge(parts);
    Segment merged = Segment.merging(parts.subList(kept, parts.size()));
    String key = folder + "pieces-" + UUID.randomUUID();
    store.put(key, Sealed.write(merged));
    ImmutableMap<String, Segment> linked =
        ImmutableMap.<String, Segment>builder()
            .putAll(segments.entrySet().asList().subList(0, kept))
            .put(key, merged)
            .buildOrThrow();
    link.accept(linked.keySet().asList());
    segments = linked;
    try {
      store.deleteAll(keys.subList(kept, keys.size()));
    } catch (StoreException e) {
      LOG.debug("Left merged segments to the collector: {}", e.getMessage());
    }
  }

  /**
   * The newest half is merged, and each earlier segment that is at most twice the size of what
   * follows it. So a piece is written only a few times, however long the job.
   */
  private static int firstToMerge(List<Segment> parts) {
    int first = parts.size();
    long pieces = 0;
    while (first > MAX_SEGMENTS / 2
        || (first > 0 && parts.get(first - 1).pieces().size() <= 2 * pieces)) {
      pieces += parts.get(--first).pieces().size();
    }
    return first;
  }

  /** The pieces of a segment that is lost, as all are in a restored store, are done again. */
  private Segment read(String key) {
    try {
      byte[] sealed = store.require(key, () -> store.get(key));
      return Sealed.read(sealed, Segment.class, store.uri(key));
    } catch (SqlException e) {
      if (e.state() != SqlState.UNDEFINED_FILE && e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      LOG.warn("Some finished pieces will be done again: {}", e.getMessage());
      return new Segment(List.of(), Map.of(), List.of());
    }
  }
}
