package dev.lanternfish.tables.outside;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where a catalog keeps its tables, such as {@code s3://lake/{namespace}.db/{table}}. It gives each
 * file to at most one name.
 *
 * @param root the folder above the first placeholder
 * @param rest the path from there to a table's folder
 */
public record FolderTemplate(String root, String rest) {
  private static final String NAMESPACE = "{namespace}";
  private static final String TABLE = "{table}";
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{namespace}|\\{table}");
  private static final Set<String> CONTENTS = Set.of("data", "metadata");

  /** With such a part, a name would lead to another name's folder. */
  private static final Pattern PATH_LIKE = Pattern.compile("[/\\\\]|^\\.*$");

  /** Fails unless these are templates, no two of which could give one folder to different names. */
  public static List<FolderTemplate> parseAll(String option) {
    List<FolderTemplate> all =
        TableFolders.split(option).stream().map(FolderTemplate::parse).toList();
    for (FolderTemplate one : all) {
      checkArgument(
          all.stream().filter(other -> other.root.startsWith(one.root)).count() == 1,
          "a template may not lie in the folder of another, as one does in %s",
          one.root);
    }
    return all;
  }

  private static FolderTemplate parse(String text) {
    String name = "[^{}/]*";
    checkArgument(
        text.matches("[^{}]*\\{namespace}" + name + "/([^{}]*/)?" + name + "\\{table}[^{}]*"),
        "expected a template such as 's3://lake/{namespace}.db/{table}'. Give any other folder to its table, with ALTER TABLE ... SET (locations = ...)");
    int end = text.lastIndexOf('/', text.indexOf(NAMESPACE)) + 1;
    return new FolderTemplate(text.substring(0, end), text.substring(end));
  }

  static boolean isPathLike(String part) {
    return PATH_LIKE.matcher(part).find();
  }

  /**
   * Whether a file lies in the {@code data} or {@code metadata} of this name's folder. The last
   * folder that is so named counts, since a nested namespace can put a table below another's.
   */
  boolean gives(OutsideName name, Path file) {
    List<String> levels = Splitter.on('.').splitToList(name.schema());
    if (Stream.concat(levels.stream(), Stream.of(name.table()))
        .anyMatch(FolderTemplate::isPathLike)) {
      return false;
    }
    String own =
        PLACEHOLDER
            .matcher(rest)
            .replaceAll(
                found ->
                    Matcher.quoteReplacement(
                        found.group().equals(TABLE) ? name.table() : String.join("/", levels)));
    Path contents = file.getParent();
    while (contents != null && !CONTENTS.contains(String.valueOf(contents.getFileName()))) {
      contents = contents.getParent();
    }
    return contents != null && TableFolders.path(root).resolve(own).equals(contents.getParent());
  }
}
