package dev.lanternfish.calls.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import dev.lanternfish.core.attachment.AttachmentSource;
import dev.lanternfish.core.attachment.LocationFiles;
import dev.lanternfish.core.attachment.MediaType;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InputReaderTest {
  private static final byte[] CONTENT = new byte[100];

  private final CompletableFuture<byte[]> hungRead = new CompletableFuture<>();
  private final AtomicInteger hungReads = new AtomicInteger();

  /** Requests have room for four files. */
  private final InputReader reader =
      new InputReader(
          file -> new LocationFiles.Found(CONTENT.length, null, () -> read(file)),
          Thread::startVirtualThread,
          6L * CONTENT.length);

  private byte[] read(AttachmentSource.File file) {
    if (file.location().equals("hung")) {
      hungReads.incrementAndGet();
      return hungRead.join();
    }
    return CONTENT;
  }

  private static Input.Usable inputIn(String location) {
    return new Input.Usable(
        "a".getBytes(UTF_8),
        List.of(
            new Input.Part(
                new AttachmentSource.File(location, "/" + location, "a.png"),
                MediaType.PNG,
                CONTENT.length,
                Hashing.sha256().hashBytes(CONTENT),
                new MediaTokens(1, 2))));
  }

  private List<InputReader.Loading> load(String location, int count) {
    return Stream.generate(() -> reader.load(inputIn(location))).limit(count).toList();
  }

  @Test
  void aHungLocationLeavesRoomForOthersAndGivesItsOwnBack() {
    List<InputReader.Loading> hung = load("hung", 10);
    await().until(() -> hungReads.get() == 2);
    List<InputReader.Loading> sound = load("sound", 2);
    assertThat(sound).allMatch(each -> each.finished().join());

    InputReader.Loading waiting = reader.load(inputIn("sound"));
    await().until(reader::isShortOfMemory);
    sound.forEach(InputReader.Loading::close);
    assertThat(waiting.finished().join()).isTrue();

    waiting.close();
    hung.forEach(InputReader.Loading::close);
    hungRead.completeExceptionally(new IOException());
    assertThat(load("sound", 4)).allMatch(each -> each.finished().join());
  }

  @Test
  void theIdentityOfStoredAnswersNeverChanges() {
    assertThat(HexFormat.of().formatHex(inputIn("any").identity()))
        .isEqualTo("0100000061" + Hashing.sha256().hashBytes(CONTENT));
  }
}
