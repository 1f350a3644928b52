package dev.lanternfish.tables.io;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.ShortBufferException;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** AES in counter mode, which is its own inverse, under a random key that is never stored. */
final class Scrambler {
  private static final int BLOCK_BYTES = 16;

  /** The JVM uses the processor's AES only in code that has been called many times. */
  private static final int BYTES_IN_A_CALL = 8 << 10;

  private final SecretKeySpec key;

  Scrambler() {
    byte[] secret = new byte[BLOCK_BYTES];
    new SecureRandom().nextBytes(secret);
    key = new SecretKeySpec(secret, "AES");
  }

  /**
   * No two files may have one number.
   *
   * @param position where in the file to start, which is a multiple of 16
   */
  Cipher forFile(long number, int position) {
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE,
          key,
          new IvParameterSpec(
              ByteBuffer.allocate(BLOCK_BYTES)
                  .putLong(number)
                  .putLong(position / BLOCK_BYTES)
                  .array()));
      return cipher;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Takes a file's next bytes. */
  static void apply(Cipher cipher, byte[] from, int start, int count, byte[] to, int at) {
    try {
      for (int done = 0; done < count; done += BYTES_IN_A_CALL) {
        cipher.update(from, start + done, Math.min(BYTES_IN_A_CALL, count - done), to, at + done);
      }
    } catch (ShortBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
