package hearthcast.lab.collusion;

import hearthcast.core.Home;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Directory;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.lab.scenario.Collusion;
import hearthcast.lab.sim.Policy;
import hearthcast.lab.sim.net.Incarnation;
import hearthcast.lab.world.World;
import hearthcast.protocol.Env;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.transfer.Transport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The product, with a {@link Cheat} in some homes. Servers and all other homes run as they always do. */
final class Conspiracy implements Policy {
    private static final int HONEST = -1;

    private final World world;
    private final Collusion plan;
    private final Policy product;
    private final int[] ringOf;
    private final @Nullable Cheat[] cheats;
    private int rings;

    Conspiracy(World world, Collusion plan, Policy product) {
        this.world = world;
        this.plan = plan;
        this.product = product;
        ringOf = new int[world.homes()];
        cheats = new Cheat[world.homes()];
        Arrays.fill(ringOf, HONEST);
        SplittableRandom random = new SplittableRandom(world.scenario().seed());
        for (int region = 0; region < world.scenario().regions().size(); region++) {
            formRings(draw(region, 0, world.boxes(), random), draw(region, world.boxes(), world.homes(), random));
        }
    }

    boolean includes(long id) {
        return ringOf[World.home(id)] != HONEST;
    }

    @Override
    public String name() {
        return product.name();
    }

    @Override
    public boolean leased() {
        return true;
    }

    @Override
    public HomeCore home(
            Env env,
            Credentials me,
            Directory directory,
            Transport transport,
            Witness witness,
            Home.@Nullable Box box) {
        if (!includes(me.id())) {
            return product.home(env, me, directory, transport, witness, box);
        }
        int home = World.home(me.id());
        boolean signs = plan.signers().contains(box == null ? Collusion.Signers.VIEWERS : Collusion.Signers.BOXES);
        Counterfeiter forger = new Counterfeiter(plan, me, other -> signs && ringOf[World.home(other)] == ringOf[home]);
        HomeCore core =
                product.home(env, me, directory, forger.watch(transport), witness, box == null ? null : boasting(box));
        Cheat cheat = new Cheat((Incarnation) env, (Home) core.node(), forger, signs ? plan.asksPerS() : 0);
        cheats[home] = cheat;
        return new HomeCore(cheat, core.viewer(), core.source(), core.counters());
    }

    @Override
    public ShardCore shard(Env env, int region, int index, Directory directory, Keyring keys) {
        return product.shard(env, region, index, directory, keys);
    }

    @Override
    public OriginCore origin(Env env, Directory directory, Keyring keys, EgressLimiter limiter) {
        return product.origin(env, directory, keys, limiter);
    }

    /** Accomplices talk over a channel of their own, which loses nothing. They stop when the viewers do. */
    @Override
    public void onSecond(long nowUs) {
        long endUs = world.scenario().durationUs();
        for (Cheat cheat : cheats) {
            if (cheat != null) {
                cheat.onSecond(nowUs, nowUs >= endUs, box -> Objects.requireNonNull(cheats[World.home(box)]));
            }
        }
    }

    private Home.Box boasting(Home.Box box) {
        Offer real = box.offer();
        Offer boast = new Offer(
                real.slots(), (long) (plan.uplinkTimes() * (double) real.uplinkBytesPerS()), real.cacheBytes());
        return new Home.Box(boast, box.cache(), box.history(), box.receipts());
    }

    private List<Integer> draw(int region, int from, int until, SplittableRandom random) {
        List<Integer> homes = new ArrayList<>(IntStream.range(from, until)
                .filter(home -> world.region(home) == region)
                .boxed()
                .toList());
        Collections.shuffle(homes, random);
        return homes.subList(0, (int) Math.round(plan.share() * homes.size()));
    }

    /** Every ring has a box. */
    private void formRings(List<Integer> boxes, List<Integer> viewers) {
        int count = Math.max(1, Math.min(boxes.size(), (boxes.size() + viewers.size()) / plan.ring()));
        for (List<Integer> homes : List.of(boxes, viewers)) {
            for (int nth = 0; nth < homes.size(); nth++) {
                ringOf[homes.get(nth)] = rings + nth % count;
            }
        }
        rings += count;
    }
}
