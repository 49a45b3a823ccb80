package hearthcast.transport.net;

import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.transport.media.Dialer;
import hearthcast.transport.seal.HolderEnd;
import hearthcast.transport.seal.Packet;
import hearthcast.transport.seal.PacketKind;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.socket.SocketChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One home's side of the path to origins. A TCP connection carries one transfer at a time, and is kept for the next if
 * the origin's answer was heard to its end. The loop's thread owns it.
 */
public final class OriginDialer implements Dialer {
    /** Spans the pause between a player's longest segments. */
    static final long KEEP_US = 20_000_000;

    private static final int MOST_KEPT = 8;

    /** An origin's second address is tried too once its first has been silent for this long, as in RFC 8305. */
    private static final long HEAD_START_US = 250_000;

    private final Loop loop;
    private final Semaphore room;
    private final List<Connection> kept = new ArrayList<>(0);

    public OriginDialer(Loop loop) {
        this(loop, new Semaphore(MOST_KEPT));
    }

    /** @param room a permit for each idle connection, which homes in one process may share */
    public OriginDialer(Loop loop, Semaphore room) {
        this.loop = loop;
        this.room = room;
    }

    /** Makes a connection as far as it can without an address, and a buffer, so that Netty has set itself up. */
    public void prepare() {
        SocketChannel channel = loop.newConnection();
        channel.pipeline().addLast(PacketConnection.framing(Packet.MAX_BYTES));
        channel.alloc().ioBuffer(Packet.MAX_BYTES).release();
        loop.netty().register(channel).addListener(ChannelFutureListener.CLOSE);
    }

    /** Whether a transfer from there would need no handshake. */
    public boolean keeps(long address) {
        return keptTo(List.of(address)) != null;
    }

    @Override
    public Call dial(long address, Ticket ticket, int first, int end, Receiver receiver) {
        return dial(List.of(address), ticket, first, end, receiver);
    }

    /** The same for an origin with one or two addresses, the better first. */
    public Call dial(List<Long> addresses, Ticket ticket, int first, int end, Receiver receiver) {
        Download download = new Download(addresses, new HolderEnd(ticket, first, end), receiver);
        Connection used = keptTo(addresses);
        if (used == null) {
            download.connect();
        } else {
            used.stopKeeping();
            download.mayRetry = true;
            download.connection = used;
            used.download = download;
            used.ask();
        }
        return download;
    }

    private @Nullable Connection keptTo(List<Long> addresses) {
        for (Connection connection : kept.reversed()) {
            if (addresses.contains(connection.address)) {
                return connection;
            }
        }
        return null;
    }

    private final class Download implements Call {
        final List<Long> addresses;
        final HolderEnd keys;

        /** Those that are still being made. The first to be ready carries the transfer. */
        final List<Connection> racing = new ArrayList<>(2);

        @Nullable
        Receiver receiver;

        @Nullable
        Connection connection;

        int position;

        /** The origin or a router may have dropped a kept connection without this end hearing of it. */
        boolean mayRetry;

        private Loop.Timer headStart = Loop.Timer.NONE;
        private int tried;

        Download(List<Long> addresses, HolderEnd keys, Receiver receiver) {
            this.addresses = addresses;
            this.keys = keys;
            this.receiver = receiver;
        }

        void connect() {
            mayRetry = false;
            headStart.cancel();
            long address = addresses.get(tried++);
            if (tried < addresses.size()) {
                headStart = loop.after(HEAD_START_US, this::connect);
            }
            try {
                Connection next = new Connection(loop.newConnection(), address, this);
                racing.add(next);
                next.open();
            } catch (ChannelException outOfDescriptors) {
                loop.execute(this::onBroken);
            }
        }

        void onConnected(Connection winner) {
            racing.remove(winner);
            endRace();
            connection = winner;
        }

        private void endRace() {
            headStart.cancel();
            tried = addresses.size();
            for (Connection loser : racing) {
                loser.download = null;
                loser.drop();
            }
            racing.clear();
        }

        void onBroken() {
            Receiver listening = receiver;
            boolean hasAnother = connection == null ? tried < addresses.size() : mayRetry && position == 0;
            connection = null;
            if (listening != null && hasAnother) {
                connect();
            } else if (listening != null && racing.isEmpty()) {
                receiver = null;
                listening.onBroken();
            }
        }

        /** An origin takes no proof. */
        @Override
        public void close(Proof proof) {
            receiver = null;
            endRace();
            if (connection != null) {
                connection.drop();
            }
        }
    }

    private final class Connection extends PacketConnection {
        final long address;

        @Nullable
        Download download;

        private Loop.Timer expiry = Loop.Timer.NONE;

        Connection(SocketChannel channel, long address, Download first) {
            super(OriginDialer.this.loop, channel);
            channel.config().setSoLinger(0).setConnectTimeoutMillis(0);
            this.address = address;
            download = first;
        }

        void open() {
            watch(Packet.MAX_BYTES);
            loop.netty().register(channel).addListener(registered -> {
                if (registered.isSuccess()) {
                    channel.connect(Addresses.toSocket(address)).addListener(connected -> {
                        if (connected.isSuccess() && download != null) {
                            download.onConnected(this);
                            ask();
                        } else {
                            drop();
                        }
                    });
                }
            });
        }

        void ask() {
            if (download != null && download.receiver != null) {
                byte[] frame = frame(download.keys.open());
                write(frame, frame.length);
            } else {
                drop();
            }
        }

        @Override
        void onFrame(DirectBuffer frame) {
            Download current = download;
            Receiver listening = current == null ? null : current.receiver;
            if (current == null || listening == null) {
                drop();
                return;
            }
            current.mayRetry = false;
            if (frame.capacity() <= 1) {
                keep(current);
                listening.onTurnedAway(frame.capacity() == 1);
                return;
            }
            Packet packet = Packet.read(frame, frame.capacity());
            ByteBuffer body = packet == null ? null : current.keys.read(packet);
            if (packet == null || body == null || !packet.kind().isData() || body.getInt() != current.position) {
                drop();
                return;
            }
            current.position += body.remaining();
            if (packet.kind() == PacketKind.LAST_DATA) {
                keep(current);
            }
            listening.onBytes(body);
        }

        private void keep(Download finished) {
            finished.connection = null;
            download = null;
            if (room.tryAcquire()) {
                kept.add(this);
                expiry = loop.after(KEEP_US, this::drop);
            } else {
                drop();
            }
        }

        void stopKeeping() {
            if (kept.remove(this)) {
                room.release();
                expiry.cancel();
            }
        }

        @Override
        void onClosing() {
            stopKeeping();
        }

        @Override
        void onGone() {
            if (download != null) {
                download.racing.remove(this);
                download.onBroken();
            }
        }
    }
}
