package hearthcast.net;

import hearthcast.core.auth.Ticket;
import hearthcast.media.Dialer;
import io.netty.channel.ChannelException;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** The holder's side of the peer protocol: one TCP connection for each lease. The loop's thread owns it. */
public final class HttpDialer implements Dialer {
    /** The source resets the connection once it has read the proof. This leaves time for retransmissions. */
    private static final long PROOF_PATIENCE_US = 3_000_000;

    private final Loop loop;

    public HttpDialer(Loop loop) {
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
        Download download = new Download(loop, channel, address, receiver);
        download.connect(PeerHttp.ask(address, ticket, first, end));
        return download;
    }

    private static final class Download extends PeerConnection implements Call {
        private final long address;
        private @Nullable Receiver receiver;
        private boolean answered;

        Download(Loop loop, SocketChannel channel, long address, Receiver receiver) {
            super(loop, channel);
            this.address = address;
            this.receiver = receiver;
            channel.config().setSoLinger(0).setConnectTimeoutMillis(0);
        }

        void connect(byte[] request) {
            watch();
            channel.pipeline().addLast(new HttpResponseDecoder(PeerHttp.limits()), this);
            loop.netty().register(channel).addListener(registered -> {
                if (registered.isSuccess()) {
                    channel.connect(Addresses.toSocket(address))
                            .addListener(connected -> onConnected(connected.isSuccess(), request));
                }
            });
        }

        private void onConnected(boolean success, byte[] request) {
            if (success && receiver != null) {
                write(request, 0, request.length);
            } else {
                drop();
            }
        }

        @Override
        void onMessage(HttpObject message) {
            Receiver listening = receiver;
            if (listening == null) {
                return;
            }
            if (message instanceof HttpResponse response) {
                boolean first = !answered;
                answered = true;
                if (first && response.status().equals(HttpResponseStatus.FORBIDDEN)) {
                    close(0, 0);
                    listening.onTurnedAway();
                } else if (!first || !response.status().equals(HttpResponseStatus.PARTIAL_CONTENT)) {
                    drop();
                }
            } else if (message instanceof HttpContent content
                    && content.content().isReadable()) {
                listening.onBytes(content.content().nioBuffer());
            }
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
                byte[] message = PeerHttp.proof(address, provenBytes, proof);
                write(message, 0, message.length);
                dropAfter(PROOF_PATIENCE_US);
            } else {
                drop();
            }
        }
    }
}
