package dev.lanternfish.expr.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.TextNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the cases, ~ stands for a line's end. */
@Timeout(120)
class TextFunctionsTest {
  private static final List<String> WORDS =
      List.of("card", "refund", "I", "naïve", "12345678", "😀", "東京", "don't", "(fee)");

  private static <T> T oneOf(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String lines(String written) {
    return written.replace('~', '\n');
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          <p>One  <b>t</b>wo</p><p>caf&eacute;&nbsp;&lt;3</p>              | One two~~café <3
          <html><head><title>x</title><style>p{}</style></head>a<br>b<script>1<2</script><!-- c --> | a~b
          Yes<blockquote><p>a<br>b</p><p>c</p><blockquote>d</blockquote></blockquote>No | Yes~~> a~> b~> ~> c~> ~> > d~No
          <table><tr><td>a<td>b<tr><td>c</table><ul><li>d<li>e</ul>        | a b~c~d~e
          <pre>a~  b</pre>                                                 | a~  b
          <div>Thanks</div>-- <br>Ana                                      | Thanks~-- ~Ana
          Ana <ana@example.com> wrote:~> 1 < 2 &amp;  3                    | Ana <ana@example.com> wrote:~> 1 < 2 &  3
          <HEAD><META x><?xml y?><BODY><P>a<BR/>b<img src=">"><o:p>c</o:p><![endif]> | a~bc
          Your <script> in the <head> fails. Refund me.                    | Your in the fails. Refund me.
          10<sup>3</sup> on the 1<sup>st</sup>                             | 10^3 on the 1st
          <p>unclosed <i                                                   | unclosed
          <p>Hello,<?xml:namespace prefix = o ns = "urn:x" /></p><p>Refund | Hello,~~Refund
          <p>order 12</br>34</p>56</p>78                                   | order 12~34~~56~~78
          <pre>4471&nbsp;12.50</pre>                                       | 4471 12.50
          When qty<limit you charge~twice                                  | When qty<limit you charge~twice
          List<String> and List<B>~if a<b and c>d, a <script> tag~fails    | List<String> and List<B>~if a<b and c>d, a <script> tag~fails
          /?a=1&region=eu&currency=EUR&notify;&euro;&#36;                  | /?a=1&region=eu&currency=EUR&notify;€$
          <title/><script src="a"/><p>a<title>b<p>c                        | ab~~c
          <div><blockquote>a</div>b<table><td><blockquote>c<td>d</table>e  | > a~b~> c~d~e
          <blockquote><table><td>a</blockquote>b</table>c</blockquote>d    | > a~> b~> c~d
          """)
  void htmlGivesItsText(String html, String text) {
    assertThat(HtmlText.of(lines(html))).isEqualTo(lines(text));
  }

  /**
   * Z6100 and Z6107. Tags open and close at random. The tree that a browser builds has the same
   * words, though it may move some out of a table, and joins some that a stray tag parts.
   */
  @Test
  void badMarkupLosesRepeatsAndJoinsNoWord() {
    List<String> tags =
        List.of("p div b a span o:p blockquote li ul br table tr td pre h1 button".split(" "));
    List<String> forms =
        List.of(
            "<%s>",
            "<%s>",
            "</%s>",
            "</%s x='>'>",
            "<%s title=\"a>b\" c=d'e f = 'g>'/>",
            "<%s =\" a=b\">",
            "<?%s:namespace prefix = \"o\" />",
            "<!%s \">",
            "<![if %s]>",
            "</ %s>",
            "<!-- <%s> -- > --!>",
            "<!--><%s>",
            "<style><%s></stylex></STYLE >",
            "<title><!--<%s></title>");
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      var html = new StringBuilder("<html><body>");
      for (int part = 0; part < 40; part++) {
        html.append(oneOf(random, forms).formatted(oneOf(random, tags)));
        html.append(
            oneOf(random, List.of("", "w#.", "w#.", "&nbsp;w#.&amp; ")).replace("#", "" + part));
      }
      List<String> shown = wordsOfTree(html.toString());
      List<String> words = wordsOf(HtmlText.of(html.toString()));

      assertThat(String.join("", words).replace("&", "").split("\\."))
          .as("%s", html)
          .containsExactlyInAnyOrder(String.join("", shown).replace("&", "").split("\\."));
      assertThat(words)
          .as("%s", html)
          .allMatch(word -> shown.stream().anyMatch(whole -> whole.contains(word)));
    }
  }

  @Test
  void soundHtmlHasTheWordsOfItsTree() {
    for (int seed = 0; seed < 300; seed++) {
      String html = nested(new Random(seed), 5);
      assertThat(wordsOf(HtmlText.of(html))).as(html).isEqualTo(wordsOfTree(html));
    }
  }

  private static String nested(Random random, int depth) {
    String tag = oneOf(random, List.of("div", "span", "blockquote", "pre", "script", "b"));
    var html = new StringBuilder("<" + tag + ">");
    for (int part = random.nextInt(5); part > 0; part--) {
      html.append(
          depth > 0 && !tag.equals("script") && random.nextBoolean()
              ? nested(random, depth - 1)
              : oneOf(random, WORDS) + oneOf(random, List.of("", " ", "<br>", "\n")));
    }
    return html + "</" + tag + ">";
  }

  /** By the tree of jsoup's HTML parser, in which a block parts words. */
  private static List<String> wordsOfTree(String html) {
    Document tree = Jsoup.parse(html);
    tree.select("title").remove();
    tree.select("p, div, blockquote, li, ul, br, table, tr, td, pre, h1, button")
        .forEach(block -> block.before(new TextNode(" ")).after(new TextNode(" ")));
    return wordsOf(tree.wholeText());
  }

  private static List<String> wordsOf(String text) {
    return List.of(text.replaceAll("[>\\s\\h]+", " ").strip().split(" ", -1));
  }

  /** A mail is put together from parts, of which it is known whether they must stay. */
  @Test
  void aMailKeepsItsOwnWordsAndItsForwards() {
    List<String> own =
        List.of(
            "My card is lost.",
            "On Monday my bank wrote:~that it was blocked.",
            "Sent from my phone, but it never arrived.",
            "From: London~Date: 3 May~To: Paris",
            "--~A dash, and 2 > 1.",
            "On 3 May at 10:30 I ordered a lamp.~It came broken~Your colleague wrote:~it ships.",
            "On 3 May at 10:30 DHL wrote:~Parcel lost.~~I want a refund.",
            "Am I right that at 10:30 help@example.com wrote:~no?",
            ">100 EUR are missing.",
            "Sent via courier the broken phone");
    List<String> quotations =
        List.of(
            "> Did you try again?~>~> > No.",
            "On Tue, 5 Jan 2027 at 09:12, Ana <ana@example.com> wrote:~> Hello",
            "On Tue, Jan 5, 2027 at 9:12 AM Customer Support <~help@example.com> wrote:~~> Hello",
            "Am 05.01.2027 um 09:12 schrieb Ana:~> Hallo",
            "Le 5 janv. 2027, Ana a écrit :~>~> Begin forwarded message:");
    List<String> signatures =
        List.of("-- ~Ana~~Head of cards", "Sent from my iPhone", "Get Outlook for Android");
    List<String> histories =
        List.of(
            "-----Original Message-----~Hello",
            "________________________________~From: Ana~Sent: 5 January~To: Bo~Subject: Card~~Hello",
            "On 5 Jan, at 09:12, Ana <ana@example.com> wrote:~~Hello");
    List<String> forwards =
        List.of(
            "---------- Forwarded message ---------~From: Ana~Date: 5 Jan~Subject: Card~~Hi~> Old",
            "Begin forwarded message:~~> From: Ana~> Hello",
            "---------- Message transféré ---------~De : Ana~Date : 4 janvier~Objet : Colis~~Salut",
            "-------- Välitetty viesti --------~From: Ana~Date: 5 Jan~Subject: Card~~Hei",
            "> Välitetty viesti alkaa:~>~> Lähettäjä: Ana <ana@example.com>~> Aihe: Kortti~>~> Hei",
            "Forwarded message:~~> Hello",
            "-----Original Message-----~From: Ana~Sent: 5 May~To: a;~ b;~ c;~Cc: d~~Subject: FW: Pump~~Hi",
            "> Von: Ana <ana@example.com>~> Betreff: Paket~>~> Hallo",
            "Da: Ana~Inviato: 5 gennaio~Oggetto: I: Carta~~Ciao",
            "From: Ana~Sent: 5 January~Subject: FW: Card~~Hello");
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      List<String> mail = new ArrayList<>();
      List<String> kept = new ArrayList<>();
      for (int part = random.nextInt(3); part >= 0; part--) {
        if (random.nextBoolean()) {
          mail.add(oneOf(random, quotations));
        }
        kept.add(oneOf(random, own));
        mail.add(kept.getLast());
      }
      if (random.nextBoolean()) {
        mail.add(oneOf(random, signatures));
      }
      mail.add(oneOf(random, oneOf(random, List.of(quotations, histories, forwards))));
      if (forwards.contains(mail.getLast())) {
        kept.add(mail.getLast());
      }
      String end = random.nextBoolean() ? "\n" : "\r\n";
      String text = String.join("~~", mail).replace("~", end);
      assertThat(QuotedMail.strip(text))
          .as(text)
          .isEqualTo(String.join("~~", kept).replace("~", end));
    }
  }

  /** Z6102 and Z6412. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          On Friday I paid twice.~Refund one.~Bo <bo@example.com> wrote:~> More? | On Friday I paid twice.~Refund one.
          On 3 May at 10:30 I paid twice~Bo wrote:~> More?~No                    | On 3 May at 10:30 I paid twice~No
          It broke and your colleague wrote:~> We ship.~No                       | It broke and your colleague wrote:~No
          It broke. Bo wrote:~> We ship.~No                                      | It broke. Bo wrote:~No
          Hi~-----Original Message-----~> Which order?~4471~> A swap?~No         | Hi~-----Original Message-----~4471~No
          Hi~-----Original Message-----~Which order?~> An older one              | Hi
          See below.~-----Original Message-----~Which order? 4471                | See below.~-----Original Message-----~Which order? 4471
          I got this:~From: Bo~Date: 5 May~Subject: Card~~Pay                    | I got this:~From: Bo~Date: 5 May~Subject: Card~~Pay
          Hi~-- ~Ana~P.S. Refund me.                                             | Hi~P.S. Refund me.
          Bo wrote:~> Only his words                                             | Bo wrote:~> Only his words
          Sí~El mar, 5 ene 2027 a las 9:12, ana (<ana@example.com>) escribió:~> Hola | Sí
          """)
  void whatIsInDoubtStays(String mail, String kept) {
    assertThat(QuotedMail.strip(lines(mail))).isEqualTo(lines(kept));
  }

  @Test
  void chunksFitAddUpAndCutNothingThatWouldFitWhole() {
    for (int seed = 0; seed < 400; seed++) {
      var random = new Random(seed);
      int tokens = 4 + random.nextInt(60);
      List<String> paragraphs = new ArrayList<>();
      for (int paragraph = random.nextInt(8); paragraph > 0; paragraph--) {
        var words = new StringBuilder("P" + paragraph);
        for (int word = random.nextInt(50); word > 0; word--) {
          words.append(random.nextInt(8) == 0 ? ". " : " ");
          words.append(oneOf(random, WORDS).repeat(random.nextInt(60) == 0 ? 40 : 1));
        }
        paragraphs.add(words + ".\n\n");
      }
      String text = String.join("", paragraphs);
      List<String> chunks = Lists.newArrayList(new Chunks(text, tokens, 0));
      assertThat(String.join("", chunks)).isEqualTo(text);
      for (int i = 0; i < chunks.size(); i++) {
        assertThat(TokenCounts.of(chunks.get(i))).as("seed %d", seed).isBetween(1, tokens);
        if (i > 0) {
          assertThat(TokenCounts.of(chunks.get(i - 1) + chunks.get(i)))
              .as("seed %d, chunk %d", seed, i)
              .isGreaterThanOrEqualTo(tokens);
        }
      }
      for (String paragraph : paragraphs) {
        for (String part : Lists.asList(paragraph, paragraph.strip().split("(?<=\\.) | "))) {
          if (TokenCounts.of(part) + 2 < tokens) {
            assertThat(chunks).as("seed %d", seed).anyMatch(chunk -> chunk.contains(part));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"50, 10", "8, 7", "500, 1"})
  void eachChunkStartsWithTheLastWordsOfTheOneBefore(int tokens, int overlap) {
    String text = String.join(" ", IntStream.range(0, 999).mapToObj(n -> "w" + n).toList());
    int end = 0;
    for (String chunk : Lists.newArrayList(new Chunks(text, tokens, overlap))) {
      int start = text.indexOf(chunk);
      assertThat(TokenCounts.of(chunk)).isLessThanOrEqualTo(tokens);
      assertThat(TokenCounts.of(text.substring(start, end)))
          .isBetween(end == 0 ? 0 : overlap - 1, overlap);
      assertThat(start + chunk.length()).isGreaterThan(end);
      end = start + chunk.length();
    }
    assertThat(end).isEqualTo(text.length());
    assertThatThrownBy(() -> new Chunks(text, overlap, overlap)).isInstanceOf(SqlException.class);
  }

  @Test
  @KnownBug(value = "Z6102", failure = "actual: \"This mail looks forged\\.\" to contain")
  void theWritersLinesAfterAPastedHeaderStay() {
    String mail = "This mail looks forged.~~From: Bank~Date: 5 May~Subject: Card~~Block my card.";
    assertThat(QuotedMail.strip(lines(mail))).contains("Block my card.");
  }

  /** At this size, work that grew with the square of a text would never end. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a",
        " ",
        "~",
        "<b>",
        "<blockquote>x",
        "<table><td>",
        "<a ",
        "&",
        "</x>",
        "<title>",
        "<div></li>",
        "&amp;<i>",
        "> a:~",
        "-- a --~",
        "<p>a",
        "On a~",
        "> ",
        "😀"
      })
  void noTextTakesMoreThanItsLength(String unit) {
    String text = lines(unit).repeat(Integer.getInteger("bytes", 300_000) / unit.length());
    assertThat(HtmlText.of("<p>" + text).length()).isLessThan(4 * text.length());
    assertThat(QuotedMail.strip(text).length()).isLessThanOrEqualTo(text.length());
    assertThat(String.join("", Lists.newArrayList(new Chunks(text, 500, 0)))).isEqualTo(text);
  }
}
