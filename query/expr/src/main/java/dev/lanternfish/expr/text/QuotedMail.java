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

  private static final Pattern ATTRIBUTION_START = line("(On|Am|Le|El|Il|Op|Em) .*");
  private static final Pattern ATTRIBUTION =
      line(".*\\b(wrote|writes|a écrit|escribió|ha scritto|escreveu|(schrieb|schreef) [^:]*)\\h?:");
  private static final Pattern ADDRESS_OR_TIME = Pattern.compile("\\w@\\w|\\d:\\d\\d");
  private static final Pattern ORIGINAL =
      line(
          "-{2,} ?(Original Message|Ursprüngliche Nachricht|Message d'origine|Mensaje original) ?-{2,}");
  private static final Pattern RULE = line("[_-]{8,}");
  private static final Pattern FROM = line("\\*?(From|Von|De|Da|Van)\\h?:.+");
  private static final Pattern DATE =
      line("\\*?(Sent|Date|Gesendet|Datum|Envoyé|Enviado( el)?|Inviato|Verzonden)\\h?:.*\\d.*");
  private static final Pattern SUBJECT =
      line("\\*?(Subject|Betreff|Objet|Asunto|Oggetto|Onderwerp|Assunto)\\h?:.*");
  private static final Pattern FORWARD_SUBJECT = line("[^:]*:\\*?\\h*(Fwd?|WG|TR|RV)\\h?:.*");
  private static final Pattern FORWARD =
      line(
          "(> ?)?(Begin forwarded message:|-{2,} ?(Forwarded message|Weitergeleitete Nachricht|Message transféré|Mensaje reenviado)\\b.*-{2,})");
  private static final Pattern DEVICE =
      line(
          """
          (Sent from|Sent via|Von|Envoyé de|Envoyé depuis|Enviado desde|Enviado do|Inviato da|Get Outlook for)\
          ( [\\w&,!'-]+){0,7}? (iPhone|iPad|iOS|Android|BlackBerry|Galaxy|Pixel|Windows|Outlook|\
          smartphone|phone|tablet|device)( \\w?\\d+| gesendet)?\\.?( ?<\\S+>)?""");

  private final String mail;
  private final StringBuilder kept = new StringBuilder();

  /** Whether something was dropped since the last line that has words. */
  private boolean afterGap;

  private boolean hasDropped;

  private QuotedMail(String mail) {
    this.mail = mail;
  }

  private static Pattern line(String pattern) {
    return Pattern.compile(pattern, Pattern.CASE_INSENSITIVE);
  }

  /** A text with nothing to drop is returned as it is. */
  public static String strip(String mail) {
    CancellationCheck.spend(2L * mail.length());
    var reader = new QuotedMail(mail);
    reader.read();
    return reader.hasDropped ? reader.kept.toString().stripTrailing() : mail;
  }

  /** Lines are known by the index of their start. */
  private void read() {
    boolean inSignature = false;
    boolean inQuotation = false;
    for (int line = 0; line < mail.length(); ) {
      CancellationCheck.spend(1);
      int next = after(line);
      if (isBlank(line)) {
        if (!inSignature && !(afterGap && (kept.isEmpty() || endsWithBlankLine()))) {
          kept.append(mail, line, next);
        }
        line = next;
        continue;
      }
      int attributed = afterAttribution(line);
      if (isForward(line) && !(inQuotation && isQuoted(line))) {
        kept.append(mail, line, mail.length());
        return;
      }
      if (isQuoted(line) || (attributed > line && isQuoted(wordsFrom(attributed)))) {
        drop();
        next = isQuoted(line) ? next : attributed;
        inSignature = false;
        inQuotation = true;
      } else if (startsEarlierMessage(line, attributed)) {
        if (kept.toString().isBlank()) {
          // With no words of its own, it passes that message on.
          kept.append(mail, line, mail.length());
        } else {
          drop();
        }
        return;
      } else if (inSignature || isSignatureMark(line) || namesDevice(line)) {
        drop();
        inSignature = true;
      } else {
        kept.append(mail, line, next);
        afterGap = false;
        inQuotation = false;
      }
      line = next;
    }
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

  private boolean isQuoted(int line) {
    return mail.startsWith(">", firstCharacter(line));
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
    int most = is(ATTRIBUTION_START, line) ? LINES_OF_AN_ATTRIBUTION : 1;
    int end = line;
    for (int lines = 0; lines < most && !isBlank(end) && !isQuoted(end); lines++) {
      if (lines > 0 && is(ATTRIBUTION_START, end)) {
        break;
      }
      end = after(end);
      String heading = heading(line, end);
      if (heading.endsWith(":")
          && ATTRIBUTION.matcher(heading).matches()
          && (lines == 0 || ADDRESS_OR_TIME.matcher(heading).find())) {
        return end;
      }
    }
    return line;
  }

  private boolean isForward(int line) {
    return is(FORWARD, line)
        || (subjectOfHeader(line) >= 0 && is(FORWARD_SUBJECT, subjectOfHeader(line)));
  }

  /** Whether all from here on is an earlier message, which has no marks of its own. */
  private boolean startsEarlierMessage(int line, int attributed) {
    return is(ORIGINAL, line)
        || subjectOfHeader(line) >= 0
        || (attributed > line
            && is(ATTRIBUTION_START, line)
            && ADDRESS_OR_TIME.matcher(heading(line, attributed)).find());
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
