package dev.lanternfish.acceptance.operations;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Dependencies run one way inside each module. {@link ModulesTest} covers those between modules.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LayersTest {
  private static final String CALLS = "dev.lanternfish.calls";

  private final JavaClasses product =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.lanternfish");

  @Test
  void noPackagesFormACycle() {
    slices().matching("dev.lanternfish.(**)").should().beFreeOfCycles().check(product);
  }

  @Test
  void theEngineHasLayers() {
    checkTopDown(
        "dev.lanternfish.engine",
        "upgrade system session admin explain job notify copy batch write ddl access results query estimate recall proxy prepare activity audit metrics coordination");
  }

  @Test
  void theCallPathHasLayers() {
    checkTopDown(CALLS, "route flight batch request send spending outcomes answers input wire");
  }

  @Test
  void noClassesOfTheCallPathFormACycleOutsideTheAnswerStore() {
    var topLevelClasses =
        new SliceAssignment() {
          @Override
          public SliceIdentifier getIdentifierOf(JavaClass type) {
            String name = type.getName();
            return name.startsWith(CALLS + ".") && !name.startsWith(CALLS + ".answers.")
                ? SliceIdentifier.of(name.replaceFirst("\\$.*", ""))
                : SliceIdentifier.ignore();
          }

          @Override
          public String getDescription() {
            return "the call path's classes";
          }
        };
    slices().assignedFrom(topLevelClasses).should().beFreeOfCycles().check(product);
  }

  /** Every package under the root is listed, and uses neither the root nor one listed earlier. */
  private void checkTopDown(String root, String packages) {
    String[] layers =
        Stream.concat(Stream.of(root), Stream.of(packages.split(" ")).map(p -> root + "." + p))
            .toArray(String[]::new);
    classes()
        .that()
        .resideInAPackage(root + "..")
        .should()
        .resideInAnyPackage(layers)
        .check(product);
    for (int i = 1; i < layers.length; i++) {
      noClasses()
          .that()
          .resideInAPackage(layers[i])
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(Arrays.copyOf(layers, i))
          .check(product);
    }
  }
}
