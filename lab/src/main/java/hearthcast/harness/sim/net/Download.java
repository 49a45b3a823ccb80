package hearthcast.harness.sim.net;

import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Transfer;
import hearthcast.harness.world.UploadFault;
import org.jspecify.annotations.Nullable;

/**
 * The holder's end of a transfer, on the holder's lane.
 *
 * <p>The handshake takes a round trip. The request reaches the {@link Upload} half a round trip later, and the first byte
 * comes back after another half. The holder's close takes half a round trip too, and the source sends until it arrives.
 */
final class Download extends Flow<Download> implements Transfer {
    /** TCP's first retransmission. */
    static final int RETRY_US = 1_000_000;

    /** The response's head and the signed manifest, which precede the chunks. */
    private static final long HEAD_BYTES = 711;

    final Transfers transfers;
    final Machine source;
    final Ticket ticket;
    final int first;
    final int requestedEnd;
    final int oneWayUs;

    private final Incarnation process;
    private final TokenAssembly assembly;
    private final int segmentBytes;
    private final Listener listener;
    private final Upload upload;
    private @Nullable Trunk trunk;
    private UploadFault fault = UploadFault.NONE;
    private double offeredPerUs;
    private int end;
    private int verified;
    private int receivedBytes;
    private boolean corrupt;
    private boolean ended;
    private boolean closed;

    Download(TokenAssembly assembly, Machine source, Ticket ticket, int first, int end, Listener listener) {
        super(assembly.holder.machine.lane);
        if (first < 0 || first >= end || end > Chunks.COUNT) {
            throw new IllegalArgumentException("chunks " + first + " to " + end);
        }
        this.assembly = assembly;
        this.source = source;
        this.ticket = ticket;
        this.first = first;
        this.requestedEnd = end;
        this.end = end;
        this.listener = listener;
        transfers = assembly.transfers;
        process = assembly.holder;
        segmentBytes = assembly.segmentBytes;
        oneWayUs = transfers.network.roundTripUs(source, process.machine) / 2;
        upload = new Upload(this);
    }

    void dial() {
        lane.transfers++;
        lane.post(source.lane, 3L * oneWayUs + (transfers.network.drawLoss(lane) ? RETRY_US : 0), upload::onRequest);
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
    public void close(int provenBytes, long proof) {
        if (!closed) {
            stop();
            closed = true;
            assembly.countReceived(receivedBytes, source);
            Upload other = upload;
            lane.post(source.lane, oneWayUs, () -> other.onClosed(provenBytes, proof));
        }
    }

    Machine holder() {
        return process.machine;
    }

    boolean isReceiving() {
        return !ended && process.isAlive();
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
        }
        holder().shareDownlink();
    }

    void onTurnedAway() {
        finish(End.TURNED_AWAY);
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
            if (fault.kind() == UploadFault.Kind.TRUNCATE) {
                finish(End.BROKEN);
            } else {
                onOffer(0, null);
            }
        }
    }

    /** The goal is the next position at which the holder notices something. */
    private void aim() {
        int chunk = fault.kind() == UploadFault.Kind.CORRUPT ? Math.min(end, changedChunk() + 1) : end;
        setGoal(Math.min(positionOf(chunk), lastPosition(fault)));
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
