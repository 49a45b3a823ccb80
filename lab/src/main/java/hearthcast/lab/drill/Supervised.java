package hearthcast.lab.drill;

import hearthcast.client.cluster.Server;
import hearthcast.common.process.Child;
import java.nio.file.Path;

/** One server process under an init system and under faults, which may overlap. Thread-safe. */
final class Supervised {
    private final Server server;
    private final Child child;
    private final Path data;
    private int kills;
    private int pauses;

    Supervised(Server server, Child child, Path data) {
        this.server = server;
        this.child = child;
        this.data = data;
    }

    Server server() {
        return server;
    }

    Child child() {
        return child;
    }

    Path data() {
        return data;
    }

    /** Kills the process and then spoils its disk. It stays down until every kill has been undone. */
    synchronized void kill(Runnable spoilDisk) {
        kills++;
        child.kill();
        spoilDisk.run();
    }

    synchronized void undoKill() {
        if (--kills == 0) {
            start();
        }
    }

    synchronized void pause() {
        pauses++;
        child.pause();
    }

    synchronized void undoPause() {
        if (--pauses == 0) {
            child.resume();
        }
    }

    /** Starts the process again if it ended by itself, and says whether it had. */
    synchronized boolean revive() {
        boolean crashed = kills == 0 && child.hasCrashed();
        if (crashed) {
            start();
        }
        return crashed;
    }

    private void start() {
        child.restart();
        if (pauses > 0) {
            child.pause();
        }
    }
}
