package hearthcast.transport.peer;

import static java.util.Objects.requireNonNull;

import hearthcast.core.ledger.Outbox;
import hearthcast.protocol.Env;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.transfer.Source;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Slice;
import hearthcast.transport.media.UploadBytes;
import hearthcast.transport.seal.PacketKind;
import hearthcast.transport.seal.Pull;
import hearthcast.transport.seal.SourceEnd;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A box's side of one transfer to a proven address. The {@link Uplink} decides when it sends. */
final class PeerUpload implements UploadBytes.Listener {
    /** A holder that is there says so several times a second. */
    static final int IDLE_US = 2_000_000;

    final SourceEnd keys;
    final Flight flight = new Flight();

    private final Env env;
    private final Supply supply;
    private final Uplink uplink;
    private final Executor thread;
    private @Nullable UploadBytes bytes;

    private boolean wasSpent;
    private boolean isPulled;

    /** The position of the slice that is to try a wide datagram on a narrow route, or -1. */
    private int triesWideAt = -1;

    private List<Parity> parities = List.of();
    private Source.@Nullable Upload slot;
    private long address;
    private long heardUs;
    private long endedUs;
    private int limit = Reassembly.WINDOW_BYTES;

    /** Null unless it was admitted. A new route pauses the uplink, which a ticket that is turned away must not. */
    private @Nullable Route route;

    /** Null while the transfer is open. */
    private @Nullable PacketKind lastWord;

    PeerUpload(Env env, Supply supply, Uplink uplink, Executor thread, SourceEnd keys, long address) {
        this.env = env;
        this.supply = supply;
        this.uplink = uplink;
        this.keys = keys;
        this.address = address;
        this.thread = thread;
        heardUs = env.nowUs();
    }

    /** Bids for a slot with the core, and if it gets one, starts reading and sending. */
    void open() {
        SourceEnd.Ask ask = keys.ask();
        slot = supply.source().open(ask.ticket(), ask.first(), ask.end(), this::cutOff);
        if (slot == null) {
            end(PacketKind.REFUSED, Proof.NONE);
        } else if (isOpen()) {
            moveTo(address);
            SegmentStore.Reader reader = supply.store().reader(ask.ticket().segment(), ask.first(), ask.end());
            bytes = new UploadBytes(reader, ask.end(), thread, this);
            uplink.add(this);
            bytes.start();
        }
    }

    long address() {
        return address;
    }

    Route route() {
        return requireNonNull(route);
    }

    boolean isOpen() {
        return lastWord == null;
    }

    /** When it is ended if it is open, and otherwise forgotten. Its keys are kept for as long as a proof would count. */
    long idleAtUs() {
        return awaitsProof() ? Math.max(heardUs + IDLE_US, endedUs + Outbox.LATEST_PROOF_US) : heardUs + IDLE_US;
    }

    boolean awaitsProof() {
        return lastWord == PacketKind.END && slot != null;
    }

    void onHeard() {
        heardUs = env.nowUs();
    }

    void moveTo(long proven) {
        address = proven;
        if (isOpen()) {
            route = uplink.route(keys.ask().ticket().holder(), proven);
        }
    }

    void onPull(Pull pull) {
        long now = env.nowUs();
        limit = Math.max(limit, pull.limit());
        isPulled = true;
        Flight.Arrival arrival = flight.onPull(pull, route(), now);
        requireNonNull(bytes).releaseBefore(flight.firstNeeded());
        Flight.Sent newest = arrival.newest();
        if (newest != null) {
            long tookUs = now - newest.atUs();
            uplink.onSample(route(), tookUs, Math.clamp(pull.heldUs(), 0, tookUs), pull.receivedUs() - newest.atUs());
        }
        uplink.onAcknowledged(route(), arrival.bytes());
    }

    boolean hasData() {
        if (flight.isStalled()) {
            return flight.isProbeDue();
        }
        return !flight.waiting().isEmpty() || mayTake() || hasParity();
    }

    /** Parity is of no use later, so it does not wait for room in the window. */
    boolean hasParity() {
        return !parities.isEmpty();
    }

    /** What a full packet now carries. */
    int packetBytes() {
        return route().width.bytes() - overheadBytes();
    }

    /** Returns what the next burst costs. Only if it {@link #hasData}. */
    int prepareBurst(int packets, int packetBytes) {
        if (!flight.waiting().isEmpty()) {
            cutToFit();
        }
        while (flight.waiting().size() < burst(packets) && mayTake()) {
            flight.waiting().add(requireNonNull(bytes).take(nextBytes(bytes.nextPosition(), packetBytes)));
        }
        int cost = 0;
        for (Parity parity : parities) {
            cost += parity.width();
        }
        int left = burst(packets);
        for (Iterator<Slice> each = flight.waiting().iterator(); each.hasNext() && left-- > 0; ) {
            cost += supply.cost(each.next());
        }
        return cost;
    }

    /** @param isCalm whether the uplink can do without news of this burst */
    void sendBurst(int packets, boolean isCalm) {
        long now = env.nowUs();
        parities.forEach(parity -> send(address, keys.parity(parity::write)));
        parities = List.of();
        int burst = Math.min(burst(packets), flight.waiting().size());
        boolean goesOn = burst < flight.waiting().size() || mayTake();
        boolean isQuiet = isCalm && goesOn && flight.mayBeQuiet(burst, route(), now);
        flight.onBurst(burst, isQuiet);
        for (int left = burst; left > 0; left--) {
            Slice slice = flight.waiting().removeFirst();
            triesWideAt = slice.position() == triesWideAt ? -1 : triesWideAt;
            flight.onSent(keys.nextNumber(), slice, slice.length() + overheadBytes(), route(), now);
            send(address, keys.data(slice, left == 1 && !isQuiet));
        }
        if (!wasSpent && requireNonNull(bytes).isSpent() && flight.waiting().isEmpty()) {
            wasSpent = true;
            parities = route().isLossy() ? Parity.over(flight.onTheWay(route(), now)) : parities;
        }
    }

    void send(long to, DirectBuffer packet) {
        env.send(to, packet, packet.capacity());
    }

    /** Ends the transfer if it is open, and tells the holder in either case. The first proof counts, even after that. */
    void end(PacketKind word, Proof proof) {
        boolean wasOpen = isOpen();
        if (wasOpen) {
            lastWord = word;
            endedUs = env.nowUs();
            if (bytes != null) {
                bytes.close();
                flight.clear();
                uplink.remove(this);
            }
        }
        lastWord = word == PacketKind.CLOSED ? word : requireNonNull(lastWord);
        send(address, keys.lastWord(lastWord));
        Source.Upload held = slot;
        slot = proof.bytes() > 0 ? null : held;
        if (held != null && (wasOpen || proof.bytes() > 0)) {
            held.end(proof);
        }
    }

    @Override
    public void onMore() {
        uplink.pump();
    }

    @Override
    public void onMissing() {
        end(PacketKind.MISSING, Proof.NONE);
    }

    @Override
    public void onFailed() {
        if (isOpen()) {
            end(PacketKind.END, Proof.NONE);
        }
    }

    private void cutOff() {
        int restBytes = isOpen() && bytes != null ? bytes.restOfChunk() : 0;
        if (restBytes > 0 && !flight.isStalled() && flight.waiting().isEmpty() && mayTake()) {
            uplink.finish(this, restBytes);
        }
        onFailed();
    }

    private int nextBytes(int position, int packetBytes) {
        // Pieces of a manifest are no progress to a viewer, so it is not cut up.
        if (position < Manifest.BYTES) {
            return Manifest.BYTES;
        } else if (isPulled
                && packetBytes == packetBytes()
                && route().width.isTryDue(route().timeoutUs(), env.nowUs())) {
            triesWideAt = position;
            return Width.WIDE_BYTES - overheadBytes();
        }
        return packetBytes;
    }

    /** Halves the slices that were cut for a wider route. */
    private void cutToFit() {
        for (Slice slice : List.copyOf(flight.waiting())) {
            if (slice.length() > packetBytes() && slice.position() != triesWideAt) {
                flight.waiting().remove(slice);
                flight.waiting().add(slice.head(slice.length() / 2));
                flight.waiting().add(slice.after(slice.length() / 2));
            }
        }
    }

    /** Parity as wide has one number more. */
    private int overheadBytes() {
        return keys.overheadBytes() + Integer.BYTES;
    }

    private boolean mayTake() {
        int next = bytes == null ? -1 : bytes.nextPosition();
        return next >= 0 && next < limit;
    }

    /** The first packet goes alone, to measure the route without a queue of its own making. */
    private int burst(int packets) {
        return flight.isStalled() || flight.isUnused() ? 1 : packets;
    }
}
