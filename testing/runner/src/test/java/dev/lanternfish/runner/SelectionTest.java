package dev.lanternfish.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SelectionTest {
  private static final TestClass QUOTA =
      new TestClass(Path.of("testing/acceptance"), "dev.lanternfish.acceptance.quota.QuotaTest");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "QuotaTest | true",
        "OtherTest, QuotaTest#one | true",
        "Quo* | true",
        "acceptance.quota.* | true",
        "dev.lanternfish.acceptance.quota.QuotaTest | true",
        "Quota | false",
        "Test | false",
        "acceptance.* | false"
      })
  void aClassIsNamedWithAsMuchOfItsPackageAsIsWanted(String text, boolean included) {
    assertThat(new Selection(text).includes(QUOTA)).isEqualTo(included);
  }

  @Test
  void onlyTheNamedMethodsRun() {
    String methods = new Selection("QuotaTest#a*+one,OtherTest#two").methodsOf(QUOTA);

    assertThat(List.of("a", "ab", "ba", "one", "two"))
        .filteredOn(method -> method.matches(methods))
        .containsExactly("a", "ab", "one");
  }

  @Test
  void aMisspelledClassIsNoticedBesideARightOne() {
    assertThat(new Selection("QuotaTest,QoutaTest").unknown(List.of(QUOTA)))
        .containsExactly("QoutaTest");
  }

  @Test
  void aFullRunHasTheTestsOfEveryModuleAndNotTheirHelpers() throws IOException {
    assertThat(TestClass.allIn(Path.of(System.getProperty("lanternfish.home"))))
        .filteredOn(Selection.ALL::includes)
        .extracting(TestClass::shortName)
        .contains("runner.SelectionTest", "net.RpcServerTest", QUOTA.shortName())
        .doesNotContain("acceptance.TestCluster", "acceptance.dialect.GrowthBench");
  }
}
