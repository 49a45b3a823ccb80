package hearthcast.process;

import java.util.ArrayList;
import java.util.List;

/** The JVM flags of a command, from the files that {@code bin/hearthcast} reads and by the same rule. */
final class JvmFlags {
    private static final List<String> REQUIRED = lines("required.options");
    private static final List<String> COMMANDS = lines("commands.conf");

    private JvmFlags() {}

    /** {@code extra} come last, so they win. If they choose a collector, they replace the command's own flags. */
    static List<String> of(String command, List<String> extra) {
        List<String> flags = new ArrayList<>(REQUIRED);
        boolean replaced = extra.stream().anyMatch(flag -> flag.matches("-XX:\\+Use\\w+GC"));
        for (String line : COMMANDS) {
            String[] halves = line.split(": ", 2);
            List<String> names = List.of(halves[0].split(" "));
            List<String> options = List.of(halves[1].split(" "));
            if (names.contains("all")) {
                flags.addAll(options);
            } else if (!replaced && (names.contains(command) || names.contains("*"))) {
                flags.addAll(options);
                break;
            }
        }
        flags.addAll(extra);
        return flags;
    }

    private static List<String> lines(String file) {
        return Bundled.text("/hearthcast/jvm/" + file)
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .toList();
    }
}
