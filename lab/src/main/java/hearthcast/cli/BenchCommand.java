package hearthcast.cli;

import hearthcast.BadInput;
import picocli.CommandLine.Command;

@Command(
        name = "bench",
        description = "Measures one role under load from another process. Prints one JSON object as its last line.",
        subcommands = {BenchPlacementCommand.class, BenchLedgerCommand.class})
final class BenchCommand {
    static void checkRange(String option, long value, long least, long most) {
        if (value < least || value > most) {
            throw new BadInput(option + " must be from " + least + " to " + most + ", not " + value);
        }
    }
}
