package dev.lanternfish.tables.load;

import com.fasterxml.jackson.core.JsonPointer;
import dev.lanternfish.plan.ScanSource;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Names the array or the sheet of a file that a call reads, however its option is spelled. */
final class FilePart {
  static final String WHOLE = "";

  private static final String NOTE = "part of each file";

  private FilePart() {}

  static String of(Loads.Call call) {
    Map<String, String> options = call.options().values();
    return of(options.get("records"), options.get("sheet"));
  }

  static String of(@Nullable String records, @Nullable String sheet) {
    if (records != null) {
      return "records => '%s'"
          .formatted(
              records.startsWith("/") ? records : JsonPointer.empty().appendProperty(records));
    }
    return sheet != null ? "sheet => '%s'".formatted(sheet.toLowerCase(Locale.ROOT)) : WHOLE;
  }

  /**
   * What releases before 0.6.0 read of the files that they recorded, if the call declares it or all
   * their feeds of its format agree. A call that names no part is taken to go on as they did.
   */
  static Optional<String> former(Loads.Call call, Collection<FormerFeed> feeds) {
    if (of(call).equals(WHOLE)) {
      return Optional.of(WHOLE);
    }
    if (call.options().values().get(Loads.FORMER_PART) instanceof String part) {
      return Optional.of(
          part.isEmpty() ? WHOLE : call.options().has("records") ? of(part, null) : of(null, part));
    }
    List<String> parts =
        feeds.stream()
            .filter(feed -> feed.name().startsWith(call.format() + " "))
            .map(FormerFeed::part)
            .distinct()
            .toList();
    return parts.stream().filter(part -> parts.size() == 1 && !part.equals(WHOLE)).findAny();
  }

  /** Notes in a source what its call reads. Describing the files may add to its options. */
  static ScanSource.Files noteIn(ScanSource.Files source, Loads.Call call) {
    return source.withOption(NOTE, of(call));
  }

  /** Null if 0.5.0 or an earlier release made the source. */
  static @Nullable String in(ScanSource.Files source) {
    return source.options().get(NOTE);
  }

  static String describe(String part) {
    return part.equals(WHOLE) ? "neither records nor sheet" : part;
  }
}
