package dev.lanternfish.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.slice.Slices;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The files have no name, so the test damages them through Linux's list of open files. */
@EnabledOnOs(OS.LINUX)
class ScratchFileTest {
  @TempDir private Path directory;

  @Test
  void aFlippedBitAnywhereFailsTheReadOfItsValue() throws IOException {
    try (Spool spool = new Spool(directory)) {
      Spool.Entry entry = spool.add(Slices.utf8Slice("the text of a waiting call"));
      for (long position = 0; position < spool.bytes(); position++) {
        flipBit(position);
        assertThatThrownBy(entry::read)
            .isInstanceOfSatisfying(
                SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DATA_CORRUPTED));
        flipBit(position);
        assertThat(entry.read()).asString(UTF_8).isEqualTo("the text of a waiting call");
      }
    }
  }

  @Test
  void bytesThatWereWrittenToAnotherPlaceAreRefused() throws IOException {
    try (Spool spool = new Spool(directory)) {
      spool.add(Slices.utf8Slice("yes"));
      byte[] first = new byte[(int) spool.bytes()];
      Spool.Entry second = spool.add(Slices.utf8Slice("no!"));
      try (RandomAccessFile file = openFile()) {
        file.readFully(first);
        file.write(first);
      }
      assertThatThrownBy(second::read).hasMessageContaining("checksum");
    }
  }

  private void flipBit(long position) throws IOException {
    try (RandomAccessFile file = openFile()) {
      file.seek(position);
      int value = file.read();
      file.seek(position);
      file.write(value ^ 4);
    }
  }

  private RandomAccessFile openFile() throws IOException {
    for (File descriptor : requireNonNull(new File("/proc/self/fd").listFiles())) {
      if (Files.isRegularFile(descriptor.toPath())
          && Files.readSymbolicLink(descriptor.toPath()).startsWith(directory.toRealPath())) {
        return new RandomAccessFile(descriptor, "rw");
      }
    }
    throw new AssertionError("no scratch file is open");
  }
}
