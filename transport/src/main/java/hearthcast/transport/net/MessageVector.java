package hearthcast.transport.net;

import hearthcast.protocol.Address;
import hearthcast.protocol.Batch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** An array of {@code struct mmsghdr} off the heap, each with its own {@code iovec}, socket address and payload. */
final class MessageVector {
    static final int CAPACITY = Batch.CAPACITY;

    /** More than any valid datagram, so that one which was cut short is seen to be too long. */
    private static final int PAYLOAD_BYTES = DatagramSocket.MAX_BYTES + 16;

    private static final int HEADER_BYTES = 64;
    private static final int MSG_NAME = 0;
    private static final int MSG_NAMELEN = 8;
    private static final int MSG_IOV = 16;
    private static final int MSG_IOVLEN = 24;
    private static final int MSG_CONTROL = 32;
    private static final int MSG_CONTROLLEN = 40;
    private static final int MSG_LEN = 56;

    private static final int CMSG_LEVEL = 8;
    private static final int CMSG_TYPE = 12;
    private static final int CMSG_DATA = 16;

    /** The control message with a {@code struct timeval}, which comes before any other. */
    private static final int STAMP_BYTES = CMSG_DATA + 2 * Long.BYTES;

    private static final int ARRIVAL_BYTES = STAMP_BYTES + ReturnAddresses.MESSAGE_BYTES;
    private static final int IOV_BASE = 0;
    private static final int IOV_LEN = 8;
    private static final int SIN_FAMILY = 16;
    private static final int SIN_PORT = 18;
    private static final int SIN_ADDR = 20;
    private static final int SIN6_FLOWINFO = 20;
    private static final int SIN6_HIGH = 24;
    private static final int SIN6_LOW = 32;
    private static final int PAYLOAD = 48;
    private static final int SLOT_BYTES = PAYLOAD + PAYLOAD_BYTES;

    private static final int SOCKADDR_IN6_BYTES = 28;

    // A train: its header, a struct cmsghdr with the length of its datagrams, and their iovecs. A whole batch is under
    // 64 KiB.
    private static final int IOV_BYTES = 16;
    private static final int TRAIN_CMSG_BYTES = 24;
    private static final int TRAIN_IOVS = HEADER_BYTES + TRAIN_CMSG_BYTES;

    /** Shorter ones are messages, which seldom come in runs. */
    private static final int LEAST_TRAIN_DATAGRAM_BYTES = 1_000;

    private final UnsafeBuffer train = new UnsafeBuffer(ByteBuffer.allocateDirect(TRAIN_IOVS + CAPACITY * IOV_BYTES));
    private final long[] addressees = new long[CAPACITY];
    private final UnsafeBuffer memory =
            new UnsafeBuffer(ByteBuffer.allocateDirect(CAPACITY * (HEADER_BYTES + SLOT_BYTES)));
    private final UnsafeBuffer arrivals = new UnsafeBuffer(ByteBuffer.allocateDirect(CAPACITY * ARRIVAL_BYTES));
    private final UnsafeBuffer view = new UnsafeBuffer(0, 0);
    private final AtomicLong unsent = new AtomicLong();
    private @Nullable ReturnAddresses returns;
    private int stampBytes;
    private int received = CAPACITY;

    MessageVector() {
        long base = memory.addressOffset();
        for (int i = 0; i < CAPACITY; i++) {
            int header = i * HEADER_BYTES;
            memory.putLong(header + MSG_NAME, base + slot(i) + SIN_FAMILY);
            memory.putInt(header + MSG_NAMELEN, SOCKADDR_IN6_BYTES);
            memory.putLong(header + MSG_IOV, base + slot(i));
            memory.putLong(header + MSG_IOVLEN, 1);
            memory.putLong(slot(i) + IOV_BASE, base + slot(i) + PAYLOAD);
            memory.putLong(slot(i) + IOV_LEN, PAYLOAD_BYTES);
        }
        train.putInt(MSG_NAMELEN, SOCKADDR_IN6_BYTES);
        train.putLong(MSG_IOV, train.addressOffset() + TRAIN_IOVS);
        train.putLong(MSG_CONTROL, train.addressOffset() + HEADER_BYTES);
        train.putLong(MSG_CONTROLLEN, TRAIN_CMSG_BYTES);
        train.putLong(HEADER_BYTES, CMSG_DATA + Short.BYTES);
        train.putInt(HEADER_BYTES + CMSG_LEVEL, NativeUdp.IPPROTO_UDP);
        train.putInt(HEADER_BYTES + CMSG_TYPE, NativeUdp.UDP_SEGMENT);
    }

    /** From now on it teaches these what it receives, and sends from where they say. The socket must give packets' addresses. */
    void use(ReturnAddresses addresses) {
        returns = addresses;
    }

    /** Call once the socket stamps its datagrams, and not while a batch is in hand. */
    void expectStamps() {
        stampBytes = STAMP_BYTES;
    }

    /** When this datagram reached the kernel, by the calendar. Only after {@link #expectStamps}. */
    long arrivedUs(int index) {
        int stamp = index * ARRIVAL_BYTES + CMSG_DATA;
        return arrivals.getLong(stamp) * 1_000_000 + arrivals.getLong(stamp + Long.BYTES);
    }

    /** How many datagrams the kernel has refused. From any thread. */
    long unsent() {
        return unsent.get();
    }

    /** Reads one batch from the socket, and returns its size. An instance reads sockets of one family. */
    int receive(int fd) {
        // The kernel overwrites the room for a control message with the length of what it wrote.
        boolean hasControl = returns != null || stampBytes > 0;
        for (int i = 0; hasControl && i < received; i++) {
            memory.putLong(i * HEADER_BYTES + MSG_CONTROL, arrivals.addressOffset() + (long) i * ARRIVAL_BYTES);
            memory.putLong(i * HEADER_BYTES + MSG_CONTROLLEN, ARRIVAL_BYTES);
        }
        int count = Math.max(0, Libc.recvmmsg(fd, headers(0), CAPACITY));
        received = hasControl ? count : CAPACITY;
        return count;
    }

    /** Hands over the first {@code count} datagrams, but for any that is longer than the wire format allows. */
    void deliver(int count, DatagramSocket.Receiver receiver) {
        for (int i = 0; i < count; i++) {
            int length = receivedBytes(i);
            if (length <= DatagramSocket.MAX_BYTES) {
                long peer = peer(i);
                if (returns != null && memory.getLong(i * HEADER_BYTES + MSG_CONTROLLEN) > stampBytes) {
                    returns.learn(peer, arrivals, i * ARRIVAL_BYTES + stampBytes);
                }
                receiver.onDatagram(payload(i, length), length, peer);
            }
        }
    }

    /** The call fails only on the first datagram that it tries, which is then lost; the others still go. */
    void send(int fd, int count) {
        send(fd, 0, count);
    }

    /**
     * The same, but each run of long datagrams of one length to one address goes through the kernel as one, which cuts it
     * up last. Only where {@link NativeUdp#canSegment}. A route or device may still refuse a train, which then goes singly.
     */
    void sendInTrains(int fd, int count) {
        int sent = 0;
        for (int first = 0, end; first < count; first = end) {
            end = trainEnd(first, count);
            if (end - first > 1) {
                send(fd, sent, first);
                sent = sendTrain(fd, first, end) ? end : first;
            }
        }
        send(fd, sent, count);
    }

    /** One that names its source is tried again without, since the host may have lost that address. */
    private void send(int fd, int first, int end) {
        for (int sent = first; sent < end; ) {
            int taken = Libc.sendmmsg(fd, headers(sent), end - sent);
            if (taken > 0) {
                sent += taken;
            } else if (memory.getLong(sent * HEADER_BYTES + MSG_CONTROLLEN) > 0) {
                memory.putLong(sent * HEADER_BYTES + MSG_CONTROLLEN, 0);
            } else {
                unsent.incrementAndGet();
                sent++;
            }
        }
    }

    /** The last of a train may be shorter. One that names its source goes alone. */
    private int trainEnd(int first, int count) {
        int end = first + 1;
        long length = length(first);
        if (length >= LEAST_TRAIN_DATAGRAM_BYTES && memory.getLong(first * HEADER_BYTES + MSG_CONTROLLEN) == 0) {
            while (end < count
                    && addressees[end] == addressees[first]
                    && length(end - 1) == length
                    && length(end) > 0
                    && length(end) <= length) {
                end++;
            }
        }
        return end;
    }

    private boolean sendTrain(int fd, int first, int end) {
        for (int at = first; at < end; at++) {
            train.putLong(TRAIN_IOVS + (at - first) * IOV_BYTES + IOV_BASE, memory.getLong(slot(at) + IOV_BASE));
            train.putLong(TRAIN_IOVS + (at - first) * IOV_BYTES + IOV_LEN, length(at));
        }
        train.putLong(MSG_NAME, memory.getLong(first * HEADER_BYTES + MSG_NAME));
        train.putLong(MSG_IOVLEN, end - first);
        train.putShort(HEADER_BYTES + CMSG_DATA, (short) length(first));
        return Libc.sendmmsg(fd, train.addressOffset(), 1) == 1;
    }

    private long length(int index) {
        return memory.getLong(slot(index) + IOV_LEN);
    }

    /** The native address of the headers from {@code index} on. */
    private long headers(int index) {
        return memory.addressOffset() + (long) index * HEADER_BYTES;
    }

    int receivedBytes(int index) {
        return memory.getInt(index * HEADER_BYTES + MSG_LEN);
    }

    /** Valid until the next call. */
    DirectBuffer payload(int index, int length) {
        view.wrap(memory.addressOffset() + slot(index) + PAYLOAD, length);
        return view;
    }

    private long peer(int index) {
        int slot = slot(index);
        int port = Short.toUnsignedInt(memory.getShort(slot + SIN_PORT, ByteOrder.BIG_ENDIAN));
        return memory.getShort(slot + SIN_FAMILY) == Libc.AF_INET
                ? Address.of(memory.getInt(slot + SIN_ADDR, ByteOrder.BIG_ENDIAN), port)
                : Address.ofSender(
                        memory.getLong(slot + SIN6_HIGH, ByteOrder.BIG_ENDIAN),
                        memory.getLong(slot + SIN6_LOW, ByteOrder.BIG_ENDIAN),
                        port);
    }

    /** Linux lets a socket of both families take an IPv4 address as it is. */
    void put(int index, long to, DirectBuffer datagram, int length) {
        if (length > PAYLOAD_BYTES) {
            throw new IllegalArgumentException("a datagram of " + length + " bytes");
        }
        int slot = slot(index);
        addressees[index] = to;
        memory.putLong(slot + IOV_LEN, length);
        if (returns != null) {
            int place = returns.placeFor(to);
            memory.putLong(
                    index * HEADER_BYTES + MSG_CONTROL, returns.messages().addressOffset() + place);
            memory.putLong(
                    index * HEADER_BYTES + MSG_CONTROLLEN, returns.messages().getLong(place));
        }
        memory.putShort(slot + SIN_PORT, (short) Address.port(to), ByteOrder.BIG_ENDIAN);
        if (Address.isIpv6(to)) {
            memory.putShort(slot + SIN_FAMILY, Libc.AF_INET6);
            memory.putInt(slot + SIN6_FLOWINFO, 0);
            memory.putLong(slot + SIN6_HIGH, Address.high(to), ByteOrder.BIG_ENDIAN);
            memory.putLong(slot + SIN6_LOW, Address.low(to), ByteOrder.BIG_ENDIAN);
        } else {
            memory.putShort(slot + SIN_FAMILY, Libc.AF_INET);
            memory.putInt(slot + SIN_ADDR, Address.ipv4(to), ByteOrder.BIG_ENDIAN);
        }
        memory.putBytes(slot + PAYLOAD, datagram, 0, length);
    }

    private static int slot(int index) {
        return CAPACITY * HEADER_BYTES + index * SLOT_BYTES;
    }
}
