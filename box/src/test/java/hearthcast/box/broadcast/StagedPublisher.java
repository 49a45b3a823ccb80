package hearthcast.box.broadcast;

import hearthcast.BadInput;
import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.Incident.Kind;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.Destination;
import hearthcast.publisher.upload.EditionCatalogue;
import hearthcast.publisher.upload.EditionFence;
import hearthcast.publisher.upload.EditionStore;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The real publisher in the command's loop, under a supervisor that starts it again until its encoder is done. */
final class StagedPublisher {
    private static final int CHECK_EVERY_MS = 2000;
    private static final int RESTART_AFTER_MS = 2000;
    private static final int SPOOL_EVERY_MS = 1000;
    private static final int SECOND_COPY_PATIENCE_MS = 120_000;

    private record Reach(EditionCatalogue catalogue, EditionStore store, EditionFence fence) implements Destination {}

    final DrawnEncoder encoder;

    private final Staging stage;
    private final ProgrammeRules rules;
    private final String name;
    private boolean standsBy;
    private boolean isSupervised = true;
    private boolean isOver;
    private Incident doom;

    /** Those of its present process. The line is null between two. */
    private PublisherLine line;

    private State state = State.STARTING;

    StagedPublisher(Staging stage, ProgrammeRules rules, DrawnEncoder encoder, boolean standsBy, int number) {
        this.stage = stage;
        this.rules = rules;
        this.encoder = encoder;
        this.standsBy = standsBy;
        name = "publisher " + number + " on " + encoder.id;
        line = new PublisherLine(stage);
        stage.strands().start(name, this::supervise);
    }

    boolean isOver() {
        return isOver;
    }

    boolean isPublishing() {
        return line != null && state == State.PUBLISHING && !line.isDoomed();
    }

    /** Whether it only waits for somebody else, or for an encoder. */
    boolean isWaiting() {
        return isOver || state == State.STANDING_BY || (standsBy && state == State.STARTING);
    }

    void kill(Incident incident) {
        doom = incident;
        line.killAfter(incident.count());
    }

    void pause(Incident incident) {
        if (line != null) {
            line.pause(incident);
        }
    }

    /** It is not started again. */
    void release() {
        isSupervised = false;
    }

    void shutDown() {
        release();
        if (line != null) {
            line.killAfter(0);
        }
    }

    private void supervise() {
        do {
            line = line == null ? new PublisherLine(stage) : line;
            boolean hasFailed = !runProcess();
            line.killAfter(0);
            line = null;
            if (doom != null) {
                standsBy = doom.is(How.STANDBY);
                if (doom.is(How.NO_DISK)) {
                    stage.origins().spoolOf(encoder.id).clear();
                }
            } else if (state == State.WITHDRAWN || (encoder.isDone() && !(hasFailed && !rules.hasEnded()))) {
                break;
            }
            state = State.STARTING;
            stage.strands().pause(doom == null ? RESTART_AFTER_MS : doom.ms() + Strands.TICK_MS);
            doom = null;
        } while (isSupervised);
        isOver = true;
    }

    /** Tells whether it exits with 0. */
    private boolean runProcess() {
        PublisherLine own = line;
        own.attach();
        Reach reach = new Reach(
                new StagedCatalogue(stage, own, (before, title) -> rules.onListed(before, title, encoder, own.startMs)),
                new StagedStore(stage, own, encoder.id),
                new StagedFence(stage, own));
        try {
            LiveChannel channel = new LiveChannel(
                    reach,
                    StagedControl.NAME,
                    new Input(encoder.entryPaths(), SourceAccess.NONE),
                    -1,
                    standsBy,
                    new LiveEnv(stage.strands()::now, Runnable::run),
                    notice -> stage.log(name + ": " + notice));
            follow(channel, reach.catalogue);
            if (state == State.ENDED && awaitSecondCopies() && channel.hasPastToJoin()) {
                state = State.PUBLISHING;
                follow(channel, reach.catalogue);
                var _ = awaitSecondCopies();
            }
            return true;
        } catch (Strands.Ended _) {
            stage.strands().requireOpen();
            stage.log(name + " dies");
        } catch (BadInput | UncheckedIOException e) {
            stage.log(name + " exits: " + e.getMessage());
            // One that is starting may refuse its source, or the cluster may fail it.
            if (state != State.STARTING) {
                stage.breach("publisher-exits", e.getMessage());
            }
        }
        return false;
    }

    private void follow(LiveChannel channel, EditionCatalogue catalogue) {
        Debts.Offer offer = rules.debts.offer(encoder);
        long checkMs = 0;
        while (state != State.ENDED && state != State.WITHDRAWN) {
            line.requireLife();
            if (stage.nowMs() >= checkMs) {
                checkMs = stage.nowMs() + (stage.story().has(Trait.SLOW_CHECKS) ? CHECK_EVERY_MS : 0);
                check(channel, catalogue);
            }
            if ((stage.nowMs() - line.startMs) % SPOOL_EVERY_MS == 0
                    && !line.inReach().isEmpty()) {
                stage.origins().sendSpool(encoder.id, stage.nowMs());
            }
            boolean isUnhindered = poll(channel) && isUnhindered();
            offer.onPoll(state == State.PUBLISHING, isUnhindered);
            stage.strands().pause(Strands.TICK_MS);
        }
    }

    /** Tells whether they came in time. */
    private boolean awaitSecondCopies() {
        for (int waitedMs = 0; waitedMs < SECOND_COPY_PATIENCE_MS; waitedMs += SPOOL_EVERY_MS) {
            if (line.toAnyOrigins().size() == stage.origins().all.size()) {
                stage.origins().sendSpool(encoder.id, stage.nowMs());
                return true;
            }
            stage.strands().pause(SPOOL_EVERY_MS);
        }
        return false;
    }

    private static void check(LiveChannel channel, EditionCatalogue catalogue) {
        try {
            channel.check(() -> catalogue.current(StagedControl.NAME));
        } catch (IOException _) {
            // As in the command's loop.
        }
    }

    private boolean poll(LiveChannel channel) {
        try {
            State next = channel.poll(stage.nowMs());
            if (next != state) {
                stage.log(name + " is " + next);
            }
            state = next;
            return true;
        } catch (IOException e) {
            stage.show(name + " tries again", String.valueOf(e.getMessage()));
            return false;
        }
    }

    private boolean isUnhindered() {
        return !line.inReach().isEmpty()
                && !stage.isDuring(Kind.STORES)
                && !line.wasPaused(Story.SEGMENT_MS)
                && (line.reachesControl()
                        || !stage.story().has(Kind.ABSENT, Kind.OUTAGE, Kind.LOSS, Kind.UNREADABLE, Kind.LAG));
    }
}
