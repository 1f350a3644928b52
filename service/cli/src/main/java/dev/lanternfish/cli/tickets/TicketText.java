package dev.lanternfish.cli.tickets;

import java.util.List;
import java.util.random.RandomGenerator;

/** Writes what a customer might, at lengths that vary as real tickets' do. */
final class TicketText {
  private static final double MEDIAN_OVER_MEAN = 0.79;
  private static final double LENGTH_SPREAD = 0.6;

  private static final List<String> ITEMS =
      List.of(
          "desk lamp",
          "kettle",
          "rain jacket",
          "headset",
          "bookshelf",
          "café press",
          "garden hose",
          "travel pillow",
          "chess set",
          "yoga mat",
          "27\" monitor",
          "bread knife",
          "bicycle pump",
          "wool blanket",
          "phone case",
          "alarm clock");
  private static final List<String> OPENINGS =
      List.of(
          "I ordered the ",
          "Last week I paid for the ",
          "My sister sent me the ",
          "We have been waiting for the ",
          "Your courier left the ",
          "I tried to return the ",
          "The invoice lists the ",
          "Support promised to replace the ",
          "The app still shows the ",
          "I was charged twice for the ",
          "I cancelled the ",
          "Nobody has collected the ");
  private static final List<String> ENDINGS =
      List.of(
          " and it arrived cracked. ",
          ", but the tracking page has not changed since. ",
          " and I would like my money back. ",
          ", yet my card statement says otherwise. ",
          " in the wrong size. ",
          " and I can't log in to check on it. ",
          ". Could someone look into this?\n",
          " — this is the third time I am writing. ",
          ", and two parts were missing from the box. ",
          " before the price went down. ",
          " and the discount code was ignored. ",
          ". Thanks for any help.\n");

  private TicketText() {}

  /** The reference makes the text unlike any other. */
  static String write(String reference, int meanBytes, RandomGenerator random) {
    int length =
        (int) (MEDIAN_OVER_MEAN * meanBytes * Math.exp(LENGTH_SPREAD * random.nextGaussian()));
    StringBuilder text = new StringBuilder(length + 100).append(reference).append(": ");
    do {
      text.append(pick(OPENINGS, random)).append(pick(ITEMS, random)).append(pick(ENDINGS, random));
    } while (text.length() < length);
    return text.toString().strip();
  }

  static String pick(List<String> options, RandomGenerator random) {
    return options.get(random.nextInt(options.size()));
  }
}
