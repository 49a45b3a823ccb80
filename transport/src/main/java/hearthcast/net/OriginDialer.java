package hearthcast.net;

import hearthcast.core.auth.Ticket;
import hearthcast.media.Dialer;
import hearthcast.net.seal.HolderEnd;
import hearthcast.net.seal.Kind;
import hearthcast.net.seal.Packet;
import hearthcast.net.seal.Proof;
import hearthcast.net.seal.Salts;
import io.netty.channel.ChannelException;
import io.netty.channel.socket.SocketChannel;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The holder's side of the path to an origin: one TCP connection for each lease. The loop's thread owns it. */
public final class OriginDialer implements Dialer {
    /** The source resets the connection once it has read the proof. This leaves time for retransmissions. */
    private static final long PROOF_PATIENCE_US = 3_000_000;

    private final Loop loop;

    public OriginDialer(Loop loop) {
        this.loop = loop;
    }

    @Override
    public Call dial(long address, Ticket ticket, int first, int end, Receiver receiver) {
        SocketChannel channel;
        try {
            channel = loop.newConnection();
        } catch (ChannelException outOfDescriptors) {
            Loop.Timer broken = loop.after(0, receiver::onBroken);
            return (_, _) -> broken.cancel();
        }
        Download download = new Download(loop, channel, new HolderEnd(ticket, first, end, new Salts()), receiver);
        download.connect(address);
        return download;
    }

    private static final class Download extends PacketConnection implements Call {
        private final HolderEnd keys;
        private @Nullable Receiver receiver;
        private int position;

        Download(Loop loop, SocketChannel channel, HolderEnd keys, Receiver receiver) {
            super(loop, channel);
            this.keys = keys;
            this.receiver = receiver;
            channel.config().setSoLinger(0).setConnectTimeoutMillis(0);
        }

        void connect(long address) {
            watch(Packet.MAX_BYTES);
            loop.netty().register(channel).addListener(registered -> {
                if (registered.isSuccess()) {
                    channel.connect(Addresses.toSocket(address)).addListener(connected -> {
                        if (connected.isSuccess() && receiver != null) {
                            write(keys.open());
                        } else {
                            drop();
                        }
                    });
                }
            });
        }

        @Override
        void onFrame(DirectBuffer frame) {
            Receiver listening = receiver;
            if (listening == null) {
                return;
            }
            Packet packet = Packet.read(frame, frame.capacity());
            ByteBuffer body = packet == null ? null : keys.read(packet);
            if (packet == null || body == null) {
                drop();
            } else if (packet.kind() == Kind.REFUSED) {
                close(0, 0);
                listening.onTurnedAway();
            } else if (packet.kind().isData() && body.getInt() == position) {
                position += body.remaining();
                listening.onBytes(body);
            } else {
                drop();
            }
        }

        private void write(DirectBuffer packet) {
            byte[] frame = frame(packet);
            write(frame, 0, frame.length);
        }

        @Override
        void onGone() {
            Receiver listening = receiver;
            receiver = null;
            if (listening != null) {
                listening.onBroken();
            }
        }

        @Override
        public void close(int provenBytes, long proof) {
            receiver = null;
            if (provenBytes > 0 && channel.isActive()) {
                write(keys.close(new Proof(provenBytes, proof)));
                dropAfter(PROOF_PATIENCE_US);
            } else {
                drop();
            }
        }
    }
}
