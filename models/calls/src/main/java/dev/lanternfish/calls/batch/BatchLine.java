package dev.lanternfish.calls.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Utf8;
import com.google.common.primitives.Ints;
import dev.lanternfish.calls.send.TokenLoad;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.http.Post;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * One request in a {@link BatchFile}, with all that it takes to read its reply.
 *
 * @param remoteName what the body calls the model
 */
record BatchLine(
    Question question,
    List<CallKey> keys,
    List<String> texts,
    int cap,
    String operation,
    String remoteName,
    String body) {
  static BatchLine of(Prompt prompt, List<CallKey> keys, List<byte[]> texts) {
    int cap = prompt.fullCap(keys.size(), texts.stream().mapToLong(text -> text.length).sum());
    Post post = prompt.encode(texts, cap, Tier.BATCH).post();
    return new BatchLine(
        prompt.question(),
        keys,
        texts.stream().map(text -> new String(text, UTF_8)).toList(),
        cap,
        post.operation(),
        prompt.model().remoteName(),
        new String(post.body(), UTF_8));
  }

  /** The request for its other inputs, if it has any. */
  Optional<BatchLine> without(Set<CallKey> unwanted, Prompt prompt) {
    List<Integer> kept =
        IntStream.range(0, keys.size())
            .filter(i -> !unwanted.contains(keys.get(i)))
            .boxed()
            .toList();
    if (kept.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        kept.size() == keys.size()
            ? this
            : of(
                prompt,
                kept.stream().map(keys::get).toList(),
                kept.stream().map(textBytes()::get).toList()));
  }

  TokenLoad load(Prompt prompt) {
    long bytes = texts.stream().mapToLong(Utf8::encodedLength).sum();
    long tokens = prompt.inputTokens(keys.size(), bytes);
    return new TokenLoad(tokens, tokens, prompt.mostInputTokens(keys.size(), bytes), cap, cap);
  }

  List<byte[]> textBytes() {
    return texts.stream().map(text -> text.getBytes(UTF_8)).toList();
  }

  /** Each gateway of a pool may have its own name for the model. */
  byte[] bodyFor(Model model) {
    if (model.remoteName().equals(remoteName)) {
      return body.getBytes(UTF_8);
    }
    try {
      return Json.write(
          Json.MAPPER.readValue(body, ObjectNode.class).put("model", model.remoteName()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A file is a series of compressed, sealed blocks of lines, each after its length. */
  static void write(List<BatchLine> block, ObjectStore.Upload out) {
    var packed = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var packing = new DeflaterOutputStream(packed, deflater)) {
      packing.write(Sealed.write(block));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] sealed = packed.toByteArray();
    out.write(Ints.toByteArray(sealed.length), 0, Integer.BYTES);
    out.write(sealed, 0, sealed.length);
  }

  /** Gives each line with its number. Blocks. */
  static void read(ObjectStore store, BatchFile file, ObjIntConsumer<BatchLine> action) {
    String uri = store.uri(file.key());
    long size = store.require(file.key(), () -> store.stat(file.key())).size();
    try (ObjectStore.Reader in = store.open(file.key())) {
      long position = 0;
      for (int number = 0; number < file.requests(); ) {
        long left = size - position - Integer.BYTES;
        int length = left < 0 ? -1 : Ints.fromByteArray(read(in, position, Integer.BYTES));
        if (length < 0 || length > left) {
          throw StoreException.damaged(uri, null);
        }
        byte[] sealed = inflate(read(in, position + Integer.BYTES, length), uri);
        for (BatchLine line : Sealed.read(sealed, BatchLine[].class, uri)) {
          action.accept(line, number++);
        }
        position += Integer.BYTES + length;
      }
    }
  }

  private static byte[] inflate(byte[] packed, String uri) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw StoreException.damaged(uri, e);
    }
  }

  private static byte[] read(ObjectStore.Reader in, long position, int length) {
    byte[] bytes = new byte[length];
    in.readFully(position, bytes, 0, length);
    return bytes;
  }
}
