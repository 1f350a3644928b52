package dev.lanternfish.exec.driver;

/**
 * What a statement has asked of one node's cores lately.
 *
 * @param seconds how long its drivers have run since this was last read
 * @param load the part of the cores, from 0 to 1, that it would keep busy if it had them to itself
 * @param crowded whether it is slowed as far as it can be, for the sake of the node's calls
 */
public record ProcessorUse(double seconds, double load, boolean crowded) {
  public static final ProcessorUse NONE = new ProcessorUse(0, 0, false);
}
