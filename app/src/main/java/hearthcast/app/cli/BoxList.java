package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.server.control.BoxListFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name some boxes. */
final class BoxList {
    @Option(names = "--box", paramLabel = "ID", description = "As in `ledger export`. May be repeated.")
    List<Long> named = new ArrayList<>();

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "An id on each line, or CSV with a column `box`. If one is refused, none is changed.")
    @Nullable
    Path file;

    /** At least one. */
    List<Long> read() {
        Set<Long> all = new LinkedHashSet<>(named);
        all.addAll(file == null ? List.of() : BoxListFile.read(file));
        if (all.isEmpty()) {
            throw new BadInput("name a box with --box ID, or many with --file FILE");
        }
        return List.copyOf(all);
    }

    /** A sentence's start. */
    static String theyAre(List<Long> boxes) {
        return boxes.size() == 1 ? "Box " + boxes.getFirst() + " is" : boxes.size() + " boxes are";
    }

    /** What an undoing comes to, which tells a mistyped id from the right one. */
    static String undone(List<Long> boxes, Set<Long> affected, String state, String outcome) {
        List<Long> were = boxes.stream().filter(affected::contains).toList();
        List<Long> others =
                boxes.stream().filter(box -> !affected.contains(box)).toList();
        StringJoiner sentences = new StringJoiner(" ");
        if (!were.isEmpty()) {
            sentences.add(theyAre(were) + outcome);
        }
        if (!others.isEmpty()) {
            sentences.add(
                    others.size() == 1
                            ? "Box " + others.getFirst() + " was not " + state + "."
                            : others.size() + " boxes were not " + state + ", such as " + others.getFirst() + ".");
        }
        return sentences.toString();
    }
}
