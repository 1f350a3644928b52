package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that each relative link in the Markdown pages leads to a file, and to its heading. */
class LinksTest {
  private static final Path HOME = Path.of(System.getProperty("lanternfish.home"));

  @ParameterizedTest
  @ValueSource(
      strings = {"README.md", "CHANGELOG.md", "CONTRIBUTING.md", "docs", "journal", "releases"})
  void everyRelativeLinkResolves(String place) throws IOException {
    List<Path> pages;
    try (Stream<Path> files = Files.walk(HOME.resolve(place))) {
      pages = files.filter(file -> file.toString().endsWith(".md")).sorted().toList();
    }
    List<String> broken = new ArrayList<>();
    for (Path page : pages) {
      brokenLinks(page).forEach(link -> broken.add(HOME.relativize(page) + ": " + link));
    }

    assertThat(pages).isNotEmpty();
    assertThat(broken).isEmpty();
  }

  @Test
  void missingFilesAndHeadingsAreFound(@TempDir Path dir) throws IOException {
    Files.writeString(dir.resolve("other.md"), "# A job's `max_tokens`\n## Twice\n## Twice\n");
    Path page =
        Files.writeString(
            dir.resolve("page.md"),
            """
            # Top
            [a](#top) [b](other.md#a-jobs-max_tokens) [c](other.md#twice-1)
            [d](https://example.com/gone.md) `[e](code.md)`
            [f](gone.md) ![g](gone.png) [h](other.md#top) [i](#comment)
            ```sh
            # comment
            ```
            """);

    assertThat(brokenLinks(page))
        .containsExactlyInAnyOrder("gone.md", "gone.png", "other.md#top", "#comment");
  }

  private static List<String> brokenLinks(Path page) throws IOException {
    Node document = parse(page);
    List<String> broken = new ArrayList<>();
    for (String link :
        Stream.concat(
                all(Link.class, document).map(Link::getDestination),
                all(Image.class, document).map(Image::getDestination))
            .toList()) {
      URI uri = URI.create(link);
      if (!uri.isAbsolute() && !resolves(page, uri)) {
        broken.add(link);
      }
    }
    return broken;
  }

  private static boolean resolves(Path page, URI link) throws IOException {
    Path target = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath());
    return link.getFragment() == null
        ? Files.exists(target)
        : Files.isRegularFile(target) && anchors(target).contains(link.getFragment());
  }

  /** As GitHub makes them: lower case, no punctuation, hyphens for spaces, and repeats numbered. */
  private static Set<String> anchors(Path page) throws IOException {
    TextContentRenderer text = TextContentRenderer.builder().build();
    Set<String> anchors = new HashSet<>();
    for (String heading : all(Heading.class, parse(page)).map(text::render).toList()) {
      String name =
          heading.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N} _-]", "").replace(' ', '-');
      String anchor = name;
      for (int repeat = 1; !anchors.add(anchor); repeat++) {
        anchor = name + "-" + repeat;
      }
    }
    return anchors;
  }

  private static Node parse(Path page) throws IOException {
    return Parser.builder().build().parse(Files.readString(page));
  }

  private static <T> Stream<T> all(Class<T> type, Node node) {
    return Stream.concat(
        Stream.of(node).filter(type::isInstance).map(type::cast),
        Stream.iterate(node.getFirstChild(), Objects::nonNull, Node::getNext)
            .flatMap(child -> all(type, child)));
  }
}
