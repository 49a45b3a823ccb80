package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.Incident.Kind;
import hearthcast.box.broadcast.ViewerRules.Role;
import hearthcast.box.gateway.DirectGateway;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Those who watch a broadcast: a home with a follower of each manifest and those who join, and inspectors in new homes. */
final class StagedAudience implements AutoCloseable {
    private static final int INSPECT_EVERY_MS = 4000;
    private static final int OTHER_TITLES = 9;

    private final Staging stage;
    private final ProgrammeRules programmes;
    private final List<String> entries;
    private final Path folder;
    private final List<ViewerRules> followers = new ArrayList<>();
    private DirectGateway home;
    private int boots;
    private int players;

    StagedAudience(Staging stage, ProgrammeRules programmes, List<String> entries, Path folder) throws IOException {
        this.stage = stage;
        this.programmes = programmes;
        this.entries = entries;
        this.folder = folder;
        reboot();
        entries.forEach(entry -> stage.strands().start("follower", () -> follow(entry)));
    }

    /** Each boot has a file of its own, since a closed gateway's last requests may still write to the one before. */
    void reboot() throws IOException {
        Path before = folder.resolve("players-" + boots);
        Path file = folder.resolve("players-" + ++boots);
        close();
        if (Files.exists(before)) {
            Files.move(before, file);
        }
        home = new DirectGateway(new StagedFetcher(stage, true), stage.story().has(Kind.REBOOT) ? file : null);
    }

    void join(Set<How> habits) {
        boolean isMpd = entries.contains(DrawnEncoder.MPD) && (habits.contains(How.MPD) || entries.size() == 1);
        String entry = entries.stream()
                .filter(one -> one.equals(DrawnEncoder.MPD) == isMpd)
                .findFirst()
                .orElseThrow();
        stage.strands().start("player", inHome(habits, entry)::watch);
    }

    void browse() {
        stage.strands().start("guide", () -> {
            for (int title = 0; title < OTHER_TITLES; title++) {
                var _ = home.get("/" + StagedFetcher.OTHER_TITLE + title + "/" + entries.getFirst(), Map.of());
            }
        });
    }

    void step() {
        if (stage.nowMs() % INSPECT_EVERY_MS == 500 && stage.control().programme() != 0) {
            for (String entry : entries) {
                stage.strands().start("inspector", () -> {
                    List<Shot> due = programmes.due(entry.equals(DrawnEncoder.MPD));
                    programmes.onInspected(inspect(entry, Role.INSPECTOR), due);
                });
            }
        }
    }

    /** Blocks. It is a player that gets no parts, so that none are fetched for it. */
    ViewerRules inspect(String entry, Role role) {
        DirectGateway fresh = new DirectGateway(new StagedFetcher(stage, false), null);
        ViewerRules rules = new ViewerRules(stage, programmes, role, entry.equals(DrawnEncoder.MPD));
        new StagedPlayer(stage, new PlayerLine(() -> fresh, "GStreamer", false), Set.of(), entry, rules).takeTurn();
        return rules;
    }

    /** Whether those who follow the current programme have all been shown its end. */
    boolean hasSeenEnd() {
        return followers.stream().allMatch(follower -> follower.isOver() || follower.isOutdated());
    }

    /** From programme to programme. */
    private void follow(String entry) {
        while (true) {
            StagedPlayer player = inHome(Set.of(), entry);
            followers.add(player.rules);
            player.watch();
            while (player.rules.hasSeenEnd() && !player.rules.isOutdated()) {
                stage.strands().pause(Story.SEGMENT_MS);
            }
        }
    }

    private StagedPlayer inHome(Set<How> habits, String entry) {
        ViewerRules rules = new ViewerRules(stage, programmes, Role.IN_HOME, entry.equals(DrawnEncoder.MPD));
        return new StagedPlayer(stage, PlayerLine.of(() -> home, habits, players++), habits, entry, rules);
    }

    @Override
    public void close() {
        if (home != null) {
            home.close();
        }
    }
}
