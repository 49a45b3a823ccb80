package hearthcast.lab.sim.net;

import hearthcast.lab.world.DatagramBudget;
import hearthcast.lab.world.Goodput;
import hearthcast.lab.world.UploadFault;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Pieces;
import hearthcast.protocol.transfer.Transfer;
import org.jspecify.annotations.Nullable;

/**
 * The holder's end of a transfer, on the holder's lane.
 *
 * <p>Between homes the first pull leaves at once and passes both routers, or is repeated. The first byte comes a round
 * trip later. The origin's handshake comes first, and any jitter before that. The holder's close takes half a round trip, and the source sends until
 * it arrives.
 */
final class SimDownload extends FluidFlow<SimDownload> implements Transfer {
    /** TCP's first retransmission. */
    private static final int TCP_RETRY_US = 1_000_000;

    /** Linux's longest wait to repeat a segment of an open connection. */
    private static final int LONGEST_TCP_REPEAT_US = 120_000_000;

    /** What a transfer costs a late line at either end. It waits there once each way, both before it begins. */
    static final int PACKETS = 8;

    private static final int FIRST_REPEAT_US = 120_000;
    private static final int LONGEST_REPEAT_US = 300_000;
    private static final int MOST_REPEATS = 30;

    /** The response's head and the signed manifest, which precede the chunks. */
    private static final long HEAD_BYTES = 711;

    /** Parity is late by the time that it takes to decode, on a box with a fifth of the speed in journal/slivers.md. */
    private static final int DECODED_BYTES_PER_US = 13;

    final Transfers transfers;
    final Machine source;
    final long address;
    final Ticket ticket;
    final int first;
    final int requestedEnd;
    final int oneWayUs;
    final double goodput;

    private final Incarnation process;
    private final TokenAssembly assembly;
    private final int segmentBytes;
    private final Listener listener;
    private final SimUpload upload;
    private @Nullable Trunk trunk;
    private UploadFault fault = UploadFault.NONE;
    private double offeredPerUs;
    private long pulledUs;
    private int repeats;
    private int repeatUs = FIRST_REPEAT_US;
    private boolean severed;
    private int end;
    private int verified;
    private int receivedBytes;
    private boolean corrupt;
    private boolean truncated;
    private boolean ended;
    private boolean closed;

    SimDownload(
            TokenAssembly assembly,
            Machine source,
            long address,
            Ticket ticket,
            int first,
            int end,
            Listener listener) {
        super(assembly.holder.machine.lane);
        if (first < 0 || first >= end || end > Pieces.COUNT) {
            throw new IllegalArgumentException("chunks " + first + " to " + end);
        }
        this.assembly = assembly;
        this.source = source;
        this.address = address;
        this.ticket = ticket;
        this.first = first;
        this.requestedEnd = end;
        this.end = end;
        this.listener = listener;
        transfers = assembly.transfers;
        process = assembly.holder;
        segmentBytes = assembly.segmentBytes;
        Network network = transfers.network;
        oneWayUs = (network.roundTripUs(source, process.machine)
                        + network.addedDelayUs(source, process.machine)
                        + network.addedDelayUs(process.machine, source))
                / 2;
        goodput = Goodput.ofPath(transfers.world.scenario().network());
        upload = new SimUpload(this);
    }

    void dial() {
        lane.transfers++;
        long jitterUs = transfers.network.drawJitterUs(lane)
                + (first < Chunks.COUNT ? 0 : bytesBefore(end) / DECODED_BYTES_PER_US);
        if (jitterUs == 0) {
            pull();
        } else {
            lane.after(jitterUs, () -> process.call(this::pull));
        }
    }

    /** The pull did not get through. */
    void onMissed() {
        if (repeats++ < MOST_REPEATS) {
            lane.at(pulledUs + (source.kind.isHome() ? repeatUs : TCP_RETRY_US), () -> process.call(this::pull));
            repeatUs = longer(repeatUs);
        }
    }

    /**
     * Draws how much later than it was first said a refusal or reset gets through, from either lane. A box says it again
     * only when the holder's repeated pull reaches it. The origin's kernel repeats it unasked.
     */
    long drawLastWordLateUs(Lane on) {
        Network network = transfers.network;
        boolean fromHome = source.kind.isHome();
        long lateUs = 0;
        int waitUs = fromHome ? FIRST_REPEAT_US : Network.TCP_REPEAT_US + 2 * oneWayUs;
        for (int lost = 0;
                lost < MOST_REPEATS && (network.drawLoss(on) || (lost > 0 && fromHome && network.drawLoss(on)));
                lost++) {
            lateUs += waitUs;
            waitUs = fromHome ? longer(waitUs) : Math.min(2 * waitUs, LONGEST_TCP_REPEAT_US);
        }
        return lateUs;
    }

    private static int longer(int repeatUs) {
        return Math.min(LONGEST_REPEAT_US, repeatUs * 3 / 2);
    }

    /** The holder's router has rebound. */
    void sever() {
        read();
        severed = true;
        offeredPerUs = 0;
        setRate(0);
        holder().remove(this);
        lane.post(source.lane, oneWayUs, upload::sever);
    }

    private void pull() {
        if (ended) {
            return;
        }
        pulledUs = lane.nowUs();
        boolean toHome = source.kind.isHome();
        long from = toHome ? holder().send(address) : holder().address();
        Network network = transfers.network;
        long lateUs = holder().lateUs(PACKETS);
        if (from == 0
                || lateUs == DatagramBudget.DROPPED
                || network.drawLoss(lane)
                || network.drawAddedLoss(holder(), source, lane.random)
                || network.drawAddedLoss(source, holder(), lane.random)) {
            onMissed();
        } else {
            SimUpload other = upload;
            lane.post(
                    source.lane,
                    oneWayUs + 2 * lateUs,
                    toHome ? () -> other.onPulled(from) : () -> other.onDialled(from));
        }
    }

    @Override
    public int verifiedChunks() {
        read();
        return verified;
    }

    @Override
    public int verifiedBytes() {
        return bytesBefore(first + verifiedChunks());
    }

    @Override
    public int receivedBytes() {
        read();
        return receivedBytes;
    }

    @Override
    public void shorten(int chunk) {
        if (chunk < end && !ended) {
            end = chunk;
            aim();
            arm();
        }
    }

    @Override
    public void close(Proof proof) {
        if (!closed) {
            stop();
            closed = true;
            assembly.countReceived(receivedBytes, source);
            SimUpload other = upload;
            long delayUs = (long) oneWayUs + (transfers.network.drawLoss(lane) ? FIRST_REPEAT_US : 0);
            long from = source.kind.isHome() ? holder().send(address) : holder().address();
            if (!severed) {
                lane.post(source.lane, delayUs, () -> other.onClosed(from, proof));
            }
        }
    }

    Machine holder() {
        return process.machine;
    }

    boolean isReceiving() {
        return !ended && !severed && process.isAlive();
    }

    double offeredPerUs() {
        return offeredPerUs;
    }

    double wantedPerUs() {
        return trunk == null ? offeredPerUs : Math.min(offeredPerUs, trunk.levelPerUs());
    }

    /** How many bytes the source sends in all, under this fault. */
    long lastPosition(UploadFault drawn) {
        boolean stops = drawn.kind() == UploadFault.Kind.STALL || drawn.kind() == UploadFault.Kind.TRUNCATE;
        return stops ? faultPosition(drawn) : positionOf(requestedEnd);
    }

    /** The source's rate has changed. Its first word comes with what will go wrong, if anything. */
    void onOffer(double perUs, @Nullable UploadFault drawn) {
        if (!isReceiving()) {
            return;
        }
        offeredPerUs = perUs;
        if (drawn != null) {
            fault = drawn;
            trunk = transfers.trunk(source, holder());
            if (trunk != null) {
                trunk.add(this);
            }
            aim();
            holder().add(this);
            process.call(this::onStarted);
        }
        holder().shareDownlink();
    }

    void onTurnedAway(End how) {
        finish(how);
    }

    /** A reset that comes just behind the last byte spoils nothing. */
    void onReset() {
        onGoal();
        finish(End.BROKEN);
    }

    @Override
    void onGoal() {
        read();
        if (corrupt || first + verified >= end) {
            finish(corrupt ? End.CORRUPT : End.COMPLETE);
        } else if (position() >= lastPosition(fault)) {
            if (fault.kind() == UploadFault.Kind.TRUNCATE && !truncated) {
                truncated = true;
                long lateUs = drawLastWordLateUs(lane);
                if (lateUs == 0) {
                    finish(End.BROKEN);
                } else {
                    lane.after(lateUs, () -> finish(End.BROKEN));
                }
            }
            onOffer(0, null);
        }
    }

    /** The goal is the next position at which the holder notices something. */
    private void aim() {
        int chunk = fault.kind() == UploadFault.Kind.CORRUPT ? Math.min(end, changedChunk() + 1) : end;
        setGoal(Math.min(positionOf(chunk), lastPosition(fault)));
    }

    private void onStarted() {
        if (!ended) {
            listener.onStart();
        }
    }

    private void finish(End how) {
        if (isReceiving()) {
            stop();
            process.call(() -> {
                if (!closed) {
                    listener.onEnd(how);
                }
            });
        }
    }

    private void stop() {
        if (!ended) {
            read();
            ended = true;
            setRate(0);
            holder().remove(this);
        }
    }

    /** Catches up with what has arrived, and verifies each whole chunk. */
    private void read() {
        if (ended) {
            return;
        }
        long position = position();
        receivedBytes = (int) Math.max(0, position - HEAD_BYTES);
        while (!corrupt && first + verified < end && positionOf(first + verified + 1) <= position) {
            int chunk = first + verified;
            boolean changed = fault.kind() == UploadFault.Kind.CORRUPT && chunk == changedChunk();
            corrupt = !assembly.offer(chunk, Tokens.chunk(ticket.segment(), chunk) ^ (changed ? 1 : 0));
            verified += corrupt ? 0 : 1;
        }
    }

    private int changedChunk() {
        int chunk = first;
        while (chunk + 1 < requestedEnd && positionOf(chunk + 1) <= faultPosition(fault)) {
            chunk++;
        }
        return chunk;
    }

    private long faultPosition(UploadFault drawn) {
        return HEAD_BYTES + (long) (drawn.point() * bytesBefore(requestedEnd));
    }

    private long positionOf(int chunk) {
        return HEAD_BYTES + bytesBefore(chunk);
    }

    private int bytesBefore(int chunk) {
        return Chunks.offset(segmentBytes, chunk) - Chunks.offset(segmentBytes, first);
    }
}
