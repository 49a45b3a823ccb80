package hearthcast.app.demo;

import hearthcast.BadInput;
import hearthcast.common.io.Json;
import hearthcast.common.process.Bundled;
import hearthcast.common.process.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import tools.jackson.databind.JsonNode;

/** Runs {@code hearthcast sim} on the bundled storms, in processes of their own and for one storm at a time. */
final class Storms implements AutoCloseable {
    private static final List<String> NAMES = List.of("bedtime", "final", "blackout");
    private static final List<String> POLICIES = List.of("hearthcast", "tracker");
    private static final List<String> JVM_FLAGS = List.of("-XX:+UseSerialGC", "-Xmx768m");

    /** One policy's {@code report.json} and {@code series.csv}. */
    record Run(JsonNode report, String series) {}

    private final Path folder;
    private final Semaphore turn = new Semaphore(1);
    private final List<Child> running = new CopyOnWriteArrayList<>();

    Storms(Path folder) {
        this.folder = folder;
    }

    /** Returns when every policy has been through it. */
    List<Run> run(String name) throws IOException, InterruptedException {
        List<Path> outs = POLICIES.stream().map(policy -> out(name, policy)).toList();
        if (!turn.tryAcquire()) {
            throw new IOException("another storm is being simulated; try again in a moment");
        }
        try {
            Path scenario = Files.createDirectories(folder).resolve(name + ".toml");
            Files.write(scenario, Bundled.bytes("/hearthcast/app/demo/town-" + name + ".toml"));
            for (String policy : POLICIES) {
                running.add(simulate(scenario, policy, out(name, policy)));
            }
            List<Run> runs = new ArrayList<>();
            for (int at = 0; at < outs.size(); at++) {
                running.get(at).awaitExit();
                runs.add(result(outs.get(at), running.get(at)));
            }
            return runs;
        } finally {
            close();
            running.clear();
            turn.release();
        }
    }

    /** The full report of the last such run. */
    byte[] page(String name, String policy) throws IOException {
        Path page = out(name, policy).resolve("report.html");
        if (!Files.exists(page)) {
            throw new BadInput("that storm has not been set off yet");
        }
        return Files.readAllBytes(page);
    }

    @Override
    public void close() {
        running.forEach(Child::kill);
    }

    private static Child simulate(Path scenario, String policy, Path out) throws IOException {
        Files.deleteIfExists(out.resolve("report.json"));
        Files.deleteIfExists(out.resolve("sim.log"));
        List<String> args =
                List.of("sim", scenario.toString(), "--policy", policy, "--no-record", "--out", out.toString());
        return Child.start(policy, args, JVM_FLAGS, out.resolve("sim.log"));
    }

    /** A run that broke a promise has a report too, and the page shows it. */
    private static Run result(Path out, Child simulator) throws IOException {
        Path report = out.resolve("report.json");
        if (!Files.exists(report)) {
            throw new IOException("the simulator failed: " + simulator.logTail());
        }
        return new Run(Json.MAPPER.readTree(report), Files.readString(out.resolve("series.csv")));
    }

    private Path out(String name, String policy) {
        if (!NAMES.contains(name) || !POLICIES.contains(policy)) {
            throw new BadInput("the storms are " + NAMES + " and the policies " + POLICIES);
        }
        return folder.resolve(name + "-" + policy);
    }
}
