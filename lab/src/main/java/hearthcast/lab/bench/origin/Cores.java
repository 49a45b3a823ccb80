package hearthcast.lab.bench.origin;

import hearthcast.BadInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Keeps the servers and the load on different cores. A child inherits this process's. It needs Linux. */
final class Cores {
    private static final String ALLOWED = "Cpus_allowed_list:";

    private final List<Integer> all;
    private final int servers;

    Cores(int servers) throws IOException {
        this.servers = servers;
        all = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .flatMap(line ->
                        Arrays.stream(line.substring(ALLOWED.length()).strip().split(",")))
                .map(range -> range.split("-"))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList();
    }

    int forLoad() {
        return Math.max(1, all.size() - servers);
    }

    void moveToServers() throws IOException {
        moveTo(all.subList(0, servers));
    }

    void moveToLoad() throws IOException {
        moveTo(all.subList(all.size() - forLoad(), all.size()));
    }

    void release() throws IOException {
        moveTo(all);
    }

    /** It fails if any thread ends meanwhile. */
    private static void moveTo(List<Integer> cores) throws IOException {
        String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
        String self = Long.toString(ProcessHandle.current().pid());
        for (int attempt = 0; attempt < 10; attempt++) {
            Process taskset = new ProcessBuilder("taskset", "-a", "-p", "-c", list, self)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            if (taskset.onExit().join().exitValue() == 0) {
                return;
            }
        }
        throw new BadInput("taskset cannot move this process to cores " + list);
    }
}
