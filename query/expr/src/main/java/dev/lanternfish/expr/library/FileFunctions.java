package dev.lanternfish.expr.library;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.attachment.AttachmentSource;
import dev.lanternfish.core.attachment.LocationFiles;
import dev.lanternfish.core.attachment.RowInput;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Overload;
import dev.lanternfish.expr.function.Row;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the binder makes of {@code read_file} and {@code attachments =>}. Users cannot call these,
 * since they take a location's URL on trust.
 */
public final class FileFunctions {
  /** Takes a location's name and URL, and a path or an array of them. */
  public static final String READ = "read_file";

  /** The same, but it gives an {@link AttachmentSource} and reads nothing. */
  public static final String FILE_SOURCE = "attached_file";

  public static final String INLINE_SOURCE = "attached_bytes";

  /** Makes a {@link RowInput} of a text and an array of sources. */
  public static final String INPUT = "with_attachments";

  private FileFunctions() {}

  public static boolean isInternal(String name) {
    return Set.of(READ, FILE_SOURCE, INLINE_SOURCE, INPUT).contains(name);
  }

  public static boolean attachesFile(Expr expr) {
    return (expr instanceof Expr.Call call && call.function().equals(FILE_SOURCE))
        || expr.arguments().stream().anyMatch(FileFunctions::attachesFile);
  }

  static void declare(Library library) {
    // Volatile, so that no plan, sample or earlier refresh stands in for a file.
    declare(library, READ + "(text, text, text", (row, path) -> read(file(row, path)))
        .forEach(Overload::volatileResult);
    declare(library, FILE_SOURCE + "(text, text, text", (row, path) -> file(row, path).encode());
    declare(
        library,
        INLINE_SOURCE + "(bytea",
        (_, bytes) -> new AttachmentSource.Inline(((Slice) bytes).getBytes()).encode());
    library.add(INPUT + "(text, bytea[]) bytea", FileFunctions::input).seesNulls();
  }

  /**
   * Declares a function for a last argument that is one value, and for one that is an array of
   * them.
   */
  private static List<Overload> declare(
      Library library, String start, BiFunction<Row, Object, Slice> function) {
    return List.of(
        library.add(start + ") bytea", row -> function.apply(row, row.value(row.count() - 1))),
        library.add(
            start + "[]) bytea[]",
            row ->
                row.array(row.count() - 1).stream()
                    .map(each -> each == null ? null : function.apply(row, each))
                    .toList()));
  }

  private static AttachmentSource.File file(Row row, Object path) {
    return new AttachmentSource.File(row.text(0), row.text(1), (String) path);
  }

  private static Slice read(AttachmentSource.File file) {
    byte[] content = requireNonNull(LocationFiles.OF_THIS_NODE.get()).read(file);
    CancellationCheck.spend(content.length);
    return Slices.wrappedBuffer(content);
  }

  private static @Nullable Slice input(Row row) {
    if (row.nullable(0) == null) {
      return null;
    }
    List<?> sources = row.nullable(1) == null ? List.of() : row.array(1);
    return RowInput.encode(
        row.text(0), sources.stream().filter(Objects::nonNull).map(Slice.class::cast).toList());
  }
}
