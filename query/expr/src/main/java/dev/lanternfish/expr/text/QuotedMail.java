package dev.lanternfish.expr.text;

import dev.lanternfish.core.CancellationCheck;
import java.util.regex.Pattern;

/**
 * Takes the earlier messages and the signature out of a mail, for {@code strip_quoted}. What is in
 * doubt stays, since a lost sentence costs more than its tokens. See journal/shorter-texts.md.
 */
public final class QuotedMail {
  /** No heading is longer, which also bounds the work of each pattern. */
  private static final int LONGEST_HEADING = 300;

  private static final int LINES_OF_AN_ATTRIBUTION = 3;
  private static final int LINES_OF_A_HEADER = 6;
  private static final int LINES_OF_A_SIGNATURE = 10;

  private static final Pattern ORIGINAL =
      line(
          """
          (> ?)?-{2,} ?(Original Message|Ursprüngliche Nachricht|Message d'origine|Mensaje original|\
          Messaggio originale|Oorspronkelijk bericht|Mensagem original) ?-{2,}""");
  private static final Pattern RULE = line("[_-]{8,}");
  private static final Pattern FROM = line("\\*?(From|Von|De|Da|Van)\\h?:.+");
  private static final Pattern DATE =
      line("\\*?(Sent|Date|Gesendet|Datum|Envoyé|Enviado( el)?|Inviato|Verzonden)\\h?:.*\\d.*");
  private static final Pattern SUBJECT =
      line("\\*?(Subject|Betreff|Objet|Asunto|Oggetto|Onderwerp|Assunto)\\h?:.*");
  private static final Pattern FORWARD_SUBJECT =
      line("[^:]*:\\*?\\h*(\\[[^]]*]\\h*)?\\[?(Fwd?|WG|TR|RV|I|ENC|Doorst|VB|VS|VL|PD)\\h?:.*");
  private static final String FORWARDED =
      "forwarded|forwarding|fwd|weitergeleitet|transféré|réexpédié|reenviad|inoltrat|doorgestuurd|encaminhad";
  private static final Pattern FORWARD = line("(?=.*+(?<=:|--)).*(" + FORWARDED + ").*");
  private static final Pattern TITLE = line("(> ?)?-{2,}+.*\\pL.*--");
  private static final Pattern FIELD = line("(> ?)?\\*?\\pL[\\pL\\h-]{0,30}[:：].+");

  /** With such a word, a writer may point at the message under their own. */
  private static final Pattern POINTER =
      line(
          "\\b(below|inline|in-line|unten|ci-dessous|plus bas|abajo|sotto|hieronder|abaixo|fyi|"
              + FORWARDED
              + ")");

  private static final Pattern POSTSCRIPT = line("P\\.?P?\\.? ?S\\b.*");
  private static final Pattern DEVICE =
      line(
          """
          (Sent from|Sent via|Von|Envoyé de|Envoyé depuis|Enviado desde|Enviado do|Inviato da|Get Outlook for)\
          ( (?-i:[A-Z0-9])[\\w&,!'-]*| my| meinem| mon| mi| meu| for| mobile){0,7}? (iPhone|iPad|iOS|Android|BlackBerry|Galaxy|Pixel|Windows|Outlook|\
          smartphone|phone|tablet|device)( \\w?\\d+| gesendet)?\\.?( ?<\\S+>)?""");

  private final String mail;
  private final StringBuilder kept = new StringBuilder();

  /** Whether something was dropped since the last line that has words. */
  private boolean afterGap;

  private boolean hasDropped;

  /** Whether a line that was kept may point at an earlier message. */
  private boolean pointsBelow;

  /** The last line with words that has no mark and follows a quotation, or -1. */
  private final int lastReply;

  private QuotedMail(String mail) {
    this.mail = mail;
    lastReply = findLastReply();
  }

  private static Pattern line(String pattern) {
    return Pattern.compile(pattern, Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);
  }

  /** A text with nothing to drop, or nothing to keep, is returned as it is. */
  public static String strip(String mail) {
    CancellationCheck.spend(2L * mail.length());
    var reader = new QuotedMail(mail);
    reader.read();
    String kept = reader.kept.toString().stripTrailing();
    return reader.hasDropped && !kept.isEmpty() ? kept : mail;
  }

  /** Lines are known by the index of their start. */
  private void read() {
    int restOfSignature = 0;
    boolean inQuotation = false;
    for (int line = 0; line < mail.length(); ) {
      CancellationCheck.spend(1);
      int next = after(line);
      if (isBlank(line)) {
        if (restOfSignature == 0 && !(afterGap && (kept.isEmpty() || endsWithBlankLine()))) {
          kept.append(mail, line, next);
        }
        inQuotation = false;
        line = next;
        continue;
      }
      if (!(inQuotation && isQuoted(line)) && isForward(line)) {
        kept.append(mail, line, mail.length());
        return;
      }
      int attributed = afterAttribution(line);
      if (isQuoted(line) || (attributed > line && isQuoted(wordsFrom(attributed)))) {
        drop();
        next = isQuoted(line) ? next : wordsFrom(attributed);
        restOfSignature = 0;
        inQuotation = true;
      } else if (startsEarlierMessage(line, attributed)) {
        if (line < lastReply) {
          restOfSignature = 0;
          keep(line);
        } else if (introducesWhatFollows() || mayHaveForwardsSubject(line)) {
          // The writer passes that message on, or has replied inside it.
          kept.append(mail, line, mail.length());
          return;
        } else {
          drop();
          return;
        }
      } else if (isSignatureMark(line) || namesDevice(line)) {
        drop();
        restOfSignature = LINES_OF_A_SIGNATURE;
      } else if (restOfSignature > 0 && !is(POSTSCRIPT, line)) {
        drop();
        restOfSignature--;
      } else {
        keep(line);
        restOfSignature = 0;
        inQuotation = false;
      }
      line = next;
    }
  }

  private void keep(int line) {
    kept.append(mail, line, after(line));
    afterGap = false;
    pointsBelow = pointsBelow || POINTER.matcher(mail).region(line, after(line)).find();
  }

  private boolean introducesWhatFollows() {
    String words = kept.toString().strip();
    return pointsBelow || words.isEmpty() || words.endsWith(":");
  }

  /** A header may be long, or have blank lines. It is in doubt until its subject is found. */
  private boolean mayHaveForwardsSubject(int line) {
    int field = is(ORIGINAL, line) ? wordsFrom(after(line)) : line;
    if (!is(FROM, field)) {
      return false;
    }
    while (field < mail.length() && !is(SUBJECT, field)) {
      CancellationCheck.spend(1);
      field = after(field);
    }
    return field == mail.length() || is(FORWARD_SUBJECT, field);
  }

  private int findLastReply() {
    int found = -1;
    boolean quoted = false;
    for (int line = 0; line < mail.length(); line = after(line)) {
      CancellationCheck.spend(1);
      if (isQuoted(line)) {
        quoted = true;
      } else if (quoted && !isBlank(line)) {
        found = line;
        quoted = false;
      }
    }
    return found;
  }

  private void drop() {
    afterGap = true;
    hasDropped = true;
  }

  private boolean endsWithBlankLine() {
    int from = Math.max(0, kept.length() - 3);
    return kept.indexOf("\n\n", from) >= 0 || kept.indexOf("\n\r\n", from) >= 0;
  }

  private int after(int line) {
    int end = mail.indexOf('\n', line);
    return end < 0 ? mail.length() : end + 1;
  }

  /** Where a line's indentation ends. */
  private int firstCharacter(int line) {
    int index = line;
    while (index < mail.length()
        && mail.charAt(index) != '\n'
        && Character.isWhitespace(mail.charAt(index))) {
      index++;
    }
    return index;
  }

  private boolean isBlank(int line) {
    int first = firstCharacter(line);
    return first == mail.length() || mail.charAt(first) == '\n';
  }

  /** The first line from here on that is not blank, or the mail's end. */
  private int wordsFrom(int line) {
    int found = line;
    while (found < mail.length() && isBlank(found)) {
      found = after(found);
    }
    return found;
  }

  /** A line such as ">100 EUR are missing" is not. */
  private boolean isQuoted(int line) {
    int first = firstCharacter(line);
    return mail.startsWith(">", first)
        && !(first + 1 < mail.length() && Character.isDigit(mail.charAt(first + 1)));
  }

  private boolean isSignatureMark(int line) {
    return mail.startsWith("-- \n", line)
        || mail.startsWith("-- \r\n", line)
        || (mail.startsWith("-- ", line) && line + 3 == mail.length());
  }

  /** Some lines as one, or nothing if they are too long for a heading. */
  private String heading(int from, int to) {
    return to - from > LONGEST_HEADING
        ? ""
        : mail.substring(from, to).strip().replace("\r", "").replace('\n', ' ');
  }

  private boolean is(Pattern kind, int line) {
    return kind.matcher(heading(line, after(line))).matches();
  }

  /** The line after an "On Monday, Ana wrote:" that starts here, or else this one. */
  private int afterAttribution(int line) {
    int end = after(line);
    int lines = Attributions.isDated(heading(line, end)) ? LINES_OF_AN_ATTRIBUTION : 1;
    while (!Attributions.isOne(heading(line, end))) {
      if (--lines == 0 || !Attributions.mayContinueIn(heading(end, after(end)))) {
        return line;
      }
      end = after(end);
    }
    return end;
  }

  /** A mark in an unknown language is known by the mail's header that follows it. */
  private boolean isForward(int line) {
    String heading = heading(line, after(line));
    boolean mayBeMark =
        TITLE.matcher(heading).matches()
            ? !is(ORIGINAL, line)
            : heading.endsWith(":") && isQuoted(line) && !Attributions.isOne(unquoted(heading));
    return is(FORWARD, line)
        || (mayBeMark && startsHeader(firstWordsAfter(line)))
        || (isQuoted(line) && startsHeader(line))
        || (subjectOfHeader(line) >= 0 && is(FORWARD_SUBJECT, subjectOfHeader(line)));
  }

  private static String unquoted(String heading) {
    return heading.substring(1).strip();
  }

  /** Passes over blank lines, and over a few that have only a quotation's mark. */
  private int firstWordsAfter(int line) {
    int found = wordsFrom(after(line));
    for (int i = 0; i < LINES_OF_A_HEADER && heading(found, after(found)).equals(">"); i++) {
      found = after(found);
    }
    return found;
  }

  private boolean startsHeader(int line) {
    return is(FIELD, line) && is(FIELD, after(line));
  }

  /** Whether an earlier message starts here, which has no marks of its own. */
  private boolean startsEarlierMessage(int line, int attributed) {
    String heading = heading(line, attributed);
    return is(ORIGINAL, line)
        || subjectOfHeader(line) >= 0
        || (Attributions.isDated(heading) && Attributions.hasAddress(heading));
  }

  /** The subject's line in a mail's header that starts here, or -1. */
  private int subjectOfHeader(int line) {
    int field = is(RULE, line) || is(ORIGINAL, line) ? wordsFrom(after(line)) : line;
    if (!is(FROM, field)) {
      return -1;
    }
    int subject = -1;
    boolean hasDate = false;
    for (int lines = 0; lines < LINES_OF_A_HEADER && !isBlank(field); lines++) {
      if (lines > 0 && is(FROM, field)) {
        break;
      }
      subject = is(SUBJECT, field) ? field : subject;
      hasDate |= is(DATE, field);
      field = after(field);
    }
    return hasDate ? subject : -1;
  }

  /** Only a writer's last line counts. */
  private boolean namesDevice(int line) {
    if (!is(DEVICE, line)) {
      return false;
    }
    int next = wordsFrom(after(line));
    int attributed = afterAttribution(next);
    return next == mail.length()
        || isQuoted(next)
        || isSignatureMark(next)
        || isForward(next)
        || (attributed > next && isQuoted(wordsFrom(attributed)))
        || startsEarlierMessage(next, attributed);
  }
}
