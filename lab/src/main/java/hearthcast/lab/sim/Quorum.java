package hearthcast.lab.sim;

import hearthcast.core.ledger.CreditLog;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.net.Incarnation;
import hearthcast.lab.sim.net.Lane;
import hearthcast.lab.sim.net.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Three replicas modelled as a log with a commit delay and outages. It never loses a committed entry, whatever happens
 * to disks: whether the real replicas manage that is for a drill to show.
 */
final class Quorum {
    private static final long TICK_US = 100_000;
    private static final long ELECTION_US = 1_000_000;

    /** A replica that has restarted catches up for this long before it votes. */
    private static final long REJOIN_US = 3_000_000;

    private static final long FSYNC_US = 5_000;
    private static final long GIVE_UP_US = 1_000_000;

    private final Studio studio;
    private final Lane lane;
    private final List<SimServer> members = new ArrayList<>();
    private final SplittableRandom random;
    private int leader;
    private long ledUs = Studio.BOOT_US;

    /** The members are named {@code role-0} and so on; the program gets a member's index in place of its place. */
    Quorum(Studio studio, String role, SimServer.Program program) {
        this.studio = studio;
        random = new SplittableRandom(studio.world.scenario().seed());
        lane = studio.lane(studio.layout.centralLane());
        for (int index = 0; index < Scenario.REPLICAS; index++) {
            int member = index;
            members.add(new SimServer(
                    studio,
                    role + "-" + index,
                    List.of(studio.network.addServer(lane, Machine.Kind.SERVER, Machine.NO_REGION)),
                    (_, process) -> program.start(member, process)));
        }
        lane.every(TICK_US, this::elect);
    }

    List<SimServer> members() {
        return members;
    }

    /** The last member to have been elected. */
    SimServer leader() {
        return members.get(leader);
    }

    boolean canCommit() {
        return hasMajority(leader);
    }

    /** The log as one member's process sees it. {@code apply} is the state machine, shared by all. */
    CreditLog log(int member, Incarnation process, UnaryOperator<byte[]> apply) {
        long commitUs = studio.world.scenario().network().schedulerRttUs() + FSYNC_US;
        return new CreditLog() {
            @Override
            public int leader() {
                return canCommit() && hasMajority(member) ? leader : NO_LEADER;
            }

            @Override
            public void append(byte[] entry, Completion completion) {
                if (leader() != member) {
                    lane.after(GIVE_UP_US, () -> process.call(completion::onFailed));
                    return;
                }
                // Once sent to the followers an entry commits, even if its leader dies before it can say so.
                lane.after(commitUs + drawLateUs(member), () -> {
                    byte[] result = apply.apply(entry);
                    process.call(leader() == member ? () -> completion.onCommitted(result) : completion::onFailed);
                });
            }
        };
    }

    /** What bad links add to the quickest follower's answer. */
    private long drawLateUs(int member) {
        Machine own = members.get(member).machine();
        return IntStream.range(0, members.size())
                .filter(other -> follows(other, member))
                .mapToObj(other -> members.get(other).machine())
                .mapToLong(other ->
                        studio.network.drawLateUs(own, other, random) + studio.network.drawLateUs(other, own, random))
                .min()
                .orElse(0);
    }

    private void elect() {
        if (canCommit()) {
            ledUs = lane.nowUs();
        } else if (lane.nowUs() - ledUs >= ELECTION_US) {
            for (int step = 1; step < members.size() && !canCommit(); step++) {
                int candidate = (leader + step) % members.size();
                leader = hasMajority(candidate) ? candidate : leader;
            }
        }
    }

    private boolean hasMajority(int member) {
        for (int other = 0; other < members.size(); other++) {
            if (follows(other, member)) {
                return true;
            }
        }
        return false;
    }

    private boolean follows(int other, int member) {
        return other != member
                && votes(member)
                && votes(other)
                && studio.network.connects(
                        members.get(member).machine(), members.get(other).machine());
    }

    private boolean votes(int member) {
        SimServer server = members.get(member);
        return server.isRunning() && lane.nowUs() - server.startedUs() >= REJOIN_US;
    }
}
