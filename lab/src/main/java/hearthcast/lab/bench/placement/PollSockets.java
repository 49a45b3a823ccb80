package hearthcast.lab.bench.placement;

import hearthcast.client.directory.Inquirer;
import hearthcast.protocol.Address;
import hearthcast.protocol.wire.Outbound;
import hearthcast.transport.net.Addresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;

/** The sockets from which homes poll. On one machine each is on a network of its own, since schedulers hear a sample of those. */
final class PollSockets implements AutoCloseable {
    private static final int FIRST_LOOPBACK = 127 << 24 | 16 << 16 | 1;

    final LongAdder sent = new LongAdder();
    final LongAdder received = new LongAdder();

    private final List<DatagramChannel> channels = new ArrayList<>();
    private final List<Inquirer> inquirers = new ArrayList<>();

    PollSockets(RegionHomes fleet) {
        try {
            for (int socket = 0; socket < RegionHomes.SOCKETS / fleet.hostCount(); socket++) {
                DatagramChannel channel = DatagramChannel.open();
                channels.add(channel);
                channel.bind(
                        fleet.hosts().isEmpty()
                                ? Addresses.toSocket(Address.of(FIRST_LOOPBACK + (socket << 8), 0))
                                : null);
                Inquirer inquirer = new Inquirer((shard, datagram) -> send(channel, shard, datagram));
                inquirers.add(inquirer);
                Thread.ofVirtual().start(() -> read(channel, inquirer));
            }
        } catch (IOException e) {
            close();
            throw new UncheckedIOException(e);
        }
    }

    Inquirer of(int home) {
        return inquirers.get(home % inquirers.size());
    }

    @Override
    public void close() {
        CloseHelper.quietCloseAll(channels);
    }

    private void send(DatagramChannel channel, long shard, byte[] datagram) {
        try {
            channel.send(ByteBuffer.wrap(datagram), Addresses.toSocket(shard));
            sent.increment();
        } catch (IOException lost) {
            // The home tries again, and then asks by HTTP.
        }
    }

    private void read(DatagramChannel channel, Inquirer inquirer) {
        ByteBuffer bytes = ByteBuffer.allocate(Outbound.MAX_BYTES);
        try {
            while (true) {
                channel.receive(bytes.clear());
                received.increment();
                inquirer.onDatagram(new UnsafeBuffer(bytes), bytes.position());
            }
        } catch (IOException closed) {
            // The benchmark is over.
        }
    }
}
