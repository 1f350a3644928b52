package dev.lanternfish.tables.load;

import com.fasterxml.jackson.core.JsonPointer;
import dev.lanternfish.plan.ScanSource;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Names the array or the sheet of a file that a call reads, however its option is spelled. */
final class FilePart {
  static final String WHOLE = "";

  private static final String NOTE = "part of each file";

  private FilePart() {}

  static String of(Loads.Call call) {
    Map<String, String> options = call.options().values();
    if (options.get("records") instanceof String records) {
      return "records => '%s'"
          .formatted(
              records.startsWith("/") ? records : JsonPointer.empty().appendProperty(records));
    }
    return options.get("sheet") instanceof String sheet
        ? "sheet => '%s'".formatted(sheet.toLowerCase(Locale.ROOT))
        : WHOLE;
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
