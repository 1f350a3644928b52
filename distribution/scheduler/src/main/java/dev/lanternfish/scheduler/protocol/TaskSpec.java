package dev.lanternfish.scheduler.protocol;

import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.Fragment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One task: a fragment, and where its rows come from and go.
 *
 * @param inputs one for each RemoteSource, in the order of the fragment's descendants
 * @param targets the reading tasks, in the order that a hash picks them. With none, the rows go to
 *     the client.
 * @param piece if there is one, it stands for the inputs and targets
 */
public record TaskSpec(
    Fragment fragment,
    Size size,
    List<Input> inputs,
    List<Target> targets,
    @Nullable PieceSpec piece) {
  /**
   * @param tasks how many are expected to run this fragment
   * @param drivers the most that a pipeline can use; a node short of cores or memory uses fewer
   * @param scanDrivers the most splits to read at once
   * @param readerBytes the memory that reading one split takes
   */
  public record Size(int tasks, int drivers, int scanDrivers, long readerBytes) {}

  /**
   * @param outlets one for all senders, or under a merge one for each
   * @param senders how many ends each outlet must see
   * @param gathered whether a sender's order may matter, so that one driver must read it all
   */
  public record Input(List<Long> outlets, int senders, boolean gathered) {}

  /**
   * @param windowBytes how much may be sent that the reader has not taken
   * @param reader tells apart the RemoteSources that read one fragment, each of which gets all rows
   */
  public record Target(Peer peer, long outlet, int windowBytes, int reader) {}
}
