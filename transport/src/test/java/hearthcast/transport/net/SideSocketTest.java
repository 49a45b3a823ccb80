package hearthcast.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.BadInput;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SideSocketTest {
    @Test
    void aPortThatCannotBeOpenedCostsOnlyThatDatagram() throws Exception {
        List<Throwable> failures = new CopyOnWriteArrayList<>();
        BlockingQueue<Byte> heard = new LinkedBlockingQueue<>();
        AtomicInteger tries = new AtomicInteger();
        try (Loop loop = new Loop("test", failures::add);
                DatagramSocket asker = DatagramSocket.bind(loop, Addresses.LOOPBACK);
                SideSocket side = new SideSocket(() -> {
                    if (tries.getAndIncrement() == 0) {
                        throw new BadInput("Too many open files");
                    }
                    return DatagramSocket.bind(loop, Addresses.LOOPBACK);
                })) {
            loop.run(() -> asker.receive((datagram, _, _) -> heard.add(datagram.getByte(0))));
            loop.run(() -> side.send(asker.address(), new UnsafeBuffer(new byte[] {1}), 1));
            loop.run(() -> side.send(asker.address(), new UnsafeBuffer(new byte[] {2}), 1));

            assertThat(OriginRig.next(heard)).isEqualTo((byte) 2);
        }
        assertThat(failures).isEmpty();
    }
}
