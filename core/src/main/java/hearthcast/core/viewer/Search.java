package hearthcast.core.viewer;

import hearthcast.core.wire.HomeLink;
import hearthcast.wire.Purpose;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one fetch settles for less: boxes of its own region, a neighbour's boxes, the origin, and then
 * the same at any rung. A round walks that list once. While there is time and slots are turning over, a round stops
 * early and the fetch tries the region's boxes again instead.
 */
final class Search {
    private enum Stage {
        HOME,
        ABROAD,
        CENTRAL,
        ABROAD_ANY_RUNG,
        ANY_RUNG,
        DONE
    }

    private final HomeLink link;
    private final Asker asker;
    private final Purpose purpose;
    private final boolean live;
    private List<Long> route = List.of();
    private Stage stage = Stage.HOME;
    private int asked;
    private int round;
    private int shortages;
    private boolean held;

    Search(HomeLink link, Asker asker, Purpose purpose, boolean live) {
        this.link = link;
        this.asker = asker;
        this.purpose = purpose;
        this.live = live;
    }

    /** Starts again from the best choice. */
    void restart() {
        stage = Stage.HOME;
        asked = 0;
        shortages = 0;
        held = false;
    }

    void onReply(Reply reply) {
        if (stage == Stage.HOME) {
            shortages += reply.shortage() ? 1 : 0;
            held |= reply.held();
        }
    }

    /**
     * The next ask, or null when the round is over and the fetch should pause.
     *
     * @param pressed whether time is too short to wait for a box
     * @param mayLower whether the fetch would now take a lower rung
     */
    @Nullable
    Step next(long segment, boolean pressed, boolean mayLower) {
        if (stage == Stage.HOME) {
            if (asked == 0) {
                route = Route.atHome(link, segment, asker.isHot(segment), live, asker::isSuspect);
            }
            if (asked < route.size() && !isShortage()) {
                return new Step(route.get(asked++), false, false, false);
            }
        }
        boolean futile = isShortage() || !held;
        boolean escalate = purpose == Purpose.STOCK ? !held : futile || pressed || round > 0;
        boolean lower = mayLower && (futile || pressed);
        while (escalate && stage != Stage.DONE) {
            stage = Stage.values()[stage.ordinal() + 1];
            Step step = switch (stage) {
                case ABROAD -> abroad(segment, false);
                case CENTRAL -> new Step(central(), false, true, false);
                case ABROAD_ANY_RUNG -> lower ? abroad(segment, true) : null;
                case ANY_RUNG -> lower ? new Step(central(), false, true, true) : null;
                case HOME, DONE -> null;
            };
            if (step != null) {
                return step;
            }
        }
        round++;
        restart();
        return null;
    }

    /** One shard may be short only because it has just restarted; two in agreement speak for the region. */
    private boolean isShortage() {
        return shortages >= Math.min(2, route.size());
    }

    private @Nullable Step abroad(long segment, boolean lastResort) {
        long shard = Route.abroad(link, segment, live);
        return shard < 0 ? null : new Step(shard, true, false, lastResort);
    }

    /** Every shard has its own share of the cap, so rounds take turns among those that answer. */
    private long central() {
        for (int step = 0; step < route.size(); step++) {
            long shard = route.get((round + step) % route.size());
            if (!asker.isSuspect(shard)) {
                return shard;
            }
        }
        return route.get(round % route.size());
    }
}
