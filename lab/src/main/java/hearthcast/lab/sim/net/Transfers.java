package hearthcast.lab.sim.net;

import hearthcast.core.catalog.Region;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.lab.record.Measure;
import hearthcast.lab.world.World;
import hearthcast.protocol.transfer.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** The modelled transport: what all transfers have in common. */
public final class Transfers {
    /** What sources really have, whatever their cores believe. Asked on the source's lane. */
    @FunctionalInterface
    public interface Stock {
        boolean has(Machine source, long segment, int first, int end);
    }

    final World world;
    final Network network;
    final Stock stock;
    private final List<Trunk> trunks = new ArrayList<>();

    /** One blank array for each size, shared by all segments and parts, so that cores see true sizes. */
    private final Map<Integer, byte[]> blanks = new ConcurrentHashMap<>();

    private LongToIntFunction sizes;

    public Transfers(World world, Network network, Stock stock) {
        this.world = world;
        this.network = network;
        this.stock = stock;
        sizes = world.programme()::bytes;
        if (world.inboundBytesPerS() != Region.UNLIMITED) {
            world.scenario().regions().forEach(_ -> trunks.add(new Trunk(world.inboundBytesPerS(), network.lanes)));
        }
    }

    /**
     * The transport of one home's process. A segment that it assembles has blank content of the true length, and in
     * place of a manifest the {@link Tokens token} of what arrived.
     */
    public Transport transport(Incarnation holder) {
        return segment -> new TokenAssembly(this, holder, segment);
    }

    /** From now on the origin's bytes go through this process's limiter. */
    public void originStarted(Incarnation origin, EgressLimiter limiter) {
        origin.machine.pacer = new OriginPacer(origin, limiter);
    }

    /** Gives segments other sizes than their tracks' means. There should be few in all. Call it before the run. */
    public void sizeBy(LongToIntFunction bytesOfSegment) {
        sizes = bytesOfSegment;
    }

    byte[] blank(long segment) {
        return blankPart(sizes.applyAsInt(segment));
    }

    byte[] blankPart(int bytes) {
        return blanks.computeIfAbsent(bytes, byte[]::new);
    }

    /** The limited link between the two, if there is one. */
    @Nullable
    Trunk trunk(Machine source, Machine holder) {
        return !trunks.isEmpty() && source.kind.isHome() && source.region != holder.region
                ? trunks.get(holder.region)
                : null;
    }

    void startSending(SimUpload upload, Machine source) {
        OriginPacer origin = source.pacer;
        if (origin != null) {
            origin.add(upload);
        } else {
            source.add(upload);
            if (source.kind.isHome() && source.movingUploads() > source.slots) {
                source.lane.recorder().count(Measure.UPLOADS_OVER_SLOTS, source.region, source.lane.nowUs(), 1);
            }
        }
    }
}
