package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.Incident.Kind;
import hearthcast.box.broadcast.ViewerRules.Role;
import hearthcast.core.catalog.SegmentKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Plays one {@link Story} through the real publisher and the real gateway, and then judges what is left. */
final class Broadcast {
    /** After the last fault, for publishers to finish. */
    private static final int SETTLE_MS = 120_000;

    /** For origins to repair each other, and for players to get the end. */
    private static final int AFTERMATH_MS = 30_000;

    private static final int NOTE_END_EVERY_MS = 5000;

    private final Story story;
    private final Staging stage;
    private final List<DrawnEncoder> encoders = new ArrayList<>();
    private final List<StagedPublisher> publishers = new ArrayList<>();
    private final ProgrammeRules rules;
    private final LibraryRules library;
    private final StagedAudience audience;
    private final String soughtRule;

    private Broadcast(Story story, Strands strands, Verdict verdict, Path folder, String soughtRule)
            throws IOException {
        this.story = story;
        this.soughtRule = soughtRule;
        stage = new Staging(story, strands, new Shots(), new StagedControl(), new StagedOrigins(story), verdict);
        boolean hasSpare = story.all(Kind.START).anyMatch(start -> start.is(How.SPARE));
        for (String id : hasSpare ? List.of(DrawnEncoder.MAIN, DrawnEncoder.SPARE) : List.of(DrawnEncoder.MAIN)) {
            encoders.add(
                    new DrawnEncoder(story, id, new EncoderFolder(folder.resolve(id), strands::now), stage.shots()));
        }
        rules = new ProgrammeRules(stage, encoders);
        library = new LibraryRules(stage, rules.excuses);
        audience = new StagedAudience(stage, rules, encoders.getFirst().entries, folder);
    }

    static Verdict play(Story story) {
        return play(story, Verdict.Detail.NOTHING, "");
    }

    /** @param soughtRule the story is cut short once that is broken */
    static Verdict play(Story story, Verdict.Detail detail, String soughtRule) {
        Verdict verdict = new Verdict(detail);
        // Turns pass most quickly between virtual threads.
        Thread director = Thread.startVirtualThread(() -> {
            try {
                playIn(Files.createTempDirectory("broadcast"), story, verdict, soughtRule);
            } catch (IOException | RuntimeException e) {
                verdict.onThrown(e);
            }
        });
        try {
            director.join();
        } catch (InterruptedException e) {
            throw new IllegalStateException(story.toString(), e);
        }
        return verdict;
    }

    private static void playIn(Path folder, Story story, Verdict verdict, String soughtRule) throws IOException {
        Broadcast broadcast = null;
        try (Strands strands = new Strands(verdict::onThrown)) {
            broadcast = new Broadcast(story, strands, verdict, folder, soughtRule);
            broadcast.run();
        } finally {
            if (broadcast != null) {
                broadcast.audience.close();
            }
            try (Stream<Path> all = Files.walk(folder)) {
                all.sorted(Comparator.reverseOrder())
                        .forEach(file -> file.toFile().delete());
            }
        }
    }

    private void run() {
        passUntil(() -> stage.nowMs() > story.calmMs(), Integer.MAX_VALUE);
        settle();
        judgeRecording("recording-lacks");
        if (story.has(Trait.RERUN) && rules.hasEnded()) {
            publishers.forEach(StagedPublisher::shutDown);
            stage.log("the main encoder is published again");
            start(encoders.getFirst(), story.of(Trait.RERUN) == 2).release();
            passUntil(publishers.getLast()::isOver, story.of(Trait.RERUN) == 2 ? AFTERMATH_MS : SETTLE_MS);
            judgeRecording("rerun-loses-recording");
        }
    }

    private void settle() {
        passUntil(
                () -> publishers.stream().allMatch(one -> one.isOver() || (one.isWaiting() && isOffAir())), SETTLE_MS);
        if (rules.hasEnded()) {
            passUntil(audience::hasSeenEnd, AFTERMATH_MS);
            if (!audience.hasSeenEnd() && !rules.excuses.mayBeLostWithDisks(null)) {
                stage.breach("player-gets-no-end", "");
            }
        } else if (!isOffAir() && publishers.stream().anyMatch(one -> !one.isWaiting() && one.encoder.hasEnded())) {
            stage.breach("never-ends", "");
        }
    }

    private boolean isOffAir() {
        return rules.hasEnded() || stage.control().current() == null;
    }

    private void judgeRecording(String rule) {
        for (String entry : stage.control().current() == null ? List.<String>of() : encoders.getFirst().entries) {
            boolean isMpd = entry.equals(DrawnEncoder.MPD);
            List<Shot> due = rules.due(isMpd);
            boolean hasEnded = rules.hasEnded();
            FutureTask<ViewerRules> inspection =
                    new FutureTask<>(() -> audience.inspect(entry, hasEnded ? Role.LAST_INSPECTOR : Role.INSPECTOR));
            stage.strands().start("last inspector", inspection);
            passUntil(inspection::isDone, Integer.MAX_VALUE);
            if (isCutShort()) {
                return;
            } else if (inspection.state() == FutureTask.State.FAILED) {
                stage.verdict().onThrown(inspection.exceptionNow());
                return;
            }
            ViewerRules inspector = inspection.resultNow();
            rules.onInspected(inspector, due);
            if (hasEnded && !inspector.lastListings().isEmpty()) {
                rules.requireRecording(rule, inspector, due);
                if (story.has(Trait.LIBRARY) && story.has(Trait.EVENT) && isMpd != story.hasPlaylists()) {
                    library.requireWhole(inspector.shown());
                }
            }
            rules.requireDebtsPaid(isMpd);
        }
    }

    private boolean isCutShort() {
        return stage.verdict().breaches.containsKey(soughtRule);
    }

    private void passUntil(BooleanSupplier isDone, int mostMs) {
        for (long untilMs = stage.nowMs() + mostMs;
                stage.nowMs() < untilMs && !isDone.getAsBoolean() && !isCutShort(); ) {
            long nowMs = stage.nowMs();
            story.incidents().stream()
                    .filter(incident -> incident.atMs() == nowMs)
                    .forEach(this::happen);
            stage.origins().step(nowMs);
            encoders.forEach(encoder -> encoder.step(nowMs));
            audience.step();
            if (nowMs % NOTE_END_EVERY_MS == 0 && !stage.origins().inReach().isEmpty() && rules.hasEnded()) {
                stage.control().noteEnd(nowMs);
            }
            if (story.has(Trait.LIBRARY)) {
                library.follow();
            }
            stage.strands().tick();
        }
    }

    private void happen(Incident incident) {
        stage.log(incident.toString());
        DrawnEncoder main = encoders.getFirst();
        switch (incident.kind()) {
            case START -> start(incident.is(How.SPARE) ? encoders.getLast() : main, incident.is(How.STANDBY));
            case KILL ->
                publishers.stream()
                        .filter(StagedPublisher::isPublishing)
                        .findFirst()
                        .ifPresent(one -> one.kill(incident));
            case PAUSE -> publishers.reversed().stream().findFirst().ifPresent(one -> one.pause(incident));
            case RESTART -> main.restart(incident);
            case SHUTDOWN -> {
                publishers.stream().filter(one -> one.encoder == main).forEach(StagedPublisher::shutDown);
                main.shutDown(incident);
            }
            case LOSS -> stage.origins().lose(incident);
            case UNPUBLISH -> unpublish(incident.is(How.PURGE));
            case REBOOT -> reboot();
            case BROWSE -> audience.browse();
            case JOIN -> audience.join(incident.how());
            // Those whom these concern look them up.
            case LAG, UNREADABLE, BLACKOUT, ABSENT, STORES, CUT, CONTROL, OUTAGE, REFUSALS, SHORTAGE -> {}
        }
    }

    private StagedPublisher start(DrawnEncoder encoder, boolean standsBy) {
        publishers.add(new StagedPublisher(stage, rules, encoder, standsBy, publishers.size()));
        return publishers.getLast();
    }

    /** The operator also keeps supervisors from starting their publishers again. */
    private void unpublish(boolean purges) {
        if (stage.control().current() != null) {
            if (purges) {
                stage.control()
                        .editions()
                        .forEach(edition -> stage.origins()
                                .delete(SegmentKey.of(edition.id(), 0, 0), SegmentKey.of(edition.id() + 1, 0, 0)));
            }
            stage.control().unpublish(purges, stage.nowMs());
            publishers.forEach(StagedPublisher::release);
            rules.onUnpublished();
        }
    }

    private void reboot() {
        try {
            audience.reboot();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
