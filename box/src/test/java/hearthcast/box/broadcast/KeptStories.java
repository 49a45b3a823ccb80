package hearthcast.box.broadcast;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The stories that CI plays, one to a line. {@code #} begins a comment, and in the open ones {@code [cause]} begins a group. */
final class KeptStories {
    private static final Path FOLDER = Path.of("box/src/test/broadcasts");
    private static final Path HOLDING = FOLDER.resolve("holding.txt");
    private static final Path OPEN = FOLDER.resolve("open.txt");

    private KeptStories() {}

    static List<String> holding() throws IOException {
        return lines(HOLDING);
    }

    /** By cause. */
    static Map<String, List<String>> open() throws IOException {
        Map<String, List<String>> groups = new LinkedHashMap<>();
        List<String> group = null;
        for (String line : lines(OPEN)) {
            if (line.startsWith("[")) {
                group = groups.computeIfAbsent(line, _ -> new ArrayList<>());
            } else {
                group.add(line);
            }
        }
        return groups;
    }

    /** Moves these from the open ones, and drops each group that is then empty. Returns those groups. */
    static List<String> close(List<String> stories) throws IOException {
        List<String> closed = open().entrySet().stream()
                .filter(group -> stories.containsAll(group.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        List<String> left = new ArrayList<>(Files.readAllLines(OPEN));
        left.removeIf(line -> stories.contains(bare(line)) || closed.contains(bare(line)));
        Files.write(OPEN, left);
        Files.write(HOLDING, stories, StandardOpenOption.APPEND);
        return closed;
    }

    private static List<String> lines(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .map(KeptStories::bare)
                .filter(line -> !line.isEmpty())
                .toList();
    }

    private static String bare(String line) {
        return line.split("#", 2)[0].strip();
    }
}
