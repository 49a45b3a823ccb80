package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import hearthcast.transport.media.TestSegments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.BrokenBarrierException;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More uploads at once than an origin has heap for. */
class IntakeTest {
    private static final int BODY_BYTES = 100_000;

    /** Each room holds one body. */
    private static final long HEAP_BYTES = 64L * BODY_BYTES;

    @Test
    void originsThatAreFullOfUploadsStillTakeEachOthersCopiesAndEveryPublisherHasItsTurn(@TempDir Path folder)
            throws Exception {
        ClusterDir cluster =
                NewCluster.init(folder, TestCluster.builder().origins(2).build());
        List<Server> origins = cluster.spec().origins();
        CyclicBarrier bothAreFull = new CyclicBarrier(2);
        AtomicInteger mostAtOnce = new AtomicInteger();
        List<Callable<byte[]>> uploads = new ArrayList<>();
        try (Resources running = new Resources();
                ExecutorService publishers = Executors.newVirtualThreadPerTaskExecutor()) {
            AdminClient client = running.add(AdminClient.operator(cluster)).withTimeout(Duration.ofMinutes(1));
            for (Server origin : origins) {
                AdminServer admin = running.add(AdminServer.start(cluster, origin));
                Intake intake = new Intake(HEAP_BYTES);
                AtomicInteger atOnce = new AtomicInteger();
                admin.route("PUT", "/copy", Access.ADMIN, BODY_BYTES, intake::copy, _ -> AdminReply.empty());
                admin.route("PUT", "/upload", Access.ADMIN, BODY_BYTES, intake::upload, request -> {
                    mostAtOnce.accumulateAndGet(atOnce.incrementAndGet(), Math::max);
                    await(bothAreFull);
                    client.send(origins.get(1 - origin.index()), "PUT", "/copy", request.body());
                    atOnce.decrementAndGet();
                    return AdminReply.json(request.body().length);
                });
                for (int publisher = 0; publisher < 6; publisher++) {
                    uploads.add(() -> client.send(origin, "PUT", "/upload", new byte[BODY_BYTES]));
                }
            }

            for (Future<byte[]> upload : publishers.invokeAll(uploads)) {
                assertThat(upload.get()).asString().isEqualTo(String.valueOf(BODY_BYTES));
            }
        }
        assertThat(mostAtOnce).hasValue(1);
    }

    @Test
    void aChannelThatWasKeepingUpDoesNotWaitBehindTheExcess(@TempDir Path folder) throws Exception {
        ClusterDir cluster = NewCluster.init(folder, TestCluster.builder().build());
        Server origin = cluster.spec().origins().getFirst();
        Intake intake = new Intake(HEAP_BYTES);
        BlockingQueue<Thread> arrived = new LinkedBlockingQueue<>();
        BlockingQueue<Long> taken = new LinkedBlockingQueue<>();
        Semaphore disk = new Semaphore(0);
        try (AdminServer admin = AdminServer.start(cluster, origin);
                AdminClient client = AdminClient.operator(cluster);
                ExecutorService publishers = Executors.newVirtualThreadPerTaskExecutor()) {
            admin.route(
                    "PUT",
                    "/upload",
                    Access.ADMIN,
                    BODY_BYTES,
                    (request, bytes) -> {
                        arrived.add(Thread.currentThread());
                        return intake.upload(request, bytes);
                    },
                    request -> {
                        taken.add(request.number("title"));
                        disk.acquire();
                        return AdminReply.empty();
                    });
            for (int title : List.of(1, 2, 3, 1)) {
                var _ = publishers.submit(
                        () -> client.send(origin, "PUT", "/upload?listed=1&title=" + title, new byte[BODY_BYTES]));
                Thread upload = arrived.take();
                eventually("it waits", () -> !taken.isEmpty() && upload.getState() != Thread.State.RUNNABLE);
            }
            disk.release(4);
        }
        assertThat(List.copyOf(taken)).startsWith(1L, 1L);
    }

    @Test
    void anUploadUnderWayIsNotPushedOutByANewOneButAnAbandonedOneIs() throws IOException {
        AtomicLong nowNs = new AtomicLong();
        PartialUploads partials = new PartialUploads(15, nowNs::get);
        partials.add("first", 0, 10, new byte[5]);

        assertThatThrownBy(() -> partials.add("second", 0, 10, new byte[5])).hasMessage(Intake.BUSY);
        assertThat(partials.add("in one slice", 0, 10, new byte[10]).whole()).hasSize(10);
        assertThat(partials.add("first", 5, 10, new byte[5]).whole()).hasSize(10);

        partials.add("abandoned", 0, 10, new byte[5]);
        nowNs.set(Duration.ofMinutes(1).toNanos());
        assertThat(partials.add("second", 0, 10, new byte[5]).heldBytes()).isEqualTo(5);
    }

    @Test
    void anOriginThatIsNeededForASecondCopyIsWaitedForWhileItIsBusy(@TempDir Path folder) throws IOException {
        ClusterDir cluster = NewCluster.init(folder, TestCluster.builder().build());
        Server origin = cluster.spec().origins().getFirst();
        AtomicInteger calls = new AtomicInteger();
        try (AdminServer admin = AdminServer.start(cluster, origin)) {
            admin.route(
                    "GET",
                    OriginRoutes.STANDING,
                    Access.SERVER,
                    0,
                    _ -> AdminReply.json(new OriginWatch.Standing(0, 0, 0, false, 0)));
            admin.route("PUT", OriginRoutes.SLICE, Access.ADMIN, BODY_BYTES, request -> {
                if (calls.incrementAndGet() < 3) {
                    throw new IOException(Intake.BUSY);
                }
                return AdminReply.json(request.body().length);
            });
            try (OriginClient client = OriginClient.open(cluster)) {
                client.putAt(origin.name(), List.of(TestSegments.segment(0, 1_000)), true);
            }
        }
        assertThat(calls).hasValue(3);
    }

    private static void await(CyclicBarrier barrier) throws IOException, InterruptedException {
        try {
            barrier.await();
        } catch (BrokenBarrierException e) {
            throw new IOException(e);
        }
    }
}
