package dev.lanternfish.store;

import static dev.lanternfish.store.DirectoryStore.failure;

import dev.lanternfish.store.ObjectStore.Cell;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A cell as a folder with one empty file, whose name holds the value. Renaming that file is a
 * compare-and-swap, and unlike a lock it is not held by a process that freezes.
 */
record DirectoryCell(Path folder) {
  private static final String PREFIX = "value=";

  /** A listing that overlaps a rename may show both names or neither. */
  private static final int LISTINGS = 100;

  Optional<Cell> read() {
    try {
      for (int listing = 0; listing < LISTINGS; listing++) {
        List<Path> files = files();
        if (files.size() == 1) {
          String value = files.getFirst().getFileName().toString().substring(PREFIX.length());
          return Optional.of(new Cell(value, value));
        }
      }
      throw StoreException.damaged(folder.toString(), null);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw failure("read", folder, e);
    }
  }

  /** A folder cannot be renamed over one that has a file. */
  boolean create(String value) throws IOException {
    Path draft = Path.of(folder + FileUpload.UNFINISHED + UUID.randomUUID());
    Files.createDirectory(draft, DirectoryStore.FOLDER_MODE);
    try {
      Files.createFile(draft.resolve(PREFIX + value), DirectoryStore.FILE_MODE);
      DirectoryStore.sync(draft);
      Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      new DirectoryCell(draft).delete();
      if (Files.isDirectory(folder)) {
        return false;
      }
      throw e;
    }
    DirectoryStore.syncName(folder);
    return true;
  }

  boolean replace(Cell expected, String value) throws IOException {
    Path target = folder.resolve(PREFIX + value);
    try {
      Files.move(folder.resolve(PREFIX + expected.tag()), target, StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException e) {
      return false;
    }
    DirectoryStore.syncName(target);
    return true;
  }

  void delete() throws IOException {
    for (Path file : files()) {
      Files.deleteIfExists(file);
    }
    Files.deleteIfExists(folder);
  }

  private List<Path> files() throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> listing =
        Files.newDirectoryStream(
            folder, file -> file.getFileName().toString().startsWith(PREFIX))) {
      listing.forEach(files::add);
    } catch (DirectoryIteratorException e) {
      throw new IOException(e);
    }
    return files;
  }
}
