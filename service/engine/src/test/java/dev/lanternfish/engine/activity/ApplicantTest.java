package dev.lanternfish.engine.activity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplicantTest {
  /** A job keeps its place, for its successor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStatementThatLosesItsPlaceIsHeldAndClaimsAnother(boolean job) {
    var catalog = new CatalogView(new Catalog(new InMemoryStore()).snapshot());
    var applicant =
        new Applicant(
            new TrackedStatement("ana", ""), ResourceGroup.workloadOf(catalog, "ana", job));
    applicant.place();

    applicant.loseItsPlace(Admission.WAIT);

    assertThat(applicant.use("default").queued()).isEqualTo(job ? 0 : 1);
    assertThat(applicant.lacksPlace()).isEqualTo(!job);
  }
}
