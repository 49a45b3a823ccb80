package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** Three {@link ReplicaProcess}es under load, and a record of every command that one of them acknowledged. */
final class Processes implements AutoCloseable {
    /** Owns the directories and the wires, and reads the directories back in the end. */
    final Group group;

    /** Added to that of the processes that start from now on. */
    Map<String, String> environment = Map.of();

    private final Path root;
    private final Process[] processes = new Process[3];
    private final Thread[] readers = new Thread[3];
    private final AtomicReferenceArray<String> health = new AtomicReferenceArray<>(new String[] {"", "", ""});
    private final Map<Long, Integer> placeById = new ConcurrentHashMap<>();
    private final ConcurrentLinkedQueue<String> log = new ConcurrentLinkedQueue<>();
    private long starts;

    Processes(Path root) throws IOException {
        this.root = root;
        group = new Group(root);
    }

    void start(int... indexes) throws IOException {
        for (int index : indexes) {
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-XX:ActiveProcessorCount=2",
                    "-XX:TieredStopAtLevel=1",
                    "-XX:-UsePerfData",
                    "-Xmx512m",
                    "--sun-misc-unsafe-memory-access=allow",
                    "-cp",
                    System.getProperty("java.class.path"),
                    ReplicaProcess.class.getName(),
                    root.toString(),
                    Integer.toString(index),
                    Long.toString(++starts << 32),
                    Integer.toString(group.wires.listen(index).getPort())));
            group.wires.dials(index).forEach(dial -> command.add(Integer.toString(dial.getPort())));
            ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
            builder.environment().putAll(environment);
            Process process = builder.start();
            processes[index] = process;
            readers[index] = Thread.ofPlatform().daemon().start(() -> read(index, process));
        }
    }

    /** SIGKILL, to all of them at once. Their last words are still read. */
    void kill(int... indexes) throws InterruptedException {
        Arrays.stream(indexes).forEach(index -> processes[index].toHandle().destroyForcibly());
        for (int index : indexes) {
            processes[index].waitFor();
            readers[index].join();
            health.set(index, "");
        }
    }

    void signal(int index, String name) throws Exception {
        run("sh", "-c", "kill -" + name + " " + processes[index].pid());
    }

    /** A write past the limit fails, as it does on a full disk. */
    void limitFileSize(int index, String bytes) throws Exception {
        run("prlimit", "--pid", Long.toString(processes[index].pid()), "--fsize=" + bytes + ":");
    }

    void note(String line) {
        log.add("-- " + line);
    }

    int awaitLeader() throws Exception {
        int[] leader = {-1};
        Await.until(this::toString, () -> {
            int[] leaders = IntStream.range(0, 3)
                    .filter(i -> health.get(i).contains(" LEADER "))
                    .toArray();
            leader[0] = leaders.length == 1 ? leaders[0] : -1;
            return leader[0] >= 0;
        });
        return leader[0];
    }

    void awaitHealth(int index, String text) throws Exception {
        Await.until(this::toString, () -> health.get(index).contains(text));
    }

    void awaitStalledSnapshot(int index) throws Exception {
        Await.until(this::toString, () -> log.remove(index + ": mid-snapshot"));
    }

    void awaitAcks(int more) throws Exception {
        int goal = placeById.size() + more;
        Await.until(this::toString, () -> placeById.size() >= goal);
    }

    /** Waits until all three serve, and have applied commands acknowledged after this call. */
    void awaitAllWell() throws Exception {
        awaitAcks(20);
        int size = placeById.values().stream().max(Integer::compare).orElseThrow();
        Await.until(
                this::toString,
                () -> IntStream.range(0, 3).allMatch(index -> {
                    String[] words = health.get(index).split(" ", 5);
                    return words.length == 5 && words[1].equals("true") && Integer.parseInt(words[3]) > size;
                }));
    }

    /** Kills all three, reads their disks back, and expects every acknowledged id once, where it was promised. */
    void checkNothingLostOrDoubled() throws Exception {
        kill(0, 1, 2);
        int leader = group.startAll();
        group.awaitAgreement(0, 1, 2);
        List<Long> ids = group.machine(leader).ids();
        assertThat(ids.stream().distinct().count()).as("distinct ids").isEqualTo(ids.size());
        assertThat(placeById.entrySet().stream()
                        .filter(ack -> ack.getValue() >= ids.size()
                                || !ids.get(ack.getValue()).equals(ack.getKey())))
                .as("acknowledged ids that are not in their place, after %s", this)
                .isEmpty();
    }

    @Override
    public void close() throws IOException {
        for (Process process : processes) {
            if (process != null && process.isAlive()) {
                process.destroyForcibly().onExit().join();
            }
        }
        group.close();
    }

    @Override
    public String toString() {
        return health + "\n" + String.join("\n", log);
    }

    private void read(int index, Process process) {
        try (BufferedReader lines = process.inputReader()) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.startsWith("ack ")) {
                    String[] words = line.split(" ", -1);
                    placeById.put(Long.parseLong(words[1]), Integer.parseInt(words[2]));
                } else if (line.startsWith("health ")) {
                    health.set(index, line);
                } else {
                    log.add(index + ": " + line);
                }
            }
        } catch (IOException e) {
            log.add(index + ": " + e);
        }
        log.add(index + ": exit status " + process.onExit().join().exitValue());
    }

    private void run(String... command) throws Exception {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        assertThat(process.waitFor())
                .as("%s, after %s", String.join(" ", command), this)
                .isZero();
    }
}
