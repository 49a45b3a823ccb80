package hearthcast.lab.cli;

import hearthcast.BadInput;
import hearthcast.common.io.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

@Command(
        name = "bench",
        description = "Measures one role under load from another process. Prints one JSON object as its last line.",
        subcommands = {BenchPlacementCommand.class, BenchLedgerCommand.class, BenchOriginCommand.class})
public final class BenchCommand {
    interface Bench {
        Map<String, Object> run(Consumer<String> progress) throws IOException;
    }

    /** Prints the result, and returns the exit status. */
    static int run(CommandSpec command, Path dir, Bench bench) {
        if (!Files.isDirectory(dir)) {
            throw new BadInput("--dir " + dir + " is not a folder");
        }
        try {
            Map<String, Object> result = bench.run(command.commandLine().getErr()::println);
            command.commandLine().getOut().println(Json.MAPPER.writeValueAsString(result));
            return Objects.equals(result.get("wrong"), 0L) ? 0 : 1;
        } catch (IOException | UncheckedIOException e) {
            throw new BadInput("the benchmark cannot go on: " + e, e);
        }
    }
}
