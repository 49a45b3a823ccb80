package hearthcast.transport.net;

import hearthcast.protocol.Batch;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** UDP on Linux: one system call for a batch each way, and no allocation. Netty's epoll only says when to read. */
final class BatchingSocket implements DatagramSocket {
    /** Bounds a turn, so that timers and TCP are served under a flood. */
    private static final int DATAGRAMS_PER_TURN = 512;

    private final Loop loop;
    private final Socket socket;
    private final NativeUdp udp;
    private final SideSocket side;
    private final boolean canSegment;

    private final MessageVector in = new MessageVector();
    private final MessageVector out = new MessageVector();
    private final Received received = new Received();
    private final Runnable onReadable = this::onReadable;
    private final Runnable poll = this::poll;
    private final Runnable flushAtEndOfTurn = this::flushAtEndOfTurn;

    private Receiver receiver = (_, _, _) -> {};
    private Consumer<Batch> expectant = _ -> {};
    private @Nullable ServiceTimes times;
    private int readEveryUs;
    private long readUs;
    private @Nullable IoRegistration registration;
    private int queued;
    private boolean reading;
    private boolean flushAsked;

    /** Call on the loop. */
    BatchingSocket(Loop loop, long wanted, boolean shared) throws IOException {
        this.loop = loop;
        udp = NativeUdp.bind(wanted, shared);
        socket = udp.socket();
        canSegment = udp.canSegment();
        side = new SideSocket(loop, udp.address());
        watch();
    }

    @Override
    public long address() {
        return udp.address();
    }

    @Override
    public void receive(Receiver next) {
        receiver = next;
    }

    @Override
    public void announce(Consumer<Batch> next) {
        expectant = next;
    }

    @Override
    public void dedicate(int everyUs, ServiceTimes into) {
        try {
            udp.tellArrivals();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        in.expectStamps();
        times = into;
        readEveryUs = everyUs;
    }

    @Override
    public void send(long to, DirectBuffer datagram, int length) {
        if (Addresses.isNone(to)) {
            return;
        }
        out.put(queued++, to, datagram, length);
        if (queued == MessageVector.CAPACITY) {
            flush();
        } else if (!reading && !flushAsked) {
            flushAsked = true;
            loop.enqueue(flushAtEndOfTurn);
        }
    }

    @Override
    public void answerWhereAsked() {
        if (Addresses.isAny(address())) {
            loop.run(() -> {
                ReturnAddresses returns = new ReturnAddresses();
                try {
                    udp.tellDestinations();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                in.use(returns);
                out.use(returns);
                side.onOpened(other -> ((BatchingSocket) other).out.use(returns));
            });
        }
    }

    @Override
    public long unsent() {
        return out.unsent();
    }

    @Override
    public void sendWithin(int hops, long to, DirectBuffer datagram, int length) {
        if (!socket.isOpen()) {
            return;
        }
        try {
            flush();
            udp.limitHops(hops);
            send(to, datagram, length);
            flush();
            udp.limitHops(NativeUdp.DEFAULT_HOPS);
        } catch (IOException e) {
            loop.fail(e);
        }
    }

    @Override
    public void sendAside(long to, DirectBuffer datagram, int length) {
        side.send(to, datagram, length);
    }

    @Override
    public void close() {
        if (socket.isOpen()) {
            loop.run(this::release);
        }
    }

    private void release() {
        flush();
        unwatch();
        side.close();
        try {
            socket.close();
        } catch (IOException e) {
            loop.fail(e);
        }
    }

    private void watch() {
        registration =
                loop.netty().register(new Readiness()).syncUninterruptibly().getNow();
        registration.submit(EpollIoOps.EPOLLIN);
    }

    private void unwatch() {
        if (registration != null) {
            registration.cancel();
            registration = null;
        }
    }

    private void onReadable() {
        long sinceUs = Loop.nowUs() - readUs;
        if (readEveryUs > 0 && sinceUs < readEveryUs) {
            unwatch();
            poll();
        } else {
            readUs += sinceUs;
            read();
        }
    }

    /** Reads on a timer for as long as each read finds something. */
    private void poll() {
        readUs = Loop.nowUs();
        int datagrams = read();
        if (datagrams > 0) {
            loop.at(datagrams >= DATAGRAMS_PER_TURN ? 0 : readUs + readEveryUs, poll);
        } else if (socket.isOpen()) {
            watch();
        }
    }

    private int read() {
        int datagrams = 0;
        for (int batch = 0;
                datagrams < DATAGRAMS_PER_TURN && datagrams == batch * MessageVector.CAPACITY && socket.isOpen();
                batch++) {
            received.size = in.receive(socket.intValue());
            datagrams += received.size;
            expectant.accept(received);
            reading = true;
            in.deliver(received.size, receiver);
            reading = false;
            flush();
            time(received.size);
        }
        return datagrams;
    }

    private void time(int served) {
        if (times != null) {
            long nowUs = calendarUs();
            for (int index = 0; index < served; index++) {
                times.add(nowUs - in.arrivedUs(index));
            }
        }
    }

    private static long calendarUs() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }

    private void flushAtEndOfTurn() {
        flushAsked = false;
        flush();
    }

    private void flush() {
        if (socket.isOpen() && canSegment) {
            out.sendInTrains(socket.intValue(), queued);
        } else if (socket.isOpen()) {
            out.send(socket.intValue(), queued);
        }
        queued = 0;
    }

    private final class Received implements Batch {
        private int size;

        @Override
        public int size() {
            return size;
        }

        /** A batch that is not full has emptied the socket. */
        @Override
        public long waitedMs() {
            return size < CAPACITY || times == null ? 0 : System.currentTimeMillis() - in.arrivedUs(size - 1) / 1_000;
        }

        @Override
        public DirectBuffer datagram(int index) {
            return in.payload(index, in.receivedBytes(index));
        }
    }

    private final class Readiness implements EpollIoHandle {
        @Override
        public FileDescriptor fd() {
            return socket;
        }

        @Override
        public void handle(IoRegistration unused, IoEvent event) {
            loop.guard(onReadable);
        }

        @Override
        public void close() {
            BatchingSocket.this.close();
        }
    }
}
