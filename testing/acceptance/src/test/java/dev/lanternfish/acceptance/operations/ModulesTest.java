package dev.lanternfish.acceptance.operations;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;
import org.w3c.dom.NodeList;

/**
 * Maven refuses only a cycle. This holds the modules to the table in
 * docs/internals/architecture.md.
 */
class ModulesTest {
  private static final Path HOME = Path.of(System.getProperty("lanternfish.home"));
  private static final Pattern ROW = Pattern.compile("(?m)^\\| `([a-z/-]+)` \\|.*\\|(.*)\\|$");
  private static final Pattern NAME = Pattern.compile("`([a-z-]+)`");

  @Test
  void eachModuleBuildsOnWhatTheArchitectureSays() throws Exception {
    Map<String, Set<String>> described = new TreeMap<>();
    ROW.matcher(Files.readString(HOME.resolve("docs/internals/architecture.md")))
        .results()
        .forEach(
            row ->
                described.put(
                    row.group(1),
                    NAME.matcher(row.group(2)).results().map(m -> m.group(1)).collect(toSet())));

    Map<String, Set<String>> built = new TreeMap<>();
    for (String module : select("pom.xml", "/project/modules/module")) {
      built.put(module, dependencies(module));
    }

    assertThat(built).isNotEmpty().containsExactlyInAnyOrderEntriesOf(described);
  }

  private static Set<String> dependencies(String module) throws Exception {
    String own = "//dependency[groupId='dev.lanternfish' and not(scope='test')]/artifactId";
    return select(module + "/pom.xml", own).stream()
        .map(artifact -> artifact.replace("lanternfish-", ""))
        .collect(toSet());
  }

  private static List<String> select(String file, String path) throws Exception {
    Document pom =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(HOME.resolve(file).toFile());
    NodeList found =
        (NodeList)
            XPathFactory.newInstance().newXPath().evaluate(path, pom, XPathConstants.NODESET);
    return IntStream.range(0, found.getLength())
        .mapToObj(i -> found.item(i).getTextContent())
        .toList();
  }
}
