package dev.lanternfish.tables.workbook;

import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.text.CsvLines;
import dev.lanternfish.tables.text.Loss;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.io.input.ProxyInputStream;

/** One part of a workbook, as a stream of elements. */
final class Xml implements AutoCloseable {
  private static final Pattern ESCAPE = Pattern.compile("_x(\\p{XDigit}{4})_");

  private final InputStream input;
  private final XMLStreamReader reader;
  private final Loss loss;
  private long unparsedBytes;

  Xml(InputStream part, Loss loss) throws XMLStreamException {
    this.loss = loss;
    // The parser holds a whole tag or comment, however long.
    input =
        new ProxyInputStream(part) {
          @Override
          protected void afterRead(int count) {
            unparsedBytes += count;
            requireShort(unparsedBytes);
          }
        };
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    // With no DTD there are only entities such as &amp;, which these limits would count.
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    reader = factory.createXMLStreamReader(input);
  }

  static void requireShort(long characters) {
    if (characters > CsvLines.MAX_LINE_CHARACTERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a workbook's row, or its list of sheets or formats, may have at most "
              + CsvLines.MAX_LINE_CHARACTERS
              + " characters");
    }
  }

  /** Moves to the next element at any depth. False at the end of the enclosing one of this name. */
  boolean nextIn(String enclosing) throws XMLStreamException {
    while (reader.hasNext()) {
      int event = advance();
      if (event == START_ELEMENT) {
        return true;
      }
      if (event == END_ELEMENT && is(enclosing)) {
        return false;
      }
    }
    return false;
  }

  boolean next() throws XMLStreamException {
    return nextIn("");
  }

  boolean is(String name) {
    return reader.getLocalName().equals(name);
  }

  String attribute(String name, String otherwise) {
    String value = reader.getAttributeValue(null, name);
    return value == null ? otherwise : value;
  }

  /** The text of this element, which has no children. */
  String text() throws XMLStreamException {
    StringBuilder text = new StringBuilder();
    while (advance() != END_ELEMENT) {
      if (reader.isCharacters()) {
        requireShort(text.append(reader.getText()).length());
      }
    }
    return text.toString();
  }

  /** The runs of text in this element, without the aids to reading that East Asian text has. */
  String richText() throws XMLStreamException {
    StringBuilder text = new StringBuilder();
    for (String enclosing = reader.getLocalName(); nextIn(enclosing); ) {
      if (is("t")) {
        requireShort(text.append(text()).length());
      } else if (is("rPh")) {
        while (nextIn("rPh")) {
          text();
        }
      }
    }
    return unescape(text.toString());
  }

  /** Excel writes a character that XML would lose, such as a carriage return, as _x000D_. */
  String unescape(String text) {
    if (!text.contains("_x")) {
      return text;
    }
    String plain =
        ESCAPE
            .matcher(text)
            .replaceAll(
                code ->
                    Matcher.quoteReplacement(
                        String.valueOf((char) Integer.parseInt(code.group(1), 16))));
    return loss.text(plain);
  }

  private int advance() throws XMLStreamException {
    CancellationCheck.spend(1);
    unparsedBytes = 0;
    return reader.next();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
