package hearthcast.common.process;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One Java runtime's flags for each command, from the files that {@code bin/hearthcast} reads and by the same rule. */
final class JvmFlags {
    private static final List<String> REQUIRED = lines("required.options");
    private static final List<String> COMMANDS = lines("commands.conf");
    private static final List<String> OPTIONAL_COLLECTORS = List.of("-XX:+UseShenandoahGC", "-XX:+UseZGC");

    private final Path java;
    private final Map<String, Boolean> hasCollector = new ConcurrentHashMap<>();

    JvmFlags(Path java) {
        this.java = java;
    }

    /** {@code extra} come last, so they win. If they choose a collector, they replace the command's own flags. */
    List<String> of(String command, List<String> extra) {
        List<String> flags = new ArrayList<>(REQUIRED);
        boolean replaced = extra.stream().anyMatch(flag -> flag.matches("-XX:\\+Use\\w+GC"));
        for (String line : COMMANDS) {
            String[] halves = line.split(": ", 2);
            List<String> names = List.of(halves[0].split(" "));
            List<String> options = List.of(halves[1].split(" "));
            if (names.contains("all")) {
                flags.addAll(options);
            } else if (!replaced && (names.contains(command) || names.contains("*")) && canRun(options)) {
                flags.addAll(options);
                break;
            }
        }
        flags.addAll(extra);
        return flags;
    }

    /** The flag for the build's archive of classes, if it has one that fits these flags. */
    static List<String> archive(Path home, List<String> flags) {
        Path file =
                home.resolve(flags.contains("-XX:+UseCompactObjectHeaders") ? "jvm/compact.jsa" : "jvm/classes.jsa");
        boolean fits = flags.stream().noneMatch(flag -> flag.matches(".*(UseZGC|Xshare:off|MaxRAMPercentage).*"));
        return fits && Files.isRegularFile(file) ? List.of("-XX:SharedArchiveFile=" + file) : List.of();
    }

    private boolean canRun(List<String> options) {
        return options.stream()
                .filter(OPTIONAL_COLLECTORS::contains)
                .allMatch(collector -> hasCollector.computeIfAbsent(collector, this::startsWith));
    }

    /** A JVM knows the flags of collectors that it was built without, so only starting it tells. */
    private boolean startsWith(String collector) {
        return Exits.succeeds(java.toString(), collector, "-Xmx32m", "-version");
    }

    private static List<String> lines(String file) {
        return Bundled.text("/hearthcast/jvm/" + file)
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .toList();
    }
}
