package hearthcast.lab.drill;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Event.Disk;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event that hits servers, as far as it concerns this host. It runs on a thread of its own. */
final class ServerFault {
    private static final Logger LOG = LoggerFactory.getLogger(ServerFault.class);
    /** Every host asks who leads this much before the fault, so that none sees the successor. */
    private static final long LEADER_LOOKAHEAD_US = 700_000;

    private static final long LEADER_RETRY_US = 200_000;

    /** What all of a host's faults act on. The record is written under the recorder's lock. */
    record Scene(
            ClusterSpec spec, HostServers servers, Board board, Operator operator, Recorder recorder, long endUs) {}

    private final Scene scene;
    private final int number;
    private final Event.OnServers event;
    private final Role role;
    private final long untilUs;

    ServerFault(Scene scene, int number, Event.OnServers event) {
        this.scene = scene;
        this.number = number;
        this.event = event;
        role = Role.valueOf(event.target().role().name());
        untilUs = Math.min(event.atUs() + event.forUs(), scene.endUs());
    }

    /** Returns once the fault has healed. */
    void run() throws InterruptedException {
        List<Server> candidates = candidates();
        List<Supervised> here = candidates.stream()
                .flatMap(server -> scene.servers().find(server).stream())
                .toList();
        if (here.isEmpty() && !(event instanceof Event.Partition)) {
            return;
        }
        if (event instanceof Event.BadLink) {
            record(recorder -> recorder.notApplied("event " + number + ": only the simulator has bad links"));
            return;
        }
        if (event instanceof Event.Kill kill && kill.disk() == Disk.OLD) {
            scene.board().sleepUntil(event.atUs() - Disk.OLD_BY_US);
            here.forEach(one -> Folders.copy(one.data(), oldDisk(one)));
        }
        List<Server> victims = event.target().index() == Event.Target.LEADER && role.isReplicated()
                ? awaitLeader().stream().toList()
                : candidates;
        if (victims.isEmpty() && !here.isEmpty()) {
            record(recorder -> recorder.notApplied("event " + number + ": no " + role.label() + " replica led"));
        }
        scene.board().sleepUntil(event.atUs());
        long fromUs = scene.board().nowUs();
        here.stream()
                .map(Supervised::server)
                .filter(victims::contains)
                .forEach(victim -> LOG.info("{} s: {} {}", fromUs / 1_000_000, verb(), victim.name()));
        for (Event.Spell spell : event.spells(untilUs)) {
            scene.board().sleepUntil(spell.fromUs());
            List<Runnable> cures = victims.stream().map(this::inflict).toList();
            scene.board().sleepUntil(spell.untilUs());
            cures.forEach(Runnable::run);
        }
        here.forEach(one -> Folders.delete(oldDisk(one)));
        for (Supervised one : here) {
            if (victims.contains(one.server())) {
                record(recorder -> recorder.fault(
                        number, one.server().name(), fromUs, scene.board().nowUs()));
            }
        }
    }

    /** Every server that the event may hit. The first of an unreplicated role stands for its leader. */
    private List<Server> candidates() {
        Event.Target target = event.target();
        List<Server> all = role == Role.SCHEDULER
                ? scene.spec().regions().get(target.region()).schedulers()
                : scene.spec().servers().stream()
                        .filter(server -> server.role() == role)
                        .toList();
        return switch (target.index()) {
            case Event.Target.ALL -> all;
            case Event.Target.LEADER -> role.isReplicated() ? all : List.of(all.getFirst());
            default -> List.of(all.get(target.index()));
        };
    }

    private Optional<Server> awaitLeader() throws InterruptedException {
        scene.board().sleepUntil(event.atUs() - LEADER_LOOKAHEAD_US);
        Optional<Server> leader = scene.operator().leader(role);
        while (leader.isEmpty() && scene.board().nowUs() < untilUs) {
            scene.board().sleepUntil(scene.board().nowUs() + LEADER_RETRY_US);
            leader = scene.operator().leader(role);
        }
        return leader;
    }

    /** Returns the cure. */
    private Runnable inflict(Server victim) {
        Optional<Supervised> process = scene.servers().find(victim);
        return switch (event) {
            case Event.Partition partition -> scene.board().cut(victim, partition.from());
            case Event.BadLink _ -> throw new IllegalStateException("not applied: " + event);
            // The homes' side applies it.
            case Event.ThinLine _ -> () -> {};
            case Event.Pause _, Event.Stutter _ -> {
                process.ifPresent(Supervised::pause);
                yield () -> process.ifPresent(Supervised::undoPause);
            }
            case Event.Kill kill -> {
                process.ifPresent(one -> one.kill(() -> spoil(one, kill.disk())));
                yield () -> process.ifPresent(Supervised::undoKill);
            }
        };
    }

    private String verb() {
        return switch (event) {
            case Event.Partition _ -> "cutting off";
            case Event.Pause _, Event.Stutter _ -> "pausing";
            case Event.BadLink _, Event.ThinLine _ -> "slowing";
            case Event.Kill _ -> "killing";
        };
    }

    private void spoil(Supervised one, Disk disk) {
        if (disk == Disk.EMPTY || disk == Disk.OLD) {
            Folders.delete(one.data());
        }
        if (disk == Disk.OLD) {
            Folders.copy(oldDisk(one), one.data());
        }
    }

    private Path oldDisk(Supervised one) {
        return one.data().resolveSibling(one.server().name() + ".before-event-" + number);
    }

    private void record(Consumer<Recorder> row) {
        synchronized (scene.recorder()) {
            row.accept(scene.recorder());
        }
    }
}
