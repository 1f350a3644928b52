package dev.lanternfish.cli;

import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.server.NodeMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The lanternfish command. */
@Command(
    name = "lanternfish",
    description = "A distributed SQL engine where models are ordinary functions.",
    footer =
        "%nA checkout also has 'lanternfish test', 'lanternfish lint' and 'lanternfish bench'.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT,
    versionProvider = Main.Version.class,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      InitCommand.class,
      NodeCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      VerifyCommand.class,
      AdminPasswordCommand.class,
      ResetAdminPasswordCommand.class,
      FakeModelCommand.class,
      TicketsCommand.class,
      PackageCommand.class
    })
public final class Main {

  public static void main(String[] arguments) {
    // Numbers go into command tags, keys and SQL, and some locales have digits of their own.
    Locale.setDefault(Locale.ROOT);
    System.exit(commandLine(new Main()).execute(arguments));
  }

  /** Parses and runs a command, and reports an expected failure in one line. */
  public static CommandLine commandLine(Object command) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .registerConverter(NodeMemory.class, Main::memory)
        .setParameterExceptionHandler(
            (failure, _) -> {
              CommandLine failed = failure.getCommandLine();
              failed.getErr().println(LocalNode.ERROR_PREFIX + failure.getMessage());
              failed
                  .getErr()
                  .println("See '" + failed.getCommandSpec().qualifiedName() + " --help'.");
              return CommandLine.ExitCode.USAGE;
            })
        .setExecutionExceptionHandler(
            (failure, failed, _) -> {
              failed.getErr().println(LocalNode.ERROR_PREFIX + describe(failure));
              return CommandLine.ExitCode.SOFTWARE;
            });
  }

  static String version() {
    return Objects.requireNonNullElse(
        Main.class.getPackage().getImplementationVersion(), "unreleased");
  }

  private static NodeMemory memory(String text) {
    try {
      return NodeMemory.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private static String describe(Exception failure) throws Exception {
    return switch (failure) {
      case FileSystemException file ->
          file.getClass().getSimpleName().replace("Exception", "") + ": " + file.getMessage();
      case SqlException _,
          SQLException _,
          IOException _,
          UncheckedIOException _,
          IllegalArgumentException _,
          IllegalStateException _ ->
          String.valueOf(failure.getMessage());
      default -> throw failure;
    };
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Lanternfish " + version()};
    }
  }
}
