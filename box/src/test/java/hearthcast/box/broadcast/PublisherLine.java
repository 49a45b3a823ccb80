package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.Incident.Kind;
import java.io.IOException;
import java.util.List;

/** One publishing process's line to the cluster. Each of its calls passes here, so that it can die or stand still between any two. */
final class PublisherLine {
    final long startMs;

    /** The time of control's last word. */
    long answeredMs = -1;

    private final Staging stage;
    private Thread main;
    private boolean isDead;
    private int storesLeft = -1;
    private Incident pause;
    private int callsLeft;
    private long pausedUntilMs;

    PublisherLine(Staging stage) {
        this.stage = stage;
        startMs = stage.nowMs();
    }

    /** For the process's main thread, at whose calls a pause begins. */
    void attach() {
        main = Thread.currentThread();
    }

    void killAfter(int stores) {
        storesLeft = stores;
        isDead |= stores == 0;
    }

    boolean isDoomed() {
        return storesLeft >= 0;
    }

    void pause(Incident incident) {
        pause = incident;
        callsLeft = incident.count();
    }

    /** Whether it has stood still within so long. */
    boolean wasPaused(int withinMs) {
        return pausedUntilMs > 0 && stage.nowMs() - pausedUntilMs < withinMs;
    }

    void requireLife() {
        if (isDead) {
            throw new Strands.Ended();
        }
    }

    void toControl() throws IOException {
        onCall();
        if (!reachesControl()) {
            throw new IOException("control does not answer");
        }
        answeredMs = stage.nowMs();
    }

    boolean reachesControl() {
        return stage.story()
                .during(Kind.CONTROL, stage.nowMs())
                .noneMatch(outage -> !outage.is(How.NEWCOMERS) || startMs >= outage.atMs());
    }

    /** Those that answer, if any do. */
    List<StagedOrigin> toOrigins() throws IOException {
        List<StagedOrigin> answering = toAnyOrigins();
        if (answering.isEmpty()) {
            throw new IOException("no origin answers");
        }
        return answering;
    }

    List<StagedOrigin> toAnyOrigins() {
        onCall();
        return inReach();
    }

    List<StagedOrigin> inReach() {
        return stage.isDuring(Kind.CUT) ? List.of() : stage.origins().inReach();
    }

    void beforeStoring(long key) throws IOException {
        isDead |= storesLeft == 0;
        requireLife();
        storesLeft -= storesLeft > 0 ? 1 : 0;
        if (stage.story().during(Kind.STORES, stage.nowMs()).anyMatch(one -> StagedOrigins.isOnTrackOf(one, key))) {
            throw new IOException("the origins do not take it");
        }
    }

    private void onCall() {
        if (pause != null && Thread.currentThread().equals(main) && callsLeft-- == 0) {
            pausedUntilMs = stage.nowMs() + pause.ms();
            pause = null;
            stage.log("a publisher stands still until " + pausedUntilMs);
        }
        stage.strands().pause(pausedUntilMs - stage.nowMs());
        requireLife();
    }
}
