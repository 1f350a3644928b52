package dev.lanternfish.tables.outside;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.tables.io.Locations;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No request is made, since the names alone decide. */
class ConfinementTest {
  private final S3Settings s3 =
      new S3Settings(
          URI.create("http://127.0.0.1:1"),
          Map.of("AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret"));
  @AutoClose private final ObjectStore store = ObjectStores.open("s3://shared/fish", s3);
  @AutoClose private final Locations locations = new Locations(store, s3);
  private final Locations confined =
      locations.restricted(
          (bucket, _) -> locations.bucket(bucket),
          new Confinement(store, NodeEnvironment.NONE)::check,
          List::of);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://shared/fish/tables/x",
        "s3a://shared/fish/x",
        "s3://shared//fish/x",
        "s3://shared/lake/../fish/x",
        "s3://other/../shared/fish/x"
      })
  void noSpellingReachesIntoAStoreOnS3(String uri) {
    assertThatThrownBy(() -> confined.resolve(uri)).hasMessageContaining("lies in the store");
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3://shared/fishery/x", "s3://shared/lake//x", "s3://other/fish/x"})
  void aLakeMayShareTheStoresBucket(String uri) {
    assertThat(confined.resolve(uri).uri()).isEqualTo(uri);
  }
}
