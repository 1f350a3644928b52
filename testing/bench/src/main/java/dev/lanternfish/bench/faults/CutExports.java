package dev.lanternfish.bench.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.server.NodeConfig;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.StoreException;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.regex.Pattern;

/** Cuts off the requests that complete exports. Each must leave the old file or the new. */
final class CutExports {
  private static final Pattern COMPLETION = Pattern.compile("POST \\S+\\?uploadId=");
  private static final byte[] OLD = "old".getBytes(UTF_8);
  private static final byte[] NEW = "new".getBytes(UTF_8);

  private CutExports() {}

  /** Prints the result, and returns whether no file was lost, and most exports succeeded. */
  static boolean check(NodeConfig.Store place, int cuts) throws IOException {
    String folder = place.location() + "-exports";
    URI endpoint = requireNonNull(place.s3Endpoint());
    int exports = 0;
    int unconfirmed = 0;
    int lost = 0;
    try (var relay = new CuttingRelay(endpoint, COMPLETION);
        ObjectStore exporter = open(folder, relay.url());
        ObjectStore direct = open(folder, endpoint)) {
      for (int made = 0; made < cuts; made++) {
        for (Future<Boolean> cut = relay.cutSoon(_ -> false); !cut.isDone(); exports++) {
          String key = exports + ".csv";
          direct.put(key, OLD);
          boolean confirmed = export(exporter, key);
          byte[] found = direct.get(key).orElse(null);
          unconfirmed += confirmed ? 0 : 1;
          lost += Arrays.equals(found, NEW) || (!confirmed && Arrays.equals(found, OLD)) ? 0 : 1;
        }
      }
    }
    System.out.printf("%d cut exports: %d unconfirmed, %d files lost%n", cuts, unconfirmed, lost);
    return lost == 0 && 2 * unconfirmed <= cuts;
  }

  private static ObjectStore open(String location, URI endpoint) {
    return ObjectStores.open(location, new S3Settings(endpoint, StoreNodes.ENVIRONMENT));
  }

  /** Returns whether it was confirmed. */
  private static boolean export(ObjectStore store, String key) throws IOException {
    try (ObjectStore.Upload upload = store.exports().start(key)) {
      upload.write(NEW);
      upload.finish();
      return true;
    } catch (StoreException _) {
      return false;
    }
  }
}
