package hearthcast.lab.fleet;

import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transfer;

/** Times the stages of one of a viewer's fetches: to its first bid, from there to its first byte, and to its last. */
final class TimedAssembly implements Assembly {
    private static final long NOT_YET = Long.MIN_VALUE;

    private final FleetLane lane;
    private final Assembly real;
    private final long wantedUs;
    private long bidUs = NOT_YET;
    private long firstByteUs = NOT_YET;
    private long lastByteUs = NOT_YET;

    TimedAssembly(FleetLane lane, Assembly real) {
        this.lane = lane;
        this.real = real;
        wantedUs = lane.nowUs();
    }

    @Override
    public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
        bidUs = bidUs == NOT_YET ? lane.nowUs() : bidUs;
        lane.log("bids", 1);
        return real.fetch(address, ticket, first, end, new Transfer.Listener() {
            @Override
            public void onStart() {
                firstByteUs = firstByteUs == NOT_YET ? lane.nowUs() : firstByteUs;
                listener.onStart();
            }

            @Override
            public void onEnd(Transfer.End how) {
                lastByteUs = lane.nowUs();
                listener.onEnd(how);
            }
        });
    }

    /** Only what is played is timed. */
    @Override
    public Segment segment() {
        if (firstByteUs != NOT_YET && lastByteUs != NOT_YET) {
            lane.time("fetch_to_bid", bidUs - wantedUs);
            lane.time("fetch_to_first_byte", firstByteUs - bidUs);
            lane.time("fetch_to_last_byte", lastByteUs - firstByteUs);
            lane.time("fetch", lastByteUs - wantedUs);
        }
        return real.segment();
    }

    @Override
    public Segment part(int first, int end) {
        return real.part(first, end);
    }
}
