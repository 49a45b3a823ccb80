package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Json;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.auth.Key;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.control.ControlState.Image;
import hearthcast.server.control.ControlState.View;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/**
 * A random life of control, without processes: commands, backups, restores, and servers that are away. Every command survives in
 * some copy, so once all are merged, control must show what the {@link LastCommands} say.
 */
final class ControlHistory {
    static final List<String> NAMES = List.of("a", "b", "c");
    static final ClusterSpec SPEC = new ClusterBuilder(ClusterBuilder.portsFrom(9000))
            .region("north", 3, 1, Region.UNLIMITED)
            .build();

    enum Calendar {
        RIGHT,
        /** It leaps both ways, and each restore hears a server that has followed the one before, if only for a moment. */
        WRONG,
        /** It leaps both ways, and a restore may hear nobody. */
        WRONG_AND_BLIND
    }

    /** How many kinds of command are drawn. A new kind changes every seed's history, so a pinned seed states its number. */
    static final int KINDS = 22;

    final LastCommands all = new LastCommands();
    final List<Long> homes = new ArrayList<>();
    private final Random random;
    private final Calendar calendar;
    private final int kinds;
    private final List<Image> backups = new ArrayList<>();
    private final List<View> away = new ArrayList<>();
    private final List<Title> uploads = new ArrayList<>();
    private ControlState state = new ControlState(() -> {});
    private View atLastStart;
    private long nowMs = 1_800_000_000_000L;
    private int firstFreeTitle;

    ControlHistory(long seed, Calendar calendar) {
        this(seed, calendar, KINDS);
    }

    ControlHistory(long seed, Calendar calendar, int kinds) {
        this.kinds = kinds;
        random = new Random(seed);
        this.calendar = calendar;
        commit(new Command.Found(SPEC, new Key(0, 0), "token"));
        all.useKey(new Key(0, 0));
        for (int home = 0; home < 3; home++) {
            homes.add(commit(new Command.Enrol("")).value());
        }
        atLastStart = view();
        backups.add(state.toBackup(nowMs));
    }

    View view() {
        return state.view();
    }

    void live(int steps) {
        for (int step = 0; step < steps; step++) {
            switch (random.nextInt(16)) {
                case 0 -> backups.add(state.toBackup(nowMs));
                case 1 -> away.add(view());
                case 2 -> comeBack();
                case 3, 4 -> restore();
                default -> command();
            }
        }
    }

    /** Restores every backup, and brings every server back, some of them twice, in this order. */
    void mergeAll(Random order) {
        List<Runnable> merges = new ArrayList<>();
        for (Image backup : backups) {
            merges.add(() -> restore(backup, List.of(view())));
        }
        for (View server : List.copyOf(away)) {
            merges.add(
                    order.nextBoolean()
                            ? () -> takeIn(server)
                            : () -> restore(backups.getFirst(), List.of(view(), server)));
        }
        merges.addAll(List.copyOf(merges.subList(0, order.nextInt(merges.size()))));
        Collections.shuffle(merges, order);
        merges.forEach(Runnable::run);
    }

    void comeAllBack() {
        while (!away.isEmpty()) {
            comeBack();
        }
    }

    /** What control had is left to the running servers, to one that is away, or to a backup alone. */
    void restore() {
        Image backup = pick(backups);
        List<View> answering = new ArrayList<>();
        switch (random.nextInt(3)) {
            case 0 -> answering.add(view());
            case 1 -> away.add(view());
            default -> backups.add(state.toBackup(nowMs));
        }
        if (calendar == Calendar.WRONG) {
            answering.add(atLastStart);
        }
        if (!away.isEmpty() && random.nextInt(3) == 0) {
            answering.add(away.remove(random.nextInt(away.size())));
        }
        restore(backup, answering);
    }

    private void restore(Image backup, List<View> answering) {
        nowMs += calendar == Calendar.RIGHT ? random.nextInt(2_000, 600_000) : random.nextInt(-86_400_000, 86_400_000);
        state = ControlState.fromBackup(Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(backup), Image.class));
        firstFreeTitle += 4 * CatalogPage.IDS;
        Merging.resume(
                this::commit,
                state,
                answering,
                away.isEmpty() ? List.of() : SPEC.origins(),
                nowMs,
                firstFreeTitle,
                random);
        atLastStart = view();
        all.onRestore();
        answering.forEach(this::assertFollows);
    }

    private void comeBack() {
        if (!away.isEmpty()) {
            takeIn(away.remove(random.nextInt(away.size())));
            if (away.isEmpty()) {
                commit(new Command.Heard(SPEC.origins()));
            }
        }
    }

    /** A server that takes control's directory loses its own, so control hears only one that does not. */
    private void takeIn(View server) {
        if (!follows(server)) {
            Merging.takeIn(this::commit, state, server);
            atLastStart = view();
        }
        assertFollows(server);
    }

    private void assertFollows(View server) {
        assertThat(follows(server))
                .as("a server that was heard follows control")
                .isTrue();
    }

    private boolean follows(View server) {
        return server.version() <= view().version()
                && !view().settings().hasNotHeard(server.settings(), server.version());
    }

    void command() {
        String name = pick(NAMES);
        switch (random.nextInt(kinds)) {
            case 0, 1, 2 -> publish(begin(name));
            case 3 -> uploads.add(begin(name));
            case 4 -> {
                if (!uploads.isEmpty()) {
                    publish(pick(uploads));
                }
            }
            case 5 -> accepted(new Command.Unpublish(name), () -> all.unpublish(name));
            case 6 -> accepted(new Command.Purge(name), () -> all.purge(name));
            case 7 -> expire();
            case 8, 9 -> {
                String url = random.nextInt(4) == 0 ? "" : "https://cdn.example/" + random.nextInt(1_000) + "/";
                accepted(new Command.SetFallbacks(Map.of(name, url)), () -> all.set("fallback " + name, url));
            }
            case 10 -> {
                double share = random.nextDouble();
                if (LastCommands.listed(view(), name) != null) {
                    accepted(
                            new Command.SetPopularity(Map.of(name, share)), () -> all.set("popularity " + name, share));
                }
            }
            case 11, 12 -> {
                long home = pick(homes);
                boolean on = random.nextBoolean();
                accepted(new Command.Revoke(home, on), () -> all.set("revoked " + home, on));
            }
            case 13, 14 -> {
                // The third stays at work, as one must.
                Server scheduler = SPEC.regions().getFirst().schedulers().get(random.nextInt(2));
                boolean on = random.nextBoolean();
                accepted(new Command.Drain(scheduler.name(), on), () -> all.set("drained " + scheduler.name(), on));
            }
            case 15, 16, 17 -> set();
            case 20, 21 -> actForSubscribers();
            default -> changeKeys();
        }
    }

    private void set() {
        int value = random.nextInt(3);
        switch (random.nextInt(6)) {
            case 0 ->
                accepted(new Command.SetCap(1_000_000L * (1 + value)), () -> all.set("cap", 1_000_000L * (1 + value)));
            case 1 -> accepted(new Command.SetPeerUpload(value > 0), () -> all.set("peer upload", value > 0));
            case 2 -> accepted(new Command.LeaveOut(value), () -> all.set("left out", value));
            case 3 -> accepted(new Command.SetEnrolmentToken("t" + value), () -> all.set("token", "t" + value));
            case 4 -> {
                ClusterSpec spec = new ClusterBuilder(ClusterBuilder.portsFrom(9000))
                        .region("north", 3, 1, 1_000_000L * (1 + value))
                        .build();
                accepted(new Command.Apply(spec), () -> all.set("servers", spec));
            }
            default -> {
                String template = value == 0 ? "" : "https://all.example/" + value + "/{title}/";
                accepted(new Command.SetDefaultFallback(template), () -> all.setDefaultFallback(template));
            }
        }
    }

    private void actForSubscribers() {
        long home = pick(homes);
        boolean on = random.nextBoolean();
        String key = Integer.toString(random.nextInt(3)).repeat(64);
        switch (random.nextInt(4)) {
            case 0 -> accepted(new Command.SetTokenKey(key, on), () -> all.set("token key", key));
            case 1 -> accepted(new Command.SetTokensOnly(on), () -> all.set("tokens only", on));
            default -> accepted(new Command.Suspend(List.of(home), on), () -> all.set("suspended " + home, on));
        }
    }

    private void changeKeys() {
        ServerSettings before = view().settings();
        switch (random.nextInt(4)) {
            case 0 -> accepted(new Command.RetireEpochs(), () -> all.retireStolen(before.keys()));
            case 1 -> accepted(new Command.RetireRoutinely(), () -> all.retire(before.keys()));
            default -> {
                Key key = new Key(random.nextLong(), 0);
                if (commit(new Command.PrepareEpoch(key)).refusal().isEmpty() && random.nextInt(4) > 0) {
                    accepted(
                            new Command.UseEpoch(before.keys().nextEpoch(), 0, Optional.of(key)),
                            () -> all.useKey(key));
                }
            }
        }
    }

    private Title begin(String name) {
        Nonce nonce = new Nonce(1, random.nextLong());
        int id = (int) commit(new Command.Begin(name, "", false, nonce)).value();
        all.begin(id, name);
        return TestCluster.title(id, name).withNonce(nonce);
    }

    /** Again, if it is listed already. Only an upload that this control has a record of is committed. */
    private void publish(Title title) {
        CatalogPage page = LastCommands.pageOf(view(), title.id());
        if (page.drafts().containsKey(title.id()) || page.titles().containsKey(title.id())) {
            accepted(new Command.Publish(title), () -> all.publish(title.id()));
            all.notePurged(view());
        }
    }

    private void expire() {
        List<Integer> replaced = view().pages().values().stream()
                .flatMap(page -> page.replaced().keySet().stream())
                .sorted()
                .toList();
        if (!replaced.isEmpty()) {
            int id = pick(replaced);
            accepted(new Command.Expire(List.of(id)), () -> all.erase(id));
        }
    }

    private void accepted(Command command, Runnable note) {
        if (commit(command).refusal().isEmpty()) {
            note.run();
        }
    }

    private Outcome commit(Command command) {
        nowMs += random.nextInt(1_000);
        byte[] entry = Json.MAPPER.writeValueAsBytes(
                new ControlEntry(ControlEntry.FORMAT, ControlEntry.REPEATABLE, nowMs, command));
        return Json.MAPPER.readValue(state.apply(ByteBuffer.wrap(entry)), Outcome.class);
    }

    private <T> T pick(List<T> some) {
        return some.get(random.nextInt(some.size()));
    }
}
