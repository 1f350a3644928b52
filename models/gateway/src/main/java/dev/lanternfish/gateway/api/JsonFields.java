package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a few chosen values of a JSON document in one pass, and builds no tree for the rest. Once
 * all fields have been added, any thread may read.
 */
final class JsonFields {
  static final JsonNode SOME_OBJECT = JsonNodeFactory.instance.objectNode();
  private static final String FIRST_ELEMENT = "0";

  /** A place in the document. */
  static final class Field {
    private final int slot;
    private final Map<String, Field> members = new HashMap<>();
    private @Nullable Field firstElement;

    /** The same members, with their names as UTF-8. */
    private Member[] listed = {};

    private record Member(byte[] name, Field field) {}

    private Field(int slot) {
      this.slot = slot;
    }

    boolean isLeaf() {
      return listed.length == 0 && firstElement == null;
    }

    @Nullable Field firstElement() {
      return firstElement;
    }

    /** The chosen member whose name is in that range, if any. */
    @Nullable Field member(byte[] document, int from, int to) {
      for (Member member : listed) {
        if (member.name.length == to - from
            && Arrays.equals(member.name, 0, to - from, document, from, to)) {
          return member.field;
        }
      }
      return null;
    }

    private Field addMember(String name, int slot) {
      var member = new Field(slot);
      listed = ObjectArrays.concat(listed, new Member(name.getBytes(UTF_8), member));
      return member;
    }
  }

  /** What one document has in the chosen places. */
  static final class Values {
    private final @Nullable JsonNode[] bySlot;

    private Values(int slots) {
      bySlot = new JsonNode[slots];
    }

    /** A missing node if it is absent. An object with chosen fields of its own appears empty. */
    JsonNode get(Field field) {
      return bySlot[field.slot] instanceof JsonNode value ? value : MissingNode.getInstance();
    }

    boolean has(Field field) {
      return bySlot[field.slot] != null;
    }

    void set(Field field, JsonNode value) {
      bySlot[field.slot] = value;
    }

    private void clear(@Nullable Field field) {
      if (field != null && bySlot[field.slot] != null) {
        bySlot[field.slot] = null;
        field.members.values().forEach(this::clear);
        clear(field.firstElement);
      }
    }
  }

  private final Field root = new Field(0);
  private int slots = 1;

  /**
   * @param path such as {@code choices.0.message}, where 0 is an array's first element
   */
  Field add(String path) {
    Field field = root;
    for (String name : Splitter.on('.').split(path)) {
      if (name.equals(FIRST_ELEMENT)) {
        field.firstElement = field.firstElement == null ? new Field(slots++) : field.firstElement;
        field = field.firstElement;
      } else {
        Field parent = field;
        field = field.members.computeIfAbsent(name.intern(), _ -> parent.addMember(name, slots++));
      }
    }
    return field;
  }

  Values none() {
    return new Values(slots);
  }

  /** All are missing unless the bytes are one JSON value. */
  Values read(byte[] document) {
    Values values = none();
    return PlainJson.tryRead(document, root, values) ? values : parse(document);
  }

  /** The same, by Jackson alone. */
  Values parse(byte[] document) {
    try (JsonParser json = Bodies.JSON.createParser(document)) {
      json.nextToken();
      Values values = read(json);
      return json.nextToken() == null ? values : none();
    } catch (IOException | NumberFormatException _) {
      return none();
    }
  }

  /** Reads the value that starts at the parser's current token. */
  Values read(JsonParser json) throws IOException {
    Values values = none();
    read(json, root, values);
    return values;
  }

  private static void read(JsonParser json, @Nullable Field field, Values into) throws IOException {
    JsonToken token = json.currentToken();
    if (field == null) {
      json.skipChildren();
      return;
    }
    // Of two members with one name, only the last counts.
    into.clear(field);
    into.bySlot[field.slot] = MissingNode.getInstance();
    if (field.isLeaf()) {
      into.bySlot[field.slot] = value(json);
    } else if (token == JsonToken.START_OBJECT) {
      into.bySlot[field.slot] = SOME_OBJECT;
      for (String name; (name = json.nextFieldName()) != null; ) {
        json.nextToken();
        read(json, field.members.get(name), into);
      }
    } else if (token == JsonToken.START_ARRAY) {
      for (Field next = field.firstElement; json.nextToken() != JsonToken.END_ARRAY; next = null) {
        read(json, next, into);
      }
    }
  }

  private static JsonNode value(JsonParser json) throws IOException {
    if (json.isExpectedNumberIntToken() && json.getNumberType() == JsonParser.NumberType.INT) {
      return IntNode.valueOf(json.getIntValue());
    }
    return switch (json.currentToken()) {
      case VALUE_STRING -> TextNode.valueOf(json.getText());
      case VALUE_NULL -> NullNode.getInstance();
      default -> Bodies.JSON.readTree(json);
    };
  }
}
