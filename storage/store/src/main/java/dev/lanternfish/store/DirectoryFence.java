package dev.lanternfish.store;

import dev.lanternfish.core.SqlState;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process from changing a store that has taken its own store's place. A write or delete
 * first takes hold of something that goes when the place is emptied: its temporary file, or its
 * open folder. Then it checks the mark. So it fails, wherever the process was frozen.
 *
 * @param mark a file that only this store has
 */
record DirectoryFence(Path mark) {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryFence.class);

  void check() {
    if (Files.notExists(mark)) {
      throw StoreException.refused(
          SqlState.IO_ERROR,
          "\"%s\" is gone: the store was emptied or replaced while this node ran".formatted(mark),
          null);
    }
  }

  void delete(Path file) throws IOException {
    try (DirectoryStream<Path> folder = Files.newDirectoryStream(DirectoryStore.parent(file))) {
      check();
      if (folder instanceof SecureDirectoryStream<Path> held) {
        held.deleteFile(file.getFileName());
      } else {
        Files.delete(file);
      }
    } catch (NoSuchFileException e) {
      LOG.debug("{} was gone already", file);
    }
  }

  /** Removes the folders under one that hold no file, since an old process may have them open. */
  static void removeEmptyFolders(Path under) {
    try (DirectoryStream<Path> folders =
        Files.newDirectoryStream(
            under,
            path ->
                Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)
                    && !path.endsWith(DirectoryStore.LOST_AND_FOUND))) {
      for (Path folder : folders) {
        removeEmptyFolders(folder);
        var _ = folder.toFile().delete();
      }
    } catch (IOException e) {
      throw DirectoryStore.failure("list", under, e);
    }
  }
}
