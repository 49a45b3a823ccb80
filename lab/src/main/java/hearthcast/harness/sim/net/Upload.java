package hearthcast.harness.sim.net;

import hearthcast.core.transfer.Source;
import hearthcast.harness.world.UploadFault;
import org.jspecify.annotations.Nullable;

/**
 * The source's end of a transfer, on the source's lane. It reads only the {@link Download}'s final fields, and everything
 * that it tells the holder takes half a round trip. A source that is offline or unreachable just never answers.
 */
final class Upload extends Flow<Upload> {
    private static final int MOST_RETRIES = 8;

    private final Download download;
    private final Machine source;
    private int retries;
    private @Nullable Incarnation server;
    private Source.@Nullable Upload slot;
    private boolean truncates;
    private boolean stopped;

    /** What the holder has yet to hear, with the first bytes. */
    private @Nullable UploadFault untold;

    Upload(Download download) {
        super(download.source.lane);
        this.download = download;
        source = download.source;
    }

    boolean isStopped() {
        return stopped;
    }

    boolean truncates() {
        return truncates;
    }

    boolean isConnected() {
        return download.transfers.network.connects(source, download.holder());
    }

    void onRequest() {
        if (stopped) {
            return;
        }
        Incarnation process = source.running;
        if (!isConnected() || (process == null && source.kind.isHome())) {
            if (retries++ < MOST_RETRIES) {
                lane.after(Download.RETRY_US, this::onRequest);
            }
        } else if (process == null) {
            reset();
        } else {
            server = process;
            process.call(() -> open(process));
        }
    }

    void onClosed(int provenBytes, long proof) {
        stop();
        if (server != null && isConnected()) {
            server.call(() -> freeSlot(provenBytes, proof));
        }
    }

    void sendAt(double perUs) {
        if (perUs != ratePerUs()) {
            setRate(perUs);
            UploadFault fault = untold;
            untold = null;
            tell(() -> download.onOffer(perUs, fault));
        }
    }

    /** The source drops the connection. */
    void reset() {
        if (!stopped) {
            sendAt(0);
            stop();
            if (isConnected()) {
                tell(download::onReset);
            }
        }
    }

    @Override
    void onGoal() {
        if (stopped || server == null || !server.isAlive()) {
            return;
        }
        source.shareUplink();
        if (truncates) {
            server.call(() -> freeSlot(0, 0));
        }
    }

    private void open(Incarnation process) {
        Source core = process.source();
        slot = core == null ? null : core.open(download.ticket, download.first, download.requestedEnd, this::reset);
        if (slot == null) {
            stopped = true;
            tell(download::onTurnedAway);
        } else if (!download.transfers.stock.has(source, download.ticket.segment())) {
            lane.uploadsNotInStock++;
            reset();
            freeSlot(0, 0);
        } else if (!stopped) {
            UploadFault fault = source.kind.isHome()
                    ? download.transfers.world.uploadFault(source.number, lane.random.nextLong())
                    : UploadFault.NONE;
            untold = fault;
            truncates = fault.kind() == UploadFault.Kind.TRUNCATE;
            setGoal(download.lastPosition(fault));
            download.transfers.startSending(this, source);
        }
    }

    private void freeSlot(int provenBytes, long proof) {
        Source.Upload held = slot;
        slot = null;
        if (held != null) {
            held.end(provenBytes, proof);
        }
    }

    private void stop() {
        if (!stopped) {
            stopped = true;
            source.remove(this);
        }
    }

    private void tell(Runnable news) {
        lane.post(download.lane, download.oneWayUs, news);
    }
}
