package hearthcast.lab.availability;

import hearthcast.BadInput;
import hearthcast.core.predict.Outlook;
import hearthcast.core.predict.StayPredictor;
import hearthcast.core.predict.UptimeHistory;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Steps through a trace as a fleet would live it. Each box keeps its own history. One predictor, which starts untrained,
 * rates every box that is online, and learns what became of each rating only once its horizon has passed.
 */
public final class Replay {
    private static final long MAX_VISITS = 10_000_000_000L;
    private static final long MAX_WAITING = 50_000_000;

    private final Trace trace;
    private final int horizonS;
    private final int everyS;

    @FunctionalInterface
    public interface Listener {
        void onPrediction(String box, long atS, double pStays);
    }

    private record Waiting(long atS, Outlook outlook, boolean stayed) {}

    public Replay(Trace trace, int horizonS, int everyS) {
        this.trace = trace;
        this.horizonS = horizonS;
        this.everyS = everyS;
        double spanS = trace.endS() - trace.startS();
        double perS = trace.boxes().size() / (double) everyS;
        if (spanS * perS > MAX_VISITS || Math.min(spanS, horizonS) * perS > MAX_WAITING) {
            throw new BadInput("too many predictions for " + trace.boxes().size() + " boxes over " + (long) spanS
                    + " s; raise --every-s");
        }
    }

    /** Predictions whose horizon passes the end of the trace reach the listener, but are not scored. */
    public Accuracy run(Listener listener) {
        StayPredictor predictor = new StayPredictor(horizonS);
        Accuracy accuracy = new Accuracy();
        List<Life> lives = trace.boxes().stream().map(Life::new).toList();
        ArrayDeque<Waiting> waiting = new ArrayDeque<>();
        for (long nowS = (long) Math.ceil(trace.startS() / everyS) * everyS; nowS < trace.endS(); nowS += everyS) {
            while (!waiting.isEmpty() && waiting.getFirst().atS() + horizonS <= nowS) {
                Waiting known = waiting.removeFirst();
                predictor.learn(known.outlook(), known.stayed());
            }
            for (Life life : lives) {
                Trace.Stay stay = life.advance(nowS);
                if (stay != null) {
                    Outlook outlook = life.history.outlook(nowS, horizonS);
                    double pStays = predictor.pStays(outlook);
                    listener.onPrediction(life.box.name(), nowS, pStays);
                    if (nowS + horizonS <= trace.endS()) {
                        boolean stayed = stay.untilS() >= nowS + horizonS;
                        accuracy.add(pStays, stayed);
                        waiting.add(new Waiting(nowS, outlook, stayed));
                    }
                }
            }
        }
        return accuracy;
    }

    private static final class Life {
        final Trace.Box box;
        final UptimeHistory history = new UptimeHistory();
        private int current;
        private boolean begun;

        Life(Trace.Box box) {
            this.box = box;
        }

        /** Tells the history everything up to now, and returns the stay that the box is in, if any. */
        Trace.@Nullable Stay advance(long nowS) {
            for (; current < box.stays().size() && box.stays().get(current).fromS() <= nowS; current++) {
                Trace.Stay stay = box.stays().get(current);
                if (!begun) {
                    history.online((long) Math.floor(stay.fromS()));
                }
                history.alive(Math.min(nowS, (long) Math.floor(stay.untilS())));
                begun = nowS < stay.untilS();
                if (begun) {
                    return stay;
                }
            }
            return null;
        }
    }
}
