package dev.lanternfish.cli;

import dev.lanternfish.server.NodeConfig;
import dev.lanternfish.store.ObjectStore;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options by which a command finds its store. */
final class StoreOptions {
  @Option(names = "--store", required = true, description = "A directory or s3://bucket/prefix.")
  String location;

  @Option(names = "--s3-endpoint", description = "The URL of an S3-compatible store.")
  @Nullable URI s3Endpoint;

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  NodeConfig.Store config() {
    return new NodeConfig.Store(location, s3Endpoint);
  }

  ObjectStore open() {
    return config().open(System.getenv());
  }

  /** Opens a second place, by default at the store's endpoint. */
  ObjectStore openOther(String other, @Nullable URI endpoint) {
    return new NodeConfig.Store(other, endpoint == null ? s3Endpoint : endpoint)
        .open(System.getenv());
  }

  void print(String line) {
    command.commandLine().getOut().println(line);
  }

  void warn(String line) {
    command.commandLine().getErr().println("warning: " + line);
  }
}
